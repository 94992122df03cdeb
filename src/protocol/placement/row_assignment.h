#pragma once

#include <span>
#include <vector>

#include "common/range_set.h"

namespace exactsplit {

struct RowHolder {
  double weight = 1;  // Greater than 0.
  RangeSet readable_rows;
  std::vector<RowRange> rows;  // In the order of assignment.
  RangeSet cached_rows;        // Its rows in an earlier job. Other holders may have had them too.
};

struct AssignmentOptions {
  bool may_move_rows = false;   // Holders with more than their share give up their last rows.
  bool may_spread_rows = true;  // If false, unassigned rows with the same readers go to one of them.
  // Neighbors give up adjacent rows, and unassigned rows go to as few holders as nearly equal row counts allow. Each
  // piece makes its holder read the whole pages at its ends.
  bool avoids_small_pieces = false;
};

// Completes the `rows` of `holders`, which must be disjoint, so that row counts follow weights as closely as
// readability allows. Holders keep the rows that they can still read, and with them their cached bins.
// Returns those of `all_rows` that no holder can read.
RangeSet assign_rows(const RangeSet& all_rows, std::span<RowHolder> holders, AssignmentOptions options);

// The same for the rows below `row_count`.
inline RangeSet assign_rows(uint64_t row_count, std::span<RowHolder> holders, AssignmentOptions options) {
  return assign_rows(RangeSet({0, row_count}), holders, options);
}

// Returns whether the holder's cached_rows include nearly all of its rows.
bool has_cached_rows(const RowHolder& holder);

// Like assign_rows, for holders without rows. They get their cached_rows as far as possible, unless that would leave
// one of them with noticeably more rows, or many more ranges, than assign_rows does.
RangeSet assign_first_rows(uint64_t row_count, std::span<RowHolder> holders);

}  // namespace exactsplit
