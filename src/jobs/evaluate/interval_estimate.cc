#include "jobs/evaluate/interval_estimate.h"

#include <cmath>
#include <nlohmann/json.hpp>

#include "scoring/payoff_table.h"

namespace exactsplit {
namespace {

constexpr double kNormalQuantile = 1.959963984540054;  // Two-sided, for kConfidenceLevel.

// Returns the distance from `rate` to the upper bound of its Wilson interval.
double compute_upper_margin(double rate, double row_count) {
  const double ratio = kNormalQuantile * kNormalQuantile / row_count;
  const double half_width = std::sqrt(ratio * rate * (1 - rate) + ratio * ratio / 4);
  return (ratio * (0.5 - rate) + half_width) / (1 + ratio);
}

}  // namespace

void IntervalEstimate::add_mean_payoff(const Rational& weight, CountSpan counts, uint32_t treatment) {
  const uint64_t row_count = count_treatment_rows(counts, treatment);
  if (row_count == 0) sum_.reset();
  if (!sum_) return;
  *sum_ += weight * compute_mean_payoff(settings_.payoffs, counts, treatment);
  const auto& [negative_payoff, positive_payoff] = settings_.payoffs[treatment];
  const double slope = round_to_double(weight * (positive_payoff - negative_payoff));
  // The rate of the label that increases the sum.
  const double rate = static_cast<double>(counts[2 * treatment + (slope > 0 ? 1 : 0)]) / row_count;
  upper_margin_ = std::hypot(upper_margin_, slope * compute_upper_margin(rate, row_count));
  lower_margin_ = std::hypot(lower_margin_, slope * compute_upper_margin(1 - rate, row_count));
}

void IntervalEstimate::add_difference(const Rational& weight, CountSpan counts, uint32_t treatment, uint32_t baseline) {
  if (treatment == baseline) return;
  add_mean_payoff(weight, counts, treatment);
  add_mean_payoff(-weight, counts, baseline);
}

nlohmann::json IntervalEstimate::convert_to_json() const {
  if (!sum_) return nullptr;
  const double estimate = round_to_double(*sum_);
  return {{"estimate", estimate}, {"lower", estimate - lower_margin_}, {"upper", estimate + upper_margin_}};
}

}  // namespace exactsplit
