#pragma once

#include <span>

#include "cli/init/column_statistics.h"

namespace exactsplit {

// Throws kRefused if one of `columns` shows that the rows are not independent: it repeats the identifier of a person or
// an account, or the treatment was assigned to its values instead of to rows. See journal/repeated-rows.md.
// `stratum_agreement` is the treatment_agreement of the strata column, or 0.
void check_independent_rows(std::span<const ColumnStatistics> columns, double stratum_agreement);

}  // namespace exactsplit
