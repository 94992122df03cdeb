#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "scoring/class_counts.h"

namespace exactsplit {

inline constexpr double kConfidenceLevel = 0.95;
inline constexpr double kNormalQuantile = 1.959963984540054;  // Two-sided, for kConfidenceLevel.

// A weighted sum of the mean payoffs of disjoint sets of rows, with its confidence interval. Each rate has a Wilson
// interval, and the distances to their bounds add in quadrature. For a difference of two rates, that is Newcombe's
// hybrid score interval. Not thread-safe.
class IntervalEstimate {
 public:
  // `settings` must outlive the estimate.
  explicit IntervalEstimate(const Settings& settings) : settings_(settings) {}

  // Adds `weight` times the mean payoff of the rows of `treatment`. Without such rows the sum becomes undefined.
  // `variance_factor` multiplies the design effect of these rows.
  void add_mean_payoff(const Rational& weight, CountSpan counts, uint32_t treatment, double variance_factor = 1);
  // Replaces add_mean_payoff if `counts` has rows, but none of `treatment`. The estimate takes their pooled positive
  // rate, and the interval widens to admit every rate from 0 to 1.
  void add_unobserved_payoff(const Rational& weight, CountSpan counts, uint32_t treatment);
  // Adds `weight` times the mean payoff of `treatment` minus that of `baseline`, which is exactly 0 if they are equal.
  void add_difference(const Rational& weight, CountSpan counts, uint32_t treatment, uint32_t baseline,
                      double variance_factor = 1);

  [[nodiscard]] const std::optional<Rational>& get_sum() const { return sum_; }
  // Returns {"estimate", "lower", "upper"}, or null if the sum is undefined.
  [[nodiscard]] nlohmann::json convert_to_json() const;

 private:
  const Settings& settings_;
  std::optional<Rational> sum_ = 0;
  double lower_margin_ = 0;
  double upper_margin_ = 0;
  // These bound the error of unobserved payoffs, which is not random, so they add linearly.
  double lower_bias_ = 0;
  double upper_bias_ = 0;
};

}  // namespace exactsplit
