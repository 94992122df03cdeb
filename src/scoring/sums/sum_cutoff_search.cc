#include "scoring/sums/sum_cutoff_search.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <vector>

#include "common/computation_scope.h"
#include "scoring/class_counts.h"
#include "scoring/evidence.h"
#include "scoring/sum_estimates.h"
#include "scoring/sums/sum_bounds.h"

namespace exactsplit {
namespace {

constexpr double kUndefinedBound = -std::numeric_limits<double>::infinity();

// Returns the treatments that have enough rows for an uplift in `selection`.
std::vector<uint32_t> list_uplift_treatments(const Settings& settings, const CutoffSettings& cutoff,
                                             TotalsView selection) {
  const auto has_rows = [&](uint32_t treatment) {
    return count_treatment_rows(selection.counts, treatment) >= settings.min_treatment_rows;
  };
  std::vector<uint32_t> treatments;
  for (uint32_t treatment = 1; treatment < settings.get_treatment_count() && has_rows(0); ++treatment) {
    if (treatment == cutoff.treatment.value_or(treatment) && has_rows(treatment)) treatments.push_back(treatment);
  }
  return treatments;
}

// Bounds the objective of selections in float64. A bound is kUndefinedBound if the objective is, or may be, undefined.
class ObjectiveBounds {
 public:
  ObjectiveBounds(const Settings& settings, const CutoffSettings& cutoff)
      : settings_(settings),
        cutoff_(cutoff),
        bounds_(settings, /*baseline=*/0),
        z_score_(
            std::sqrt(Rational(cutoff.min_z_score * cutoff.min_z_score * settings.treatment.design_effect).get_d())),
        boxes_(settings.get_treatment_count()),
        variances_(boxes_.size()) {}

  RealBounds bound_objective(TotalsView selection) {
    if (cutoff_.objective != Objective::kUplift) {
      const double value = compute_sum_objective(settings_, cutoff_, selection)->value.get_d();
      return scale_bounds({value, value}, 1);
    }
    for (uint32_t treatment = 0; treatment < boxes_.size(); ++treatment)
      boxes_[treatment] =
          create_point_box(count_treatment_rows(selection.counts, treatment), selection.sums[treatment]);
    bounds_.bound_variances(boxes_, variances_);
    RealBounds best{kUndefinedBound, kUndefinedBound};
    for (const uint32_t treatment : list_uplift_treatments(settings_, cutoff_, selection)) {
      const RealBounds uplift = bounds_.bound_uplift(boxes_, treatment);
      const RealBounds margin = scale_bounds({std::sqrt(variances_[treatment].lower + variances_[0].lower),
                                              std::sqrt(variances_[treatment].upper + variances_[0].upper)},
                                             z_score_);
      if (z_score_ == 0 || uplift.lower > margin.upper) best.lower = std::max(best.lower, uplift.lower);
      if (z_score_ == 0 || uplift.upper > margin.lower) best.upper = std::max(best.upper, uplift.upper);
    }
    return best.upper == kUndefinedBound ? best
                                         : scale_bounds(best, compute_population_size(settings_, selection).get_d());
  }

 private:
  static RealBounds scale_bounds(RealBounds bounds, double factor) {
    return {factor * (bounds.lower - kSumMargin * std::abs(bounds.lower)),
            factor * (bounds.upper + kSumMargin * std::abs(bounds.upper))};
  }

