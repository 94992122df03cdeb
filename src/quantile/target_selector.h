#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "common/error.h"
#include "quantile/quantile_decision.h"

namespace exactsplit {

// Returns the smallest target rank ceil(j * value_count / max_bins) that is greater than `rank`. Ranks start at 1.
inline uint64_t find_next_target_rank(uint64_t rank, uint64_t value_count, uint64_t max_bins) {
  return value_count == 0 ? 1 : ((rank * max_bins / value_count + 1) * value_count + max_bins - 1) / max_bins;
}

// Receives a column's subintervals in ascending order, and selects those that contain a target rank. In a column of at
// most max_bins distinct values, every value is an edge, so it selects all that are not empty while that may be so.
class TargetSelector {
 public:
  TargetSelector(uint64_t value_count, uint32_t max_bins, bool may_select_all)
      : value_count_(value_count),
        max_bins_(max_bins),
        may_select_all_(may_select_all),
        selects_all_(may_select_all),
        target_rank_(find_next_target_rank(0, value_count, max_bins)) {
    if (value_count > kMaxValueCount) {
      throw_internal("cannot select quantiles: value_count={}, expected at most {}", value_count, kMaxValueCount);
    }
  }

  // Skips the values that an earlier round has excluded or resolved, and that follow the first `parent_count`
  // intervals. Throws kInternal if the counts contradict that round's selection.
  void skip_values(size_t parent_count, uint64_t count) {
    const bool has_target =
        parent_count == 0 || (!targets_.empty() && targets_.back().parent_index == parent_count - 1);
    if (may_select_all_ ? count > 0 : !has_target) {
      throw_internal("cannot select quantiles: the counts up to rank={} differ from those of an earlier round", rank_);
    }
    rank_ += count;
    if (rank_ >= target_rank_) target_rank_ = find_next_target_rank(rank_, value_count_, max_bins_);
  }

  void add_subinterval(Subinterval subinterval) {
    if (selects_all_ && subinterval.value_count > 0) {
      nonempty_.push_back(subinterval);
      selects_all_ = nonempty_.size() <= max_bins_;
    }
    rank_ += subinterval.value_count;
    if (rank_ < target_rank_) return;
    targets_.push_back(subinterval);
    target_rank_ = find_next_target_rank(rank_, value_count_, max_bins_);
  }

  [[nodiscard]] bool selects_all() const { return selects_all_; }
  [[nodiscard]] const std::vector<Subinterval>& get_selection() const { return selects_all_ ? nonempty_ : targets_; }

 private:
  // Keeps rank * max_bins below 2^64.
  static constexpr uint64_t kMaxValueCount = uint64_t{1} << 47;

  uint64_t value_count_;
  uint32_t max_bins_;
  bool may_select_all_;
  bool selects_all_;
  uint64_t rank_ = 0;
  uint64_t target_rank_;
  std::vector<Subinterval> nonempty_;
  std::vector<Subinterval> targets_;
};

}  // namespace exactsplit
