#include "scoring/evidence.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "scoring/sum_estimates.h"

namespace exactsplit {
namespace {

// Returns p (1 - p) for the positive rate p. Number is double or Rational.
template <typename Number>
Number compute_label_variance(uint64_t negative_count, uint64_t positive_count) {
  const auto row_count = static_cast<Number>(negative_count + positive_count);
  return static_cast<Number>(negative_count) * static_cast<Number>(positive_count) / (row_count * row_count);
}

// Returns the sum, over both treatments, of get_weight(treatment) times the variance of its positive rate.
template <typename Number, typename WeightFunction>
Number sum_variances(const Settings& settings, CountSpan counts, std::array<uint32_t, 2> treatments,
                     const WeightFunction& get_weight) {
  const auto pool_counts = [&](uint32_t label) {
    return count_label_rows(counts, treatments[0], label) + count_label_rows(counts, treatments[1], label) +
           (settings.format >= 2 ? 1 : 0);
  };
  const auto pooled_variance = compute_label_variance<Number>(pool_counts(kNegativeLabel), pool_counts(kPositiveLabel));
  Number sum = 0;
  for (const uint32_t treatment : treatments) {
    const auto variance =
        compute_label_variance<Number>(count_negatives(counts, treatment), count_positives(counts, treatment));
    sum += get_weight(treatment) * std::max(variance, pooled_variance) /
           static_cast<Number>(count_treatment_rows(counts, treatment));
  }
  return sum;
}

}  // namespace

Rational compute_mean_payoff(const Settings& settings, TotalsView totals, uint32_t treatment) {
  return settings.sums ? compute_mean_value(settings, totals, treatment)
                       : compute_mean_payoff(settings.payoffs, totals.counts, treatment);
}

Rational compute_difference_variance(const Settings& settings, TotalsView totals, std::array<uint32_t, 2> treatments) {
  if (settings.sums) {
    const std::vector<Rational> variances = compute_value_variances(settings, totals);
    return settings.treatment.design_effect * (variances[treatments[0]] + variances[treatments[1]]);
  }
  return sum_variances<Rational>(settings, totals.counts, treatments, [&](uint32_t treatment) -> Rational {
    const Rational spread = compute_payoff_spread(settings.payoffs, treatment);
    return settings.treatment.design_effect * spread * spread;
  });
}

EvidenceRule::EvidenceRule(const Settings& settings, Rational squared_z_score)
    : settings_(settings),
      squared_z_score_(std::move(squared_z_score)),
      payoffs_(estimate_payoffs(settings.payoffs, settings.payoffs[0][0])),
      variance_weights_(estimate_payoff_spreads(settings.payoffs)) {
  const Rational factor = squared_z_score_ * settings.treatment.design_effect;
  for (double& weight : variance_weights_) weight *= weight * factor.get_d();
}

bool EvidenceRule::beats_treatment(TotalsView totals, uint32_t challenger, uint32_t incumbent) const {
  if (!settings_.sums) {
    const CountSpan counts = totals.counts;
    const auto estimate_weight = [&](uint32_t treatment) { return variance_weights_[treatment]; };
    const Estimate margin =
        compute_mean_payoff(payoffs_, counts, challenger) - compute_mean_payoff(payoffs_, counts, incumbent) -
        Estimate(std::sqrt(sum_variances<double>(settings_, counts, {challenger, incumbent}, estimate_weight)));
    if (margin.get_upper_bound() <= 0) return false;
    if (margin.get_lower_bound() > 0) return true;
  }

  const Rational difference =
      compute_mean_payoff(settings_, totals, challenger) - compute_mean_payoff(settings_, totals, incumbent);
  return difference > 0 && difference * difference > squared_z_score_ * compute_difference_variance(
                                                                            settings_, totals, {challenger, incumbent});
}

}  // namespace exactsplit
