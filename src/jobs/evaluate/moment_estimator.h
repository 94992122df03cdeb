#pragma once

#include <array>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <vector>

#include "jobs/evaluate/row_moments.h"
#include "model/settings.h"

namespace exactsplit {

// An estimate, with each row's first-order contribution to its error.
struct LinearEstimate {
  double value = 0;
  // By group and treatment: the contribution's coefficients of w, w y, k and k y.
  std::map<std::pair<size_t, uint32_t>, std::array<double, 4>> coefficients;
  std::optional<double> effective_row_count;  // A difference has none.
};

// Is undefined if it needs a treatment without rows.
using OptionalEstimate = std::optional<LinearEstimate>;

OptionalEstimate subtract_estimates(OptionalEstimate first, const OptionalEstimate& second);

// Groups that get one treatment, and whose rows of that treatment give one weighted mean.
struct TreatmentPool {
  std::vector<size_t> group_indices;
  uint32_t treatment = 0;
};

// Estimates mean payoffs from the moments of disjoint groups of rows (docs/amounts.md#evaluation). Thread-safe.
class MomentEstimator {
 public:
  // `settings` must outlive the estimator. `total` has all rows of the job, which may be more than those of `groups`.
  // `variance_factors` multiply the design effect of each group, and default to 1.
  MomentEstimator(const Settings& settings, std::vector<GroupMoments> groups, const GroupMoments& total,
                  std::vector<double> variance_factors = {});

  // Returns the mean payoff of all groups if each pool gets its treatment. A group in no pool has the payoff 0.
  [[nodiscard]] OptionalEstimate estimate_assignment(const std::vector<TreatmentPool>& pools) const;
  // Returns the mean payoff of the treatments that the rows got. The groups must have rows.
  [[nodiscard]] LinearEstimate estimate_logged_value() const;

  // Returns {"estimate", "lower", "upper"} and any "effective_row_count", or null. If the estimate was selected among
  // `candidate_count` by their values, the interval is one of that many simultaneous ones.
  [[nodiscard]] nlohmann::json describe_interval(const OptionalEstimate& estimate, uint32_t candidate_count = 1) const;

 private:
  const Settings& settings_;
  std::vector<GroupMoments> groups_;
  std::vector<double> variance_factors_;
  double population_weight_ = 0;       // The sum of k.
  double typical_squared_amount_ = 1;  // Of a row with y != 0, about the mean.
};

}  // namespace exactsplit
