#include "jobs/evaluate/interval_estimate.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "scoring/payoff_table.h"

namespace exactsplit {
namespace {

// Returns the distance from `rate` to the upper bound of its Wilson interval.
double compute_upper_margin(double rate, double row_count) {
  const double ratio = kNormalQuantile * kNormalQuantile / row_count;
  const double half_width = std::sqrt(ratio * rate * (1 - rate) + ratio * ratio / 4);
  return (ratio * (0.5 - rate) + half_width) / (1 + ratio);
}

}  // namespace

void IntervalEstimate::add_mean_payoff(const Rational& weight, CountSpan counts, uint32_t treatment,
                                       double variance_factor) {
  const uint64_t row_count = count_treatment_rows(counts, treatment);
  if (row_count == 0) sum_.reset();
  if (!sum_) return;
  *sum_ += weight * compute_mean_payoff(settings_.payoffs, counts, treatment);
  const auto& [negative_payoff, positive_payoff] = settings_.payoffs[treatment];
  const double slope = round_to_double(weight * (positive_payoff - negative_payoff));
  // The rate of the label that increases the sum.
  const double rate =
      static_cast<double>(count_label_rows(counts, treatment, slope > 0 ? kPositiveLabel : kNegativeLabel)) / row_count;
  const double effective_row_count =
      static_cast<double>(row_count) / (settings_.treatment.design_effect.get_d() * variance_factor);
  upper_margin_ = std::hypot(upper_margin_, slope * compute_upper_margin(rate, effective_row_count));
  lower_margin_ = std::hypot(lower_margin_, slope * compute_upper_margin(1 - rate, effective_row_count));
}

void IntervalEstimate::add_unobserved_payoff(const Rational& weight, CountSpan counts, uint32_t treatment) {
  if (!sum_) return;
  const Rational negative_term = weight * settings_.payoffs[treatment][0];
  const Rational positive_term = weight * settings_.payoffs[treatment][1];
  const Rational term =
      negative_term + (positive_term - negative_term) * divide_counts(count_positives(counts), count_rows(counts));
  *sum_ += term;
  lower_bias_ += round_to_double(term - std::min(negative_term, positive_term));
  upper_bias_ += round_to_double(std::max(negative_term, positive_term) - term);
}

void IntervalEstimate::add_difference(const Rational& weight, CountSpan counts, uint32_t treatment, uint32_t baseline,
                                      double variance_factor) {
  if (treatment == baseline) return;
  add_mean_payoff(weight, counts, treatment, variance_factor);
  add_mean_payoff(-weight, counts, baseline, variance_factor);
}

nlohmann::json IntervalEstimate::convert_to_json() const {
  if (!sum_) return nullptr;
  const double estimate = round_to_double(*sum_);
  return {{"estimate", estimate},
          {"lower", estimate - lower_margin_ - lower_bias_},
          {"upper", estimate + upper_margin_ + upper_bias_}};
}

}  // namespace exactsplit
