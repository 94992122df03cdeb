#include "search/cutoff_objective.h"

#include <utility>

#include "search/treatment_assignment.h"

namespace exactsplit {
namespace {

std::optional<ObjectiveValue> compute_uplift(const Settings& settings, const CutoffSettings& cutoff, CountSpan counts) {
  if (count_treatment_rows(counts, 0) < settings.min_treatment_rows) return std::nullopt;
  const Rational control_payoff = compute_mean_payoff(settings, counts, 0);
  std::optional<ObjectiveValue> best;
  for (uint32_t treatment = 1; treatment < count_treatments(counts); ++treatment) {
    if (cutoff.treatment.value_or(treatment) != treatment) continue;
    if (count_treatment_rows(counts, treatment) < settings.min_treatment_rows) continue;
    Rational value = (compute_mean_payoff(settings, counts, treatment) - control_payoff) * count_rows(counts);
    if (!best || value > best->value) best = ObjectiveValue{std::move(value), treatment};
  }
  return best;
}

Rational compute_profit(const Settings& settings, CountSpan counts) {
  Rational profit = 0;
  for (uint32_t treatment = 0; treatment < count_treatments(counts); ++treatment) {
    profit += compute_total_payoff(settings, counts, treatment);
  }
  return profit;
}

}  // namespace

std::optional<ObjectiveValue> compute_objective(const Settings& settings, const CutoffSettings& cutoff,
                                                CountSpan scope_counts, CountSpan selected_counts) {
  const uint64_t row_count = count_rows(selected_counts);
  if (row_count == 0) return ObjectiveValue{0};
  const uint64_t positive_count = count_positives(selected_counts);
  const uint64_t scope_positive_count = count_positives(scope_counts);
  const uint64_t scope_negative_count = count_rows(scope_counts) - scope_positive_count;
  switch (cutoff.objective) {
    case Objective::kVolume:
      return ObjectiveValue{row_count};
    case Objective::kProfit:
      return ObjectiveValue{compute_profit(settings, selected_counts)};
    case Objective::kUplift:
      return compute_uplift(settings, cutoff, selected_counts);
    case Objective::kF1:
      return ObjectiveValue{divide_counts(2 * positive_count, row_count + scope_positive_count)};
    case Objective::kKs:
      if (scope_positive_count == 0 || scope_negative_count == 0) break;
      return ObjectiveValue{abs(divide_counts(positive_count, scope_positive_count) -
                                divide_counts(row_count - positive_count, scope_negative_count))};
  }
  return std::nullopt;
}

bool meets_constraints(const CutoffSettings& cutoff, CountSpan scope_counts, CountSpan selected_counts) {
  const uint64_t row_count = count_rows(selected_counts);
  if (row_count == 0) return cutoff.min_selected_fraction == 0;
  const Rational fraction = divide_counts(row_count, count_rows(scope_counts));
  const Rational rate = divide_counts(count_positives(selected_counts), row_count);
  return row_count >= cutoff.min_selected_rows && fraction >= cutoff.min_selected_fraction &&
         fraction <= cutoff.max_selected_fraction && rate >= cutoff.min_positive_rate &&
         rate <= cutoff.max_positive_rate;
}

}  // namespace exactsplit
