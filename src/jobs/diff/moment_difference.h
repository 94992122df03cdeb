#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <vector>

#include "jobs/evaluate/row_moments.h"
#include "model/policy.h"

namespace exactsplit {

// Replaces ValueDifference in a job with sums. It has a group for each stratum, old and new treatment. Thread-safe.
class MomentDifference {
 public:
  // `policy` has the strata and the treatments, and `settings` the roles and payoffs. Both must outlive this object.
  MomentDifference(const Policy& policy, const Settings& settings);

  [[nodiscard]] size_t get_group_count() const { return roots_.size() * treatment_count_ * treatment_count_; }
  [[nodiscard]] size_t get_counter_count() const { return count_moment_counters(get_group_count(), treatment_count_); }
  // `leaf` is the index in policy.nodes of a row's leaf.
  [[nodiscard]] size_t get_group_index(uint32_t leaf, uint32_t old_treatment, uint32_t new_treatment) const {
    return (stratum_indices_[leaf] * treatment_count_ + old_treatment) * treatment_count_ + new_treatment;
  }

  // Returns the members "value_difference" and "unobserved_row_count", given the encoded groups at the start of
  // `counters`. Throws kRefused if none of the rows that move to or from a treatment got it, because no bound on an
  // amount is known.
  [[nodiscard]] nlohmann::json describe_difference(std::span<const uint64_t> counters, double variance_factor) const;

 private:
  const Settings& settings_;
  size_t treatment_count_;
  std::vector<const PolicyNode*> roots_;
  std::vector<size_t> stratum_indices_;  // By node index.
};

}  // namespace exactsplit
