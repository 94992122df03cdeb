#pragma once

#include <span>
#include <string>
#include <vector>

#include "jobs/apply/key_column.h"
#include "jobs/policy_router.h"
#include "step/job_context.h"

namespace exactsplit {

struct DecisionFile {
  Bytes bytes;
  // The rows of each leaf, by index in policy.nodes, and then the selected rows of each element of policy.cutoffs.
  std::vector<uint64_t> row_counts;
  std::vector<uint64_t> category_match_counts;  // As in PolicyRouter::route_rows.
};

struct DecisionColumns {
  std::vector<KeyColumn> keys;
  bool has_reasons = false;
};

// Returns the names of the output columns that follow the keys.
std::vector<std::string> list_decision_columns(const Settings& settings, bool has_reasons);

// Returns a Parquet file with the keys and decisions of those `rows` that pass input.filter, in input order. Its bytes
// depend only on the arguments. `router` is that of `policy`. Throws as Dataset's reads do. Thread-safe.
DecisionFile encode_decision_file(const JobContext& context, const Policy& policy, const PolicyRouter& router,
                                  const DecisionColumns& columns, RowRange rows);

}  // namespace exactsplit
