#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "jobs/policy/decision_monitoring.h"
#include "render/sql_drift_check.h"

// The checks by which `apply` refuses rows that differ grossly from the training rows, as after a change of a column's
// unit or coding. Each allows for the sampling noise of small batches. See journal/drift-refusal.md. Thread-safe.
namespace exactsplit {

// Throws kRefused if no row has a category of the policy, and a split on it therefore sends far fewer rows left than in
// training. `match_counts` has the number of rows that have each split's category, by index in policy.nodes.
void check_category_matches(const Policy& policy, const DecisionCounts& counts, std::span<const uint64_t> match_counts);

// Returns the distributions of the training rows: that of the leaves, of each cutoff's selection, and of the selection
// of policy.allocation in the leaves that have a threshold, if there are any. `router` is that of `policy`.
std::vector<DecisionDistribution> list_training_distributions(const Policy& policy, const PolicyRouter& router);

// Throws kRefused if one of those distributions has severe drift. A change in the sizes of the strata is no drift,
// unless it changes the selection rate of a cutoff that was searched over all rows.
void check_severe_drift(const Policy& policy, const PolicyRouter& router, const DecisionCounts& counts,
                        const AllocationCounts& allocation_counts);

}  // namespace exactsplit
