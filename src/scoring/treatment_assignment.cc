#include "scoring/treatment_assignment.h"

#include <algorithm>
#include <optional>

#include "scoring/payoff_table.h"

namespace exactsplit {

uint32_t find_best_treatment(const Settings& settings, CountSpan counts) {
  const PayoffTable<Estimate> estimates = estimate_payoffs(settings.payoffs, 0);
  const auto is_better = [&](uint32_t candidate, uint32_t incumbent) {
    const Estimate difference =
        compute_mean_payoff(estimates, counts, candidate) - compute_mean_payoff(estimates, counts, incumbent);
    if (difference.get_upper_bound() <= 0) return false;
    if (difference.get_lower_bound() > 0) return true;
    return compute_mean_payoff(settings.payoffs, counts, candidate) >
           compute_mean_payoff(settings.payoffs, counts, incumbent);
  };
  std::optional<uint32_t> best_treatment;
  for (uint32_t treatment = 0; treatment < count_treatments(counts); ++treatment) {
    if (count_treatment_rows(counts, treatment) == 0) continue;
    if (!best_treatment || is_better(treatment, *best_treatment)) best_treatment = treatment;
  }
  return best_treatment.value_or(0);
}

uint32_t assign_treatment(const Settings& settings, CountSpan counts, uint32_t parent_treatment) {
  if (!has_treatment_rows(counts, settings.min_treatment_rows)) return parent_treatment;
  const uint32_t best_treatment = find_best_treatment(settings, counts);
  if (best_treatment == parent_treatment) return parent_treatment;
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
  const Rational difference = compute_mean_payoff(settings.payoffs, counts, best_treatment) -
                              compute_mean_payoff(settings.payoffs, counts, parent_treatment);
  const Rational& min_z_score = settings.tree->min_z_score;
  return difference * difference > min_z_score * min_z_score * variance ? best_treatment : parent_treatment;
}

}  // namespace exactsplit
