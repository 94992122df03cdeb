#include "search/tie_detector.h"

#include <algorithm>

#include "search/criteria.h"

namespace exactsplit {
namespace {

unsigned __int128 multiply_counts(uint64_t first, uint64_t second) {
  return static_cast<unsigned __int128>(first) * second;
}

// Each argument starts with a negative and a positive count.
bool have_equal_rate(CountSpan first, CountSpan second) {
  return multiply_counts(first[0], second[1]) == multiply_counts(first[1], second[0]);
}

bool have_equal_treatment_rates(CountSpan first, CountSpan second) {
  for (size_t index = 0; index < first.size(); index += 2) {
    if (!have_equal_rate(first.subspan(index), second.subspan(index))) return false;
  }
  return true;
}

bool has_zero_uplifts(CountSpan counts) {
  for (size_t index = 2; index < counts.size(); index += 2) {
    if (!have_equal_rate(counts, counts.subspan(index))) return false;
  }
  return true;
}

[[gnu::flatten]] bool have_equal_uplifts(CountSpan first, CountSpan second) {
  const auto subtract_rates = [&](uint32_t treatment) {
    return SmallFraction(first[2 * treatment + 1]) / count_treatment_rows(first, treatment) -
           SmallFraction(second[2 * treatment + 1]) / count_treatment_rows(second, treatment);
  };
  const SmallFraction control_difference = subtract_rates(0);
  for (uint32_t treatment = 1; treatment < count_treatments(first); ++treatment) {
    if (subtract_rates(treatment) != control_difference) return false;
  }
  return true;
}

// Returns whether kl clamps the control's rate, so that zero uplifts do not imply a zero measure.
bool has_clamped_control(CountSpan counts) {
  return counts[1] > 0 && multiply_counts(std::min(counts[0], counts[1]), kInverseEpsilon) < counts[0] + counts[1];
}

}  // namespace

[[gnu::flatten]] SmallFraction TieDetector::compute_payoff_term(CountSpan counts) {
  if (integer_payoffs_.empty()) {
    integer_payoffs_ = scale_payoffs_to_integers(settings_.payoffs, settings_.payoffs[baseline_][0]);
  }
  const SmallFraction baseline_payoff = compute_mean_payoff(integer_payoffs_, counts, baseline_);
  SmallFraction best_payoff = baseline_payoff;
  for (uint32_t treatment = 0; treatment < count_treatments(counts); ++treatment) {
    best_payoff = find_maximum(best_payoff, compute_mean_payoff(integer_payoffs_, counts, treatment));
  }
  return (best_payoff - baseline_payoff) * count_rows(counts);
}

bool TieDetector::proves_zero_gain(CountSpan left_counts, CountSpan right_counts) {
  const Criterion criterion = settings_.tree->criterion;
  if (criterion != Criterion::kGini && have_equal_treatment_rates(left_counts, right_counts)) return true;
  const auto count_sets = {left_counts, right_counts, node_counts_};
  switch (criterion) {
    case Criterion::kGini:
      return multiply_counts(count_positives(left_counts), count_rows(right_counts)) ==
             multiply_counts(count_positives(right_counts), count_rows(left_counts));
    case Criterion::kEuclidean:
    case Criterion::kDeltaDeltaP:
      return std::ranges::all_of(count_sets, has_zero_uplifts) ||
             (have_equal_uplifts(left_counts, right_counts) &&
              (criterion == Criterion::kDeltaDeltaP || have_equal_uplifts(left_counts, node_counts_)));
    case Criterion::kChiSquared:
      return std::ranges::all_of(count_sets, has_zero_uplifts);
    case Criterion::kKl:
      return std::ranges::all_of(count_sets, has_zero_uplifts) && std::ranges::none_of(count_sets, has_clamped_control);
    case Criterion::kPayoff:
      return compute_payoff_term(left_counts) == SmallFraction(0) &&
             compute_payoff_term(right_counts) == SmallFraction(0);
  }
  return false;
}

bool TieDetector::proves_equal_gains(const Split& first, const Split& second) {
  if (have_same_children(first, second)) return true;
  return settings_.tree->criterion == Criterion::kPayoff &&
         compute_payoff_term(first.left_counts) == compute_payoff_term(second.left_counts) &&
         compute_payoff_term(first.right_counts) == compute_payoff_term(second.right_counts);
}

}  // namespace exactsplit
