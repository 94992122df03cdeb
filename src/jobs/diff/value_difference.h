#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <vector>

#include "scoring/class_counts.h"

namespace exactsplit {

// Estimates the mean payoff of all rows under a new assignment of treatments minus that under an old one, from the rows
// to which they assign different treatments. Those rows are grouped twice: by stratum and old treatment, and by stratum
// and new treatment. A row was offered at most one of the two, so the groups' mean payoffs come from disjoint rows.
// journal/champion.md has the alternatives. Thread-safe.
class ValueDifference {
 public:
  // `policy` has the strata and treatments. `settings` have the payoffs and design effect, and must outlive this
  // object.
  ValueDifference(const Policy& policy, const Settings& settings);

  [[nodiscard]] size_t get_counter_count() const { return get_group_offset(stratum_count_, 0, 0); }

  // `leaf` is the index in policy.nodes of the row's leaf. The `counters` of different rows may be summed.
  void count_row(uint32_t leaf, uint32_t old_treatment, uint32_t new_treatment, uint8_t row_class,
                 std::span<uint64_t> counters) const {
    const uint64_t is_changed = old_treatment != new_treatment;
    counters[get_group_offset(stratum_indices_[leaf], 0, old_treatment) + row_class] += is_changed;
    counters[get_group_offset(stratum_indices_[leaf], 1, new_treatment) + row_class] += is_changed;
  }

  // Returns the members "value_difference" and "unobserved_row_count". `row_count` includes the unchanged rows.
  [[nodiscard]] nlohmann::json describe_difference(CountSpan counters, uint64_t row_count,
                                                   double variance_factor = 1) const;

 private:
  // `side` is 0 for the old assignment, and 1 for the new one. A group has one counter for each class.
  [[nodiscard]] size_t get_group_offset(size_t stratum_index, size_t side, uint32_t treatment) const {
    return ((2 * stratum_index + side) * treatment_count_ + treatment) * count_classes(treatment_count_);
  }

  const Settings& settings_;
  size_t treatment_count_;
  size_t stratum_count_ = 0;
  std::vector<uint32_t> stratum_indices_;  // By node index.
};

}  // namespace exactsplit
