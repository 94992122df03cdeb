#pragma once

#include <atomic>
#include <span>
#include <string>
#include <vector>

#include "cache/cache.h"
#include "jobs/apply/key_column.h"
#include "jobs/policy/policy_router.h"
#include "step/job_context.h"

namespace exactsplit {

struct DecisionFile {
  Bytes bytes;
  // The rows of each leaf, by index in policy.nodes, and then the selected rows of each element of policy.cutoffs.
  // With constraints, the rows that get another treatment than the control follow, by index in policy.nodes.
  std::vector<uint64_t> row_counts;
  std::vector<uint64_t> category_match_counts;  // As in PolicyRouter::route_rows.
  Reservation reservation;  // Of a large file's memory. Destroy it on the thread that has encoded the file.
};

struct DecisionColumns {
  std::vector<KeyColumn> keys;
  bool has_reasons = false;
  mutable std::atomic<uint64_t> max_key_text_bytes = 0;  // In one file so far. The next file reserves this much.
};

// Returns the names of the output columns that follow the keys.
std::vector<std::string> list_decision_columns(const Settings& settings, bool has_reasons);

// Returns the most memory, in bytes, that encode_decision_file can get for one file's columns.
uint64_t compute_max_decision_file_memory(const ClusterShape& cluster);

// Returns a Parquet file with the keys and decisions of those `rows` that pass input.filter, in input order. Its bytes
// depend only on the arguments. `router` is that of `policy`. Throws as Dataset's reads do, and kRefused if the file
// does not fit in memory. Thread-safe.
DecisionFile encode_decision_file(const JobContext& context, const Policy& policy, const PolicyRouter& router,
                                  const DecisionColumns& columns, RowRange rows);

}  // namespace exactsplit
