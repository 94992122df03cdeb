#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "model/settings.h"
#include "model/sums.h"
#include "scoring/payoff_table.h"

namespace exactsplit {

// Returns the mean payoff of `treatment`, which must have rows.
Rational compute_mean_payoff(const Settings& settings, TotalsView totals, uint32_t treatment);

// Returns the z test's variance of the difference between the mean payoffs of two treatments. Both must have rows.
Rational compute_difference_variance(const Settings& settings, TotalsView totals, std::array<uint32_t, 2> treatments);

// The z test between the mean payoffs of two treatments. Float64 decides all but near ties. Thread-safe.
class EvidenceRule {
 public:
  // `settings` must outlive the rule.
  EvidenceRule(const Settings& settings, Rational squared_z_score);

  // Returns whether the mean payoff of `challenger` exceeds that of `incumbent` by more than z standard errors. Both
  // must have rows.
  [[nodiscard]] bool beats_treatment(TotalsView totals, uint32_t challenger, uint32_t incumbent) const;

 private:
  const Settings& settings_;
  Rational squared_z_score_;
  PayoffTable<Estimate> payoffs_;
  std::vector<double> variance_weights_;  // By treatment: the design effect times (z times the payoff spread)^2.
};

}  // namespace exactsplit
