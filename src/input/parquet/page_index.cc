#include "input/parquet/page_index.h"

namespace exactsplit {

void PageIndex::record_page(uint64_t chunk_offset, uint64_t offset, Range rows) {
  if (rows.begin / kRowStride == rows.end / kRowStride) return;
  const std::lock_guard lock(mutex_);
  offsets_.try_emplace({chunk_offset, rows.begin}, offset);
}

PagePosition PageIndex::find_page(uint64_t chunk_offset, uint64_t row) {
  if (row < kRowStride) return {chunk_offset};
  const std::lock_guard lock(mutex_);
  const auto found = offsets_.lower_bound({chunk_offset, row});
  if (found == offsets_.end() || found->first.first != chunk_offset) return {chunk_offset};
  return {found->second, found->first.second};
}

}  // namespace exactsplit
