#include "search/treatment_assignment.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace exactsplit {

Rational compute_total_payoff(const Settings& settings, CountSpan counts, uint32_t treatment) {
  const auto& [negative_payoff, positive_payoff] = settings.payoffs[treatment];
  return negative_payoff * counts[2 * treatment] + positive_payoff * counts[2 * treatment + 1];
}

Rational compute_mean_payoff(const Settings& settings, CountSpan counts, uint32_t treatment) {
  return compute_total_payoff(settings, counts, treatment) / count_treatment_rows(counts, treatment);
}

uint32_t find_best_treatment(const Settings& settings, CountSpan counts) {
  uint32_t best_treatment = 0;
  std::optional<Rational> best_payoff;
  for (uint32_t treatment = 0; treatment < count_treatments(counts); ++treatment) {
    if (count_treatment_rows(counts, treatment) == 0) continue;
    Rational payoff = compute_mean_payoff(settings, counts, treatment);
    if (best_payoff && payoff <= *best_payoff) continue;
    best_treatment = treatment;
    best_payoff = std::move(payoff);
  }
  return best_treatment;
}

uint32_t assign_treatment(const Settings& settings, CountSpan counts, uint32_t parent_treatment) {
  if (!has_treatment_rows(counts, settings.min_treatment_rows)) return parent_treatment;
  const uint32_t best_treatment = find_best_treatment(settings, counts);
  const Rational pooled_rate =
      divide_counts(counts[2 * best_treatment + 1] + counts[2 * parent_treatment + 1],
                    count_treatment_rows(counts, best_treatment) + count_treatment_rows(counts, parent_treatment));
  Rational variance = 0;
  for (const uint32_t treatment : {best_treatment, parent_treatment}) {
    const Rational rate = compute_positive_rate(counts, treatment);
    const Rational payoff_range = settings.payoffs[treatment][1] - settings.payoffs[treatment][0];
    const Rational label_variance = std::max<Rational>(rate * (1 - rate), pooled_rate * (1 - pooled_rate));
    variance += payoff_range * payoff_range * label_variance / count_treatment_rows(counts, treatment);
  }
  const Rational difference =
      compute_mean_payoff(settings, counts, best_treatment) - compute_mean_payoff(settings, counts, parent_treatment);
  const Rational& min_z_score = settings.tree->min_z_score;
  return difference * difference > min_z_score * min_z_score * variance ? best_treatment : parent_treatment;
}

}  // namespace exactsplit
