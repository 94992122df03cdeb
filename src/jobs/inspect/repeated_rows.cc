#include "jobs/inspect/repeated_rows.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "common/canonical_json.h"
#include "common/error.h"

namespace exactsplit {
namespace {

// Fewer repetitions, such as a placeholder or an occasional second application, barely change a variance.
constexpr uint64_t kMinRepeatedValueCount = 8;
constexpr double kMinRowsPerValue = 1.1;
// With fewer values, a column such as client_id holds categories.
constexpr uint64_t kMinUnitCount = 32;
// With fewer values for each treatment, a column describes the treatment, as its price does.
constexpr double kMinValuesPerTreatment = 8;
// A smaller excess over the expected agreement suggests allocations that vary, which the confounding check covers.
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

bool has_shared_treatments(const RepetitionStatistics& repetition, double stratum_agreement,
                           double min_excess = kMinExcessAgreement) {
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

// The attributes of a repeated customer repeat too, so this returns the most probable identifier.
const ColumnStatistics* find_dependent_column(std::span<const ColumnStatistics> columns, const auto& is_dependent) {
  const auto compute_rank = [&](const ColumnStatistics& column) {
    return std::tuple(has_repeated_values(column.repetition) && is_dependent(column), is_unit_identifier(column),
                      column.fraction_count == 0, column.distinct_count);
  };
  const auto column = std::ranges::max_element(columns, {}, compute_rank);
  return column != columns.end() && std::get<0>(compute_rank(*column)) ? &*column : nullptr;
}

}  // namespace

std::string describe_repetition(const ColumnStatistics& column) {
  return fmt::format("column {} has about {:.1f} rows for each value", quote_text(column.name),
                     static_cast<double>(column.repetition.row_count) / column.repetition.value_count);
}

const ColumnStatistics* find_correlated_units(std::span<const ColumnStatistics> columns, double stratum_agreement) {
  return find_dependent_column(columns, [=](const ColumnStatistics& column) {
    const RepetitionStatistics& repetition = column.repetition;
    return repetition.control_value_count >= kMinControlValueCount && repetition.label_z_score >= kMinLabelZScore &&
           repetition.design_effect >= kMinDesignEffect &&
           has_shared_treatments(repetition, stratum_agreement, is_unit_identifier(column) ? 0 : kMinExcessAgreement);
  });
}

void check_independent_rows(std::span<const ColumnStatistics> columns, double stratum_agreement) {
  const ColumnStatistics* column = find_dependent_column(columns, [=](const ColumnStatistics& candidate) {
    return is_unit_identifier(candidate) ||
           (!candidate.has_dates() && has_shared_treatments(candidate.repetition, stratum_agreement));
  });
  if (column == nullptr) return;
  throw_refused(
      "cannot draft a job: {}{}, but every test and interval assumes "
      "independent rows, so the tree would fit noise\n"
      "if a value identifies a customer or another unit, keep one row for each: select one period with a filter such "
      "as --filter 'month == 1', or aggregate the rows, with the features from before the treatment and one label\n"
      "{}if the rows are independent nevertheless, pass --independent-rows",
      describe_repetition(*column),
      has_shared_treatments(column->repetition, stratum_agreement) ? ", which share their treatment" : "",
      is_unit_identifier(*column) ? "" : "if the column decided the treatment, the rows are not randomized\n");
}

}  // namespace exactsplit
