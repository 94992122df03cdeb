#include "input/parquet/page_index.h"

#include <algorithm>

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

void PageSizes::record_page(uint64_t size_bytes, uint64_t row_count) {
  if (size_bytes > max_size_bytes_) max_size_bytes_ = size_bytes;
  if (row_count > max_row_count_) max_row_count_ = row_count;
}

uint64_t PageSizes::estimate_prefix_size(uint64_t size_bytes, uint64_t row_count, uint64_t needed_row_count) const {
  constexpr double kMargin = 1.125;
  const double bytes_per_row = kMargin * static_cast<double>(size_bytes) / static_cast<double>(row_count);
  const double last_page_bytes = std::min<double>(max_size_bytes_, bytes_per_row * max_row_count_);
  return static_cast<uint64_t>(std::min<double>(size_bytes, bytes_per_row * needed_row_count + last_page_bytes + 1024));
}

}  // namespace exactsplit
