#include "scoring/cutoff/cutoff_objective.h"

#include <algorithm>
#include <cmath>

#include "scoring/cutoff/objective_formula.h"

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

RateMargin::RateMargin(const Rational& limit, const Rational& z_score, const Rational& design_effect)
    : limit_(limit),
      squared_margin_(design_effect * z_score * z_score * limit * (1 - limit)),
      estimated_limit_(limit.get_d()),
      estimated_squared_margin_(squared_margin_.get_d()) {}

bool RateMargin::accepts_selection(uint64_t row_count, uint64_t positive_count) const {
  const Estimate surplus = Estimate(1) * positive_count - Estimate(estimated_limit_) * row_count;
  const Estimate margin(std::sqrt(estimated_squared_margin_ * static_cast<double>(row_count)));
  if ((surplus - margin).get_lower_bound() >= 0 || (surplus + margin).get_upper_bound() <= 0) return true;
  if ((surplus - margin).get_upper_bound() < 0 && (surplus + margin).get_lower_bound() > 0) return false;
  const Rational exact_surplus = positive_count - limit_ * row_count;
  return exact_surplus * exact_surplus >= squared_margin_ * row_count;
}

SelectionConstraints::SelectionConstraints(const CutoffSettings& cutoff, uint64_t scope_row_count,
                                           const Rational& design_effect)
    : cutoff_(cutoff),
      min_row_count_(std::max(cutoff.min_selected_rows,
                              scope_row_count - scale_row_count(scope_row_count, 1 - cutoff.min_selected_fraction))),
      max_row_count_(scale_row_count(scope_row_count, cutoff.max_selected_fraction)),
      has_min_rate_(cutoff.min_positive_rate > 0),
      has_max_rate_(cutoff.max_positive_rate < 1) {
  if (cutoff.rate_z_score == 0) return;
  if (has_min_rate_) rate_margins_.emplace_back(cutoff.min_positive_rate, cutoff.rate_z_score, design_effect);
  if (has_max_rate_) rate_margins_.emplace_back(cutoff.max_positive_rate, cutoff.rate_z_score, design_effect);
}

bool SelectionConstraints::accepts_selection(uint64_t row_count, uint64_t positive_count) const {
  if (row_count == 0) return cutoff_.min_selected_fraction == 0;
  if (row_count < min_row_count_ || row_count > max_row_count_) return false;
  if (has_min_rate_ && compare_with_rate(cutoff_.min_positive_rate, positive_count, row_count) > 0) return false;
  if (has_max_rate_ && compare_with_rate(cutoff_.max_positive_rate, positive_count, row_count) < 0) return false;
  return std::ranges::all_of(
      rate_margins_, [&](const RateMargin& margin) { return margin.accepts_selection(row_count, positive_count); });
}

}  // namespace exactsplit
