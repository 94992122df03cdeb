#pragma once

#include <span>

#include "jobs/inspect/column_statistics.h"

namespace exactsplit {

// Throws kRefused if one of `columns` shows that the rows are not independent: it repeats the identifier of a person or
// an account, or the treatment was assigned to its values instead of to rows. See journal/repeated-rows.md.
// `stratum_agreement` is the treatment_agreement of the strata column, or 0.
void check_independent_rows(std::span<const ColumnStatistics> columns, double stratum_agreement);

// Returns a column whose repeated values share their treatment and also have correlated labels, so that the interval of
// an uplift is too narrow. Returns null if there is none.
const ColumnStatistics* find_correlated_units(std::span<const ColumnStatistics> columns, double stratum_agreement);

// Returns a text such as `column "customer_id" has about 6.0 rows for each value`.
std::string describe_repetition(const ColumnStatistics& column);

}  // namespace exactsplit
