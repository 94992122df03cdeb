#pragma once

#include <span>
#include <vector>

#include "jobs/policy/policy_router.h"
#include "step/counter_step.h"
#include "step/job_context.h"

// The design effects of leaves and selections whose subjects have more rows than others (docs/subjects.md#evaluation).
// Thread-safe.
namespace exactsplit {

// The design effects of groups of rows, divided by that of all rows. Each is at least 1. The groups are policy.nodes,
// then two for each of settings.cutoffs, and with constraints two for each of policy.nodes.
using VarianceFactors = std::vector<double>;

// Returns the index of the rows that a cutoff selects, or of the others.
inline size_t get_selection_group(const Policy& policy, size_t cutoff_index, bool is_selected) {
  return policy.nodes.size() + 2 * cutoff_index + (is_selected ? 1 : 0);
}

// Returns the index of a leaf's rows that the constraints select, or of its others.
inline size_t get_allocation_group(const Policy& policy, size_t node_index, bool is_selected) {
  return get_selection_group(policy, policy.settings.cutoffs.size() + node_index, is_selected);
}

inline size_t count_subject_groups(const Policy& policy) {
  return get_allocation_group(policy, policy.allocation ? policy.nodes.size() : 0, /*is_selected=*/false);
}

// The mean factor of the rows of several leaves.
class PooledVarianceFactor {
 public:
  void add_rows(uint64_t row_count, double factor) {
    row_count_ += static_cast<double>(row_count);
    weighted_sum_ += static_cast<double>(row_count) * factor;
  }
  [[nodiscard]] double compute_mean() const { return row_count_ == 0 ? 1 : weighted_sum_ / row_count_; }

 private:
  double row_count_ = 0;
  double weighted_sum_ = 0;
};

// Returns the factor of the rows in `sketch`, which may be empty. `design_effect` is that of all rows.
double compute_variance_factor(std::span<const uint64_t> sketch, const Rational& design_effect);

// Returns a sketch of each group's subjects, which may be summed over shards. Follows the subject step.
Counters count_group_subjects(const Policy& policy, const JobContext& context, const PolicyRouter& router,
                              RowRange shard);

// `counters` are the sums of those sketches, and `design_effect` is that of all rows.
VarianceFactors compute_variance_factors(const Policy& policy, const Counters& counters, const Rational& design_effect);

}  // namespace exactsplit
