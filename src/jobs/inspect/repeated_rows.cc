#include "jobs/inspect/repeated_rows.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "common/canonical_json.h"
#include "common/error.h"
#include "scoring/class_counts.h"

namespace exactsplit {
namespace {

// Fewer repetitions, such as a placeholder or an occasional second application, barely change a variance.
constexpr uint64_t kMinRepeatedValueCount = 8;
constexpr double kMinRowsPerValue = 1.1;
// With fewer values, a column such as client_id holds categories.
constexpr uint64_t kMinUnitCount = 32;
// With fewer values for each treatment, a column describes the treatment, as its price does.
constexpr double kMinValuesPerTreatment = 8;
// A smaller excess over the expected agreement may also result from allocations that vary.
constexpr double kMinExcessAgreement = 0.75;
// A column of randomized rows reaches this evidence with a probability of at most about exp(-20).
constexpr double kMinEvidence = 20;
// If the control has fewer, the values are variants of the treatments, such as their creatives.
constexpr uint64_t kMinControlValueCount = 4;
constexpr double kMinLabelZScore = 3;
constexpr double kMinDesignEffect = 1.1;

bool has_repeated_values(const RepetitionStatistics& repetition) {
  return repetition.repeated_value_count >= kMinRepeatedValueCount &&
         repetition.row_count >= kMinRowsPerValue * repetition.value_count;
}

bool has_excess_agreement(const RepetitionStatistics& repetition, double stratum_agreement, double min_excess) {
  if (repetition.repeated_value_count * repetition.expected_agreement < kMinValuesPerTreatment) return false;
  const double observed = repetition.treatment_agreement;
  // The rows of one value may all be in one stratum, whose allocation makes them agree more often.
  const double expected = std::max(repetition.expected_agreement, stratum_agreement);
  if (observed - expected <= min_excess * (1 - expected)) return false;
  // The exponent of the Chernoff-Hoeffding bound.
  const double divergence = observed * std::log(observed / expected) +
                            (observed < 1 ? (1 - observed) * std::log((1 - observed) / (1 - expected)) : 0);
  return repetition.repeated_value_count * divergence >= kMinEvidence;
}

bool is_unit_identifier(const ColumnStatistics& column) {
  return column.repetition.value_count >= kMinUnitCount && column.is_named_unit_identifier();
}

}  // namespace

StratumAgreement compute_stratum_agreement(std::span<const uint64_t> totals, size_t class_count) {
  if (totals.size() == class_count) return {};
  StratumAgreement result;
  double stratum_count = 0;
  for (; !totals.empty(); totals = totals.subspan(class_count)) {
    const CountSpan counts = totals.first(class_count);
    if (count_rows(counts) == 0) continue;
    double agreement = 0;
    for (uint32_t treatment = 0; treatment < count_treatments(counts); ++treatment) {
      const double share = static_cast<double>(count_treatment_rows(counts, treatment)) / count_rows(counts);
      agreement += share * share;
    }
    result.mean += (agreement - result.mean) / ++stratum_count;
    result.maximum = std::max(result.maximum, agreement);
  }
  return result;
}

bool has_shared_treatments(const RepetitionStatistics& repetition, double stratum_agreement) {
  return has_excess_agreement(repetition, stratum_agreement, kMinExcessAgreement);
}

bool has_correlated_units(const RepetitionStatistics& repetition, StratumAgreement stratum_agreement,
                          double mean_propensity) {
  // Two independent rows with equal propensities agree with the probability of their mean logged propensity. If that is
  // near 1, an excess is never significant, so the rows must also differ at least half as often as expected.
  if (mean_propensity > 0 && !has_excess_agreement(repetition, mean_propensity, 0) &&
      2 * (1 - repetition.treatment_agreement) >= 1 - mean_propensity)
    return false;
  // The second test still has power if one stratum has a single treatment.
  return has_repeated_values(repetition) && repetition.control_value_count >= kMinControlValueCount &&
         repetition.label_z_score >= kMinLabelZScore && repetition.design_effect >= kMinDesignEffect &&
         (has_excess_agreement(repetition, stratum_agreement.maximum, 0) ||
          has_shared_treatments(repetition, stratum_agreement.mean));
}

bool exceeds_design_effect(const RepetitionStatistics& repetition, double design_effect) {
  constexpr double kMinRatio = 2;
  // The z score sums pairs of rows, so its standard deviation grows with the design effect, and not with its root.
  return repetition.design_effect >= kMinRatio * design_effect &&
         repetition.label_z_score >= kMinLabelZScore * design_effect;
}

std::string describe_repetition(std::string_view column_name, double rows_per_value) {
  return fmt::format("column {} has about {:.1f} rows for each value", quote_text(column_name), rows_per_value);
}

bool shows_dependent_rows(const ColumnStatistics& column, double stratum_agreement) {
  return has_repeated_values(column.repetition) &&
         (is_unit_identifier(column) ||
          (!column.has_dates() && has_shared_treatments(column.repetition, stratum_agreement)));
}

void check_independent_rows(std::span<const ColumnStatistics> columns, double stratum_agreement) {
  // The attributes of a repeated customer repeat too, so the most probable identifier is reported.
  const auto compute_rank = [&](const ColumnStatistics& column) {
    return std::tuple(shows_dependent_rows(column, stratum_agreement), is_unit_identifier(column),
                      column.fraction_count == 0, column.distinct_count);
  };
  const auto column = std::ranges::max_element(columns, {}, compute_rank);
  if (column == columns.end() || !std::get<0>(compute_rank(*column))) return;
  throw_refused(
      "cannot draft a job: {}{}, but every test and interval assumes "
      "independent rows, so the tree would fit noise\n"
      "if a value identifies a customer or another unit, pass --subject with that column, which needs --treatment and "
      "widens every variance; or keep one row for each, with a filter such as --filter 'month == 1'\n"
      "{}if the rows are independent nevertheless, pass --independent-rows",
      describe_repetition(column->name, column->repetition.get_rows_per_value()),
      has_shared_treatments(column->repetition, stratum_agreement) ? ", which share their treatment" : "",
      is_unit_identifier(*column) ? "" : "if the column decided the treatment, the rows are not randomized\n");
}

}  // namespace exactsplit
