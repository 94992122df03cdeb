#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "counting/row_selection.h"
#include "shard/sort_plan.h"

namespace exactsplit {

// Takes the bins of a SortPlan's selected rows in file order, and passes them on by position. Not thread-safe.
class BinSorter {
 public:
  // Returns the number of elements that the constructor's `scratch` needs.
  static size_t get_scratch_size(const SortPlan& plan) {
    return plan.runs.empty() ? 0 : plan.runs.back().end + SortPlan::kMoveSize;
  }

  // The arguments must outlive the sorter.
  BinSorter(const SortPlan& plan, std::span<uint16_t> scratch) : plan_(plan), scratch_(scratch) {}

  void add_bins(std::span<const uint16_t> bins);

  // Passes all bins to `consume`, at most `max_batch_size` at a time. Call it once, after the last add_bins.
  void pass_bins(size_t max_batch_size, const BinConsumer& consume);

 private:
  // `bins` has whole batches.
  void sort_bins(std::span<const uint16_t> bins);

  const SortPlan& plan_;
  std::span<uint16_t> scratch_;
  size_t batch_count_ = 0;
  std::array<uint16_t, SortPlan::kBatchSize> pending_bins_{};
  size_t pending_count_ = 0;
};

}  // namespace exactsplit
