#pragma once

#include <span>

#include "jobs/inspect/column_statistics.h"

namespace exactsplit {

// Returns whether `column` repeats the identifier of a person or an account, or the treatment was assigned to its
// values instead of to rows. See journal/repeated-rows.md. `stratum_agreement` is the treatment_agreement of the strata
// column, or 0.
bool shows_dependent_rows(const ColumnStatistics& column, double stratum_agreement);

// Throws kRefused if one of `columns` shows_dependent_rows.
void check_independent_rows(std::span<const ColumnStatistics> columns, double stratum_agreement);

// The probability that two rows of one stratum have the same treatment, over the strata. Both are 0 without strata.
struct StratumAgreement {
  double mean = 0;
  double maximum = 0;
};

// `totals` are the row counts by stratum and class.
StratumAgreement compute_stratum_agreement(std::span<const uint64_t> totals, size_t class_count);

// Returns whether the rows of a repeated value nearly always have the same treatment, beyond chance.
bool has_shared_treatments(const RepetitionStatistics& repetition, double stratum_agreement);

// Returns whether the rows of a repeated value share their treatment more often than randomized rows can, and also have
// correlated labels, so that the interval of an uplift is too narrow. `mean_propensity` is 0 without propensities.
bool has_correlated_units(const RepetitionStatistics& repetition, StratumAgreement stratum_agreement,
                          double mean_propensity);

// Returns whether the labels of a column with correlated units need a far greater factor than `design_effect`, that of
// the declared subjects.
bool exceeds_design_effect(const RepetitionStatistics& repetition, double design_effect);

// Returns a text such as `column "customer_id" has about 6.0 rows for each value`.
std::string describe_repetition(std::string_view column_name, double rows_per_value);

}  // namespace exactsplit
