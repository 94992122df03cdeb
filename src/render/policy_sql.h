#pragma once

#include <span>
#include <string>

#include "model/policy.h"
#include "render/sql_dialect.h"
#include "render/sql_drift_check.h"
#include "render/sql_input.h"

namespace exactsplit {

struct SqlChecks {
  bool checks_spellings = true;  // Fail for a row that misses a category only by its spelling.
  bool checks_matches = true;    // Fail if no row has a category that many training rows had.
  // Fail for severe drift from these, if there are any. See list_training_distributions (jobs/apply/drift_check.h).
  std::span<const DecisionDistribution> training_distributions;
};

// Returns one SELECT statement in `dialect`, without a semicolon. For each row of `input` that passes the
// policy's filter, it yields the columns of output_columns.h and then the row's own. Throws kRefused for what the
// dialect cannot express, and for names that it may not distinguish. Thread-safe.
std::string render_policy_sql(const Policy& policy, const SqlInput& input, SqlChecks checks, const SqlDialect& dialect);

}  // namespace exactsplit
