#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "counting/bin_column.h"
#include "counting/row_selection.h"
#include "shard/block_table.h"

namespace exactsplit {

// The consumers of a read of bins. Either may be empty.
struct BinOutput {
  const RowSelection* selection = nullptr;  // Null for all rows.
  BinConsumer consume;                      // Takes the selected rows.
  BinConsumer observe;                      // Takes all rows.

  // Passes on `bins`, which begin at `position`.
  void pass_bins(size_t position, std::span<const uint16_t> bins) const;
  // Passes on the `row_count` bins that `found` has for the rows from `position`.
  void pass_block(const PieceBlock& found, size_t position, size_t row_count) const;
};

}  // namespace exactsplit
