#include "scoring/treatment_assignment.h"

#include <bit>
#include <optional>

#include "scoring/evidence.h"
#include "scoring/payoff_table.h"

namespace exactsplit {

uint32_t find_best_treatment(const Settings& settings, TotalsView totals) {
  const CountSpan counts = totals.counts;
  const PayoffTable<Estimate> estimates = estimate_payoffs(settings.payoffs, 0);
  const auto is_better = [&](uint32_t candidate, uint32_t incumbent) {
    if (!settings.sums) {
      const Estimate difference =
          compute_mean_payoff(estimates, counts, candidate) - compute_mean_payoff(estimates, counts, incumbent);
      if (difference.get_upper_bound() <= 0) return false;
      if (difference.get_lower_bound() > 0) return true;
    }
    return compute_mean_payoff(settings, totals, candidate) > compute_mean_payoff(settings, totals, incumbent);
  };
  std::optional<uint32_t> best_treatment;
  for (uint32_t treatment = 0; treatment < count_treatments(counts); ++treatment) {
    if (count_treatment_rows(counts, treatment) == 0) continue;
    if (!best_treatment || is_better(treatment, *best_treatment)) best_treatment = treatment;
  }
  return best_treatment.value_or(0);
}

uint32_t get_root_squared_z_score(const Settings& settings) {
  if (settings.format == 1 || (settings.tree && settings.tree->min_z_score == 0)) return 0;
  return 3 + std::bit_width(settings.get_treatment_count() - 1);
}

uint32_t assign_root_treatment(const Settings& settings, TotalsView totals) {
  const CountSpan counts = totals.counts;
  const uint32_t squared_z_score = get_root_squared_z_score(settings);
  if (squared_z_score == 0) return find_best_treatment(settings, totals);
  const EvidenceRule evidence(settings, squared_z_score);
  ClassCounts eligible_counts(counts.begin(), counts.end());
  for (uint32_t treatment = 1; treatment < count_treatments(counts); ++treatment) {
    if (evidence.beats_treatment(totals, treatment, 0)) continue;
    clear_treatment_counts(eligible_counts, treatment);
  }
  return find_best_treatment(settings, {eligible_counts, totals.sums});
}

uint32_t assign_treatment(const Settings& settings, TotalsView totals, uint32_t parent_treatment) {
  if (!has_treatment_rows(totals.counts, settings.min_treatment_rows)) return parent_treatment;
  const uint32_t best_treatment = find_best_treatment(settings, totals);
  if (best_treatment == parent_treatment) return parent_treatment;
  const EvidenceRule evidence(settings, settings.tree->min_z_score * settings.tree->min_z_score);
  return evidence.beats_treatment(totals, best_treatment, parent_treatment) ? best_treatment : parent_treatment;
}

}  // namespace exactsplit
