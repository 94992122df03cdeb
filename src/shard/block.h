#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "cache/cache.h"
#include "common/bytes.h"
#include "common/range_set.h"
#include "counting/bin_column.h"

namespace exactsplit {

// Changes with the encoding of a block, or with the definition of its row order.
inline constexpr uint32_t kBlockFormat = 2;

// What a block states about its bins.
struct BlockDescription {
  uint64_t order_digest = 0;  // RowOrder::get_digest, or 0 for file order.
  // The rows, from the block's first and in file order, whose cells are invalid or were not read. Their bins are
  // arbitrary, so a job may use the block only if it counts none of them.
  RangeSet unverified_rows;
  // Identifies class rules under which the bins of all counted rows are known to be right.
  uint64_t rules_checksum = 0;
};

Buffer copy_to_buffer(JobCache& cache, ByteView bytes);

// Returns those of `values` that lie in `range`, less its begin.
RangeSet select_offsets(const RangeSet& values, Range range);

// The bins of one column in consecutive rows of a stripe. Immutable.
class Block {
 public:
  // `content` is from BlockWriter. Throws kInternal if its structure is invalid.
  Block(SharedBuffer content, size_t row_count, uint32_t bin_count);

  [[nodiscard]] const SharedBuffer& get_content() const { return content_; }
  [[nodiscard]] const BlockDescription& get_description() const { return description_; }
  // Absent only if all rows are unverified.
  [[nodiscard]] const std::optional<BinColumnView>& get_bins() const { return bins_; }

 private:
  SharedBuffer content_;
  BlockDescription description_;
  std::optional<BinColumnView> bins_;
};

// Encodes a block. Not thread-safe.
class BlockWriter {
 public:
  // Add `row_count` bins, or none.
  BlockWriter(JobCache& cache, size_t row_count, uint32_t bin_count);

  void append_bins(std::span<const uint16_t> bins);
  [[nodiscard]] Buffer finish_block(const BlockDescription& description);

 private:
  JobCache& cache_;
  uint64_t row_count_;
  Buffer buffer_;
  BinColumnWriter writer_;
  bool has_bins_ = false;
};

}  // namespace exactsplit
