#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "jobs/evaluate/evaluation.h"
#include "jobs/evaluate/routed_chunks.h"
#include "jobs/evaluate/row_moments.h"
#include "jobs/policy/decision_counts.h"

// The evaluation of a policy on rows with amounts, weights or propensities. `settings` are the policy's, with the roles
// of the evaluated rows. `groups` are the moments of each of policy.nodes, and then of each selection of
// policy.cutoffs. Thread-safe.
namespace exactsplit {

uint64_t count_policy_moment_counters(const Policy& policy);
// These return the counters of the groups, for one chunk and for a shard. They follow the validation step.
Counters count_chunk_moments(const Policy& policy, const PolicyRouter& router, const Dataset& dataset,
                             const RoutedChunk& routed, const ChunkMoments& chunk);
Counters count_policy_moments(const JobContext& context, const Policy& policy, const PolicyRouter& router,
                              RowRange shard);

// Throws kRefused if `settings` have propensities, and a group has rows, but none that got its treatment.
void check_support(const Settings& settings, std::span<const AssignedRows> groups);
// The same for the leaves, unless the policy's constraints replace their treatments.
void check_leaf_support(const Policy& policy, const Settings& settings, const DecisionCounts& counts);

// Returns the row counts, as those of the negative label, and the sums with w.
Totals convert_to_totals(const GroupMoments& group);

// Like describe_count_values. `total` has all evaluated rows, which may be more than those of `groups`.
nlohmann::json describe_moment_values(const Policy& policy, const Settings& settings,
                                      std::span<const AssignedRows> groups, const GroupMoments& total);

// Throws kRefused if the treatments' weights depend on the leaves of a stratum, or on the selection of a cutoff.
void check_decision_weights(const Policy& policy, const Settings& settings, const PolicyRouter& router,
                            const std::vector<GroupMoments>& groups);

// Like build_evaluation. Throws kInternal unless `groups` have the rows of `counts`.
nlohmann::json build_moment_evaluation(const Policy& policy, const Settings& settings, const PolicyRouter& router,
                                       const DecisionCounts& counts, const std::vector<GroupMoments>& groups,
                                       const VarianceFactors& factors);

}  // namespace exactsplit
