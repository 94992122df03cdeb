#pragma once

#include <span>

#include "jobs/evaluate/row_moments.h"
#include "jobs/policy/decision_counts.h"

namespace exactsplit {

// Returns the "training_overlap" that the evaluated rows show (docs/analysis.md#training-rows). `settings` have their
// filter and roles, and `counts` are theirs. With sums, `moments` begin with those of each of policy.nodes.
// Thread-safe.
const char* classify_training_overlap(const Policy& policy, const Settings& settings, const DecisionCounts& counts,
                                      std::span<const GroupMoments> moments);

}  // namespace exactsplit
