#pragma once

#include <span>
#include <vector>

#include "protocol/core/plan.h"

namespace exactsplit {

// What one round counts of a step whose epochs have been too short for its tiles: a few tiles, over the first rows of
// each member that their saved sums lack. The owners add the result to those sums, or finalize a tile once it has all
// rows. All members derive the same slice from the round's Start. Immutable.
class RowSlice {
 public:
  // If start.slice_row_count is 0, the slice has all rows of all unfinished tiles.
  RowSlice(const Plan& plan, const StepLayout& layout, const wire::Start& start);

  [[nodiscard]] bool is_whole_step() const { return max_member_row_count_ == 0; }
  [[nodiscard]] const std::vector<TileTask>& get_tasks() const { return tasks_; }
  // Includes the tiles outside the slice.
  [[nodiscard]] size_t get_unfinished_tile_count() const { return unfinished_tile_count_; }
  // The rows of the saved sum of each task's tile.
  [[nodiscard]] const RangeSet& get_saved_rows() const { return saved_rows_; }
  // Returns the slice's part of the rows of the member in `slot`. `plan` is that of the constructor.
  [[nodiscard]] RangeSet select_rows(const Plan& plan, Slot slot) const;

 private:
  uint64_t max_member_row_count_;
  std::vector<TileTask> tasks_;
  size_t unfinished_tile_count_;
  RangeSet saved_rows_;
  RangeSet candidate_rows_;  // Not empty, and disjoint from saved_rows_.
};

// Returns the parts of `shards` that are in `rows`.
std::vector<RowRange> intersect_shards(std::span<const RowRange> shards, const RangeSet& rows);

// Returns whether a step in the epoch of `plan` can have saved sums, or a reason to count slices.
bool may_count_slices(const Plan& plan);

// Returns whether so many epochs before that of `plan` have made no progress that the step should count slices.
bool is_step_stalled(const Plan& plan, const StepLayout& layout);

// Returns the Start.slice_row_count of an epoch's first slice.
uint64_t compute_first_slice_row_count(const Plan& plan);
// Returns that of the slice after one of `row_count`.
uint64_t compute_next_slice_row_count(uint64_t row_count);

// Returns the bytes that a member needs for copies of the step's saved sums, beyond its credit windows.
uint64_t estimate_slice_memory(const Plan& plan, const StepLayout& layout);

}  // namespace exactsplit
