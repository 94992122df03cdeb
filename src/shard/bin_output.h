#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "counting/bin_column.h"
#include "counting/packed_rows.h"
#include "counting/row_selection.h"
#include "shard/block_table.h"

namespace exactsplit {

// The consumers of a read of bins. Any may be empty.
struct BinOutput {
  const RowSelection* selection = nullptr;  // Null for all rows.
  BinConsumer consume;                      // Takes the selected rows.
  BinConsumer observe;                      // Takes all rows.
  // Replaces `consume` if blocks have all rows. It requires a selection.
  std::function<void(const PackedRows& rows)> consume_packed_rows;

  // Passes on `bins`, which begin at `position`.
  void pass_bins(size_t position, std::span<const uint16_t> bins) const;
  // Passes on the `row_count` bins that `found` has for the rows from `position`.
  void pass_block(const PieceBlock& found, size_t position, size_t row_count) const;
};

// Collects the blocks of a shard's pieces, from the first one on, for BinOutput::consume_packed_rows. Not thread-safe.
class BlockCollector {
 public:
  // `output` must outlive the collector.
  BlockCollector(const BinOutput& output, bool may_collect)
      : output_(output), is_collecting_(may_collect && output.consume_packed_rows) {}

  // Takes the next piece's block, and passes it to the observer. Returns false if the caller must pass it on instead.
  bool try_add_block(const PieceBlock& found);
  // Passes the collected rows to BinOutput::consume, and collects no others.
  void stop_collecting();
  // Call it after the last piece.
  void finish_column() const;

 private:
  const BinOutput& output_;
  bool is_collecting_;
  PackedRows rows_;
};

}  // namespace exactsplit
