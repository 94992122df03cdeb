#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "counting/bin_column_view.h"
#include "counting/row_order.h"

namespace exactsplit {

// Moves the bins of a shard's rows from input order into position order, one chunk at a time, so that the input order
// never leaves the L1 cache. Not thread-safe.
class BinPermuter {
 public:
  // `position_bins` has order.get_position_count() elements, and is complete once `row_count` rows are appended.
  // It and `order` must outlive the permuter.
  BinPermuter(const RowOrder& order, size_t row_count, std::span<uint16_t> position_bins)
      : class_rows_(order.get_class_rows()), row_count_(row_count), position_bins_(position_bins) {}

  // Appends the next `count` rows. write_bins(index, bins) must fill `bins`, starting with row `index` of those rows.
  template <typename WriteBins>
  void append_rows(size_t count, WriteBins write_bins) {
    for (size_t index = 0; index < count;) {
      const size_t chunk_offset = next_row_ % kChunkPositionCount;
      const size_t size = std::min(count - index, kChunkPositionCount - chunk_offset);
      write_bins(index, std::span<uint16_t>(buffer_.bins).subspan(chunk_offset, size));
      index += size;
      next_row_ += size;
      if (next_row_ % kChunkPositionCount == 0 || next_row_ == row_count_) {
        class_rows_.gather_chunk_bins((next_row_ - 1) / kChunkPositionCount, buffer_, position_bins_);
      }
    }
  }

 private:
  ChunkBuffer buffer_;
  const IndexLists& class_rows_;
  size_t row_count_;
  std::span<uint16_t> position_bins_;
  size_t next_row_ = 0;
};

}  // namespace exactsplit
