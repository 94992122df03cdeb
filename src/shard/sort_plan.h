#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/range_set.h"
#include "counting/row_selection.h"
#include "shard/row_order.h"

namespace exactsplit {

// The permutation of the selected rows of a RowOrder, in the form that BinSorter applies to every column: it sorts
// each group of consecutive selected rows in registers, and then moves each key's part of the group to the end of that
// key's run (journal/counting-order.md). Immutable.
struct SortPlan {
  static constexpr size_t kGroupSize = 64;
  static constexpr size_t kBatchSize = 8 * kGroupSize;
  // Each move copies this many elements, of which a later one overwrites the excess. So a gap follows each run.
  static constexpr size_t kMoveSize = 16;

  // `order` has at most kMaxStripeRows rows. `position_selection` is null for all rows, and otherwise has the order's
  // positions from `first_position`.
  SortPlan(const RowOrder& order, const RowSelection* position_selection, size_t first_position);

  [[nodiscard]] size_t get_memory_size() const;

  std::optional<RowSelection> row_selection;  // The same rows in file order. Absent for all rows.
  std::vector<Range> runs;                    // In the output: the selected rows of each key that has any, by key.
  std::vector<uint8_t> lanes;   // For each element of the sorted groups, its index in its group. Padded to a batch.
  std::vector<uint32_t> moves;  // The index in the output, times kBatchSize, plus that in the batch's sorted groups.
  std::vector<uint32_t> first_moves;  // For each batch, and then the number of moves.
};

}  // namespace exactsplit
