#include "scoring/cutoff_objective.h"

#include <algorithm>

#include "scoring/objective_formula.h"

namespace exactsplit {
namespace {

// Returns floor(fraction * row_count).
uint64_t scale_row_count(uint64_t row_count, const Rational& fraction) {
  return mpz_class(fraction.get_num() * row_count / fraction.get_den()).get_ui();
}

int compare_with_rate(const Rational& limit, uint64_t positive_count, uint64_t row_count) {
  return mpq_cmp_ui(limit.get_mpq_t(), positive_count, row_count);
}

}  // namespace

std::optional<ObjectiveValue> compute_objective(const Settings& settings, const CutoffSettings& cutoff,
                                                CountSpan scope_counts, CountSpan selected_counts) {
  if (count_rows(selected_counts) == 0) return ObjectiveValue{0};
  std::optional<ObjectiveValue> best;
  const ObjectiveFormula<Rational> formula(settings, cutoff, scope_counts, settings.payoffs);
  const SelectedRows rows{ClassCounts(selected_counts.begin(), selected_counts.end())};
  formula.visit_values(rows, [&](const Rational& value, std::optional<uint32_t> treatment) {
    if (!best || value > best->value) best = ObjectiveValue{value, treatment};
  });
  return best;
}

SelectionConstraints::SelectionConstraints(const CutoffSettings& cutoff, uint64_t scope_row_count)
    : cutoff_(cutoff),
      min_row_count_(std::max(cutoff.min_selected_rows,
                              scope_row_count - scale_row_count(scope_row_count, 1 - cutoff.min_selected_fraction))),
      max_row_count_(scale_row_count(scope_row_count, cutoff.max_selected_fraction)),
      has_min_rate_(cutoff.min_positive_rate > 0),
      has_max_rate_(cutoff.max_positive_rate < 1) {}

bool SelectionConstraints::accepts_selection(uint64_t row_count, uint64_t positive_count) const {
  if (row_count == 0) return cutoff_.min_selected_fraction == 0;
  if (row_count < min_row_count_ || row_count > max_row_count_) return false;
  if (has_min_rate_ && compare_with_rate(cutoff_.min_positive_rate, positive_count, row_count) > 0) return false;
  return !has_max_rate_ || compare_with_rate(cutoff_.max_positive_rate, positive_count, row_count) >= 0;
}

}  // namespace exactsplit
