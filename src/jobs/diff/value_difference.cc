#include "jobs/diff/value_difference.h"

#include <nlohmann/json.hpp>

#include "jobs/evaluate/interval_estimate.h"

namespace exactsplit {

ValueDifference::ValueDifference(const Policy& policy, const Settings& settings)
    : settings_(settings), treatment_count_(policy.settings.get_treatment_count()) {
  for (const PolicyNode& node : policy.nodes) {
    stratum_count_ += node.id == 1;
    stratum_indices_.push_back(stratum_count_ - 1);
  }
}

nlohmann::json ValueDifference::describe_difference(CountSpan counters, uint64_t row_count,
                                                    double variance_factor) const {
  IntervalEstimate difference(settings_);
  uint64_t unobserved_row_count = 0;
  for (size_t stratum_index = 0; stratum_index < stratum_count_; ++stratum_index) {
    for (const size_t side : {0, 1}) {
      for (uint32_t treatment = 0; treatment < treatment_count_; ++treatment) {
        const CountSpan counts =
            counters.subspan(get_group_offset(stratum_index, side, treatment), settings_.get_class_count());
        if (count_rows(counts) == 0) continue;
        const Rational weight = (side == 0 ? -1 : 1) * divide_counts(count_rows(counts), row_count);
        if (count_treatment_rows(counts, treatment) > 0) {
          difference.add_mean_payoff(weight, counts, treatment, variance_factor);
        } else {
          difference.add_unobserved_payoff(weight, counts, treatment);
          unobserved_row_count += count_rows(counts);
        }
      }
    }
  }
  return {{"value_difference", difference.convert_to_json()}, {"unobserved_row_count", unobserved_row_count}};
}

}  // namespace exactsplit