  const Settings& settings_;
  const CutoffSettings& cutoff_;
  SumBounds bounds_;
  double z_score_;  // Times the square root of the design effect.
  std::vector<TreatmentBox> boxes_;
  std::vector<RealBounds> variances_;
};

// Calls visit(the number of selected bins, the selection) for each distinct selection, by ascending row count.
void visit_selections(const SumHistogram& histogram, Selection select, const auto& visit) {
  const uint32_t value_bin_count = histogram.get_bin_count() - 1;
  Totals selection = histogram.create_empty_totals();
  for (uint32_t bin_count = 1; bin_count <= value_bin_count; ++bin_count) {
    const uint32_t bin = select == Selection::kAbove ? value_bin_count - bin_count : bin_count - 1;
    if (histogram.add_bins(bin, bin + 1, selection) > 0) visit(bin_count, selection);
  }
}

bool accepts_fraction(const CutoffSettings& cutoff, const Rational& fraction) {
  return fraction >= cutoff.min_selected_fraction && fraction <= cutoff.max_selected_fraction;
}

}  // namespace

Range find_fraction_range(const CutoffSettings& cutoff, CountSpan scope_counts, const SumHistogram& histogram) {
  const Totals scope = histogram.sum_bins(0, histogram.get_bin_count());
  check_sum_conservation(scope, {scope_counts, scope.sums});
  const Rational scope_weight = convert_to_integer(sum_weights(scope.sums));
  Range row_counts;
  visit_selections(histogram, cutoff.select, [&](uint32_t /*bin_count*/, const Totals& selection) {
    if (!accepts_fraction(cutoff, convert_to_integer(sum_weights(selection.sums)) / scope_weight)) return;
    const uint64_t row_count = count_rows(selection.counts);
    row_counts = {row_counts.empty() ? row_count : row_counts.begin, row_count + 1};
  });
  return row_counts;
}

bool accepts_sum_selection(const Settings& settings, const CutoffSettings& cutoff, TotalsView scope,
                           TotalsView selection) {
  const uint64_t row_count = count_rows(selection.counts);
  if (row_count == 0) return cutoff.min_selected_fraction == 0;
  if (row_count < cutoff.min_selected_rows) return false;
  if (!cutoff.bounds_fraction() || settings.needs_sampling_weights(cutoff)) return true;
  return accepts_fraction(cutoff,
                          compute_population_size(settings, selection) / compute_population_size(settings, scope));
}

std::optional<ObjectiveValue> compute_sum_objective(const Settings& settings, const CutoffSettings& cutoff,
                                                    TotalsView selection) {
  const Rational size = compute_population_size(settings, selection);
  if (size == 0 || cutoff.objective == Objective::kVolume) return ObjectiveValue{size};
  if (cutoff.objective == Objective::kProfit) return ObjectiveValue{size * compute_mean_value(settings, selection, 0)};
  const EvidenceRule evidence(settings, cutoff.min_z_score * cutoff.min_z_score);
  std::optional<ObjectiveValue> best;
  for (const uint32_t treatment : list_uplift_treatments(settings, cutoff, selection)) {
    const Rational value =
        size * (compute_mean_value(settings, selection, treatment) - compute_mean_value(settings, selection, 0));
    if (best && value <= best->value) continue;
    if (cutoff.min_z_score == 0 || evidence.beats_treatment(selection, treatment, 0)) best = {value, treatment};
  }
  return best;
}

CutoffResult search_sum_cutoff(const Settings& settings, const CutoffSettings& cutoff, TotalsView scope,
                               const SumHistogram& histogram, Range row_counts) {
  check_sum_conservation(histogram.sum_bins(0, histogram.get_bin_count()), scope);
  const uint32_t value_bin_count = histogram.get_bin_count() - 1;
  const bool is_above = cutoff.select == Selection::kAbove;

  Totals empty = histogram.create_empty_totals();
  const bool accepts_empty = accepts_sum_selection(settings, cutoff, scope, empty);
  ObjectiveBounds bounds(settings, cutoff);
  std::vector<double> upper_bounds(value_bin_count + 1, kUndefinedBound);
  double threshold = accepts_empty ? 0 : std::numeric_limits<double>::lowest();
  visit_selections(histogram, cutoff.select, [&](uint32_t bin_count, const Totals& selection) {
    check_computation();
    if (const uint64_t row_count = count_rows(selection.counts);
        row_count < row_counts.begin || row_count >= row_counts.end)
      return;
    if (!accepts_sum_selection(settings, cutoff, scope, selection)) return;
    const RealBounds objective = bounds.bound_objective(selection);
    // The threshold comes from a selection with fewer rows, which wins a tie.
    if (objective.upper > threshold) upper_bounds[bin_count] = objective.upper;
    threshold = std::max(threshold, objective.lower);
  });

  CutoffResult result{.status = accepts_empty ? CutoffStatus::kEmpty : CutoffStatus::kInfeasible,
                      .counts = std::move(empty.counts),
                      .sums = std::move(empty.sums)};
  std::optional<Rational> best_value = accepts_empty ? std::optional<Rational>(0) : std::nullopt;
  visit_selections(histogram, cutoff.select, [&](uint32_t bin_count, const Totals& selection) {
    if (upper_bounds[bin_count] < threshold) return;
    check_computation();
    const std::optional<ObjectiveValue> objective = compute_sum_objective(settings, cutoff, selection);
    if (!objective || (best_value && objective->value <= *best_value)) return;
    best_value = objective->value;
    result = {CutoffStatus::kSelected,           std::nullopt,  objective->treatment, selection.counts,
              round_to_double(objective->value), selection.sums};
    if (bin_count < value_bin_count) result.edge_index = (is_above ? value_bin_count - bin_count : bin_count) - 1;
  });
  return result;
}

}  // namespace exactsplit
