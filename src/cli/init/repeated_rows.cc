#include "cli/init/repeated_rows.h"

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

bool has_repeated_values(const RepetitionStatistics& repetition) {
  return repetition.repeated_value_count >= kMinRepeatedValueCount &&
         repetition.row_count >= kMinRowsPerValue * repetition.value_count;
}

bool has_shared_treatments(const RepetitionStatistics& repetition, double stratum_agreement) {
  if (repetition.repeated_value_count * repetition.expected_agreement < kMinValuesPerTreatment) return false;
  const double observed = repetition.treatment_agreement;
  // The rows of one value may all be in one stratum, whose allocation makes them agree more often.
  const double expected = std::max(repetition.expected_agreement, stratum_agreement);
  if (observed - expected <= kMinExcessAgreement * (1 - expected)) return false;
  // The exponent of the Chernoff-Hoeffding bound.
  const double divergence = observed * std::log(observed / expected) +
                            (observed < 1 ? (1 - observed) * std::log((1 - observed) / (1 - expected)) : 0);
  return repetition.repeated_value_count * divergence >= kMinEvidence;
}

bool is_unit_identifier(const ColumnStatistics& column) {
  return column.repetition.value_count >= kMinUnitCount && column.is_named_unit_identifier();
}

}  // namespace

void check_independent_rows(std::span<const ColumnStatistics> columns, double stratum_agreement) {
  // The attributes of a repeated customer repeat too, so the message names the most probable identifier.
  const auto compute_rank = [=](const ColumnStatistics& column) {
    const bool is_identifier = is_unit_identifier(column);
    const bool is_dependent =
        has_repeated_values(column.repetition) &&
        (is_identifier || (!column.has_dates() && has_shared_treatments(column.repetition, stratum_agreement)));
    return std::tuple(is_dependent, is_identifier, column.fraction_count == 0, column.distinct_count);
  };
  const auto column = std::ranges::max_element(columns, {}, compute_rank);
  if (column == columns.end() || !std::get<0>(compute_rank(*column))) return;
  const RepetitionStatistics& repetition = column->repetition;
  throw_refused(
      "cannot draft a job: column {} has about {:.1f} rows for each value{}, but every test and interval assumes "
      "independent rows, so the tree would fit noise\n"
      "if a value identifies a customer or another unit, keep one row for each: select one period with a filter such "
      "as --filter 'month == 1', or aggregate the rows, with the features from before the treatment and one label\n"
      "{}if the rows are independent nevertheless, pass --independent-rows",
      quote_text(column->name), static_cast<double>(repetition.row_count) / repetition.value_count,
      has_shared_treatments(repetition, stratum_agreement) ? ", which share their treatment" : "",
      is_unit_identifier(*column) ? "" : "if the column decided the treatment, the rows are not randomized\n");
}

}  // namespace exactsplit
