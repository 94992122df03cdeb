#include "jobs/diff/moment_difference.h"

#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "common/error.h"
#include "jobs/evaluate/moment_estimator.h"

namespace exactsplit {

MomentDifference::MomentDifference(const Policy& policy, const Settings& settings)
    : settings_(settings), treatment_count_(settings.get_treatment_count()) {
  for (const PolicyNode& node : policy.nodes) {
    if (node.id == 1) roots_.push_back(&node);
    stratum_indices_.push_back(roots_.size() - 1);
  }
}

nlohmann::json MomentDifference::describe_difference(std::span<const uint64_t> counters, double variance_factor) const {
  const std::vector<GroupMoments> groups = decode_moments(counters.first(get_counter_count()), treatment_count_);
  GroupMoments total;
  for (const GroupMoments& group : groups) accumulate_moments(group, total);
  const auto list_pools = [&](bool is_new) {
    std::vector<TreatmentPool> pools;
    for (size_t index = 0; index < roots_.size() * treatment_count_; ++index) {
      const size_t stratum_index = index / treatment_count_;
      TreatmentPool pool{.treatment = static_cast<uint32_t>(index % treatment_count_)};
      GroupMoments pooled(treatment_count_);
      for (size_t other = 0; other < treatment_count_; ++other) {
        if (other == pool.treatment) continue;
        pool.group_indices.push_back(is_new ? (stratum_index * treatment_count_ + other) * treatment_count_ +
                                                  pool.treatment
                                            : index * treatment_count_ + other);
        accumulate_moments(groups[pool.group_indices.back()], pooled);
      }
      if (sum_sampling_weights(pooled) > 0 && pooled[pool.treatment].get_row_count() == 0) {
        throw_invalid_input(
            "cannot compare the values of the policies: none of the rows{} to which only the {} one assigns treatment "
            "{} got it; use more rows, from a logging policy that gave each treatment a probability above 0",
            format_stratum_suffix(roots_[stratum_index]->stratum), is_new ? "new" : "old",
            quote_text(settings_.treatment.values[pool.treatment]));
      }
      pools.push_back(std::move(pool));
    }
    return pools;
  };
  const MomentEstimator estimator(settings_, groups, total, std::vector(groups.size(), variance_factor));
  const OptionalEstimate new_value = estimator.estimate_assignment(list_pools(/*is_new=*/true));
  const OptionalEstimate old_value = estimator.estimate_assignment(list_pools(/*is_new=*/false));
  return {{"value_difference", estimator.describe_interval(subtract_estimates(new_value, old_value))},
          {"unobserved_row_count", 0}};
}

}  // namespace exactsplit
