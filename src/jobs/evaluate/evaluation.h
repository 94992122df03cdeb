#pragma once

#include <nlohmann/json_fwd.hpp>

#include "jobs/evaluate/policy_counter.h"
#include "jobs/evaluate/row_moments.h"
#include "jobs/evaluate/variance_factors.h"

namespace exactsplit {

// Rows of one leaf to which a policy assigns one treatment.
struct AssignedRows {
  const PolicyNode* leaf = nullptr;
  uint32_t treatment = 0;
  ClassCounts counts;
  GroupMoments moments;        // Only with sums.
  double variance_factor = 1;  // The leaf's.
};

// Returns the member "value" of an evaluation of `groups`, which must have rows, by the payoffs of `settings`.
nlohmann::json describe_count_values(const Policy& policy, const Settings& settings,
                                     std::span<const AssignedRows> groups);

// These two return the members of a leaf and of a rule that need no estimate. `violations` lack min_selected_rows.
nlohmann::json describe_leaf_rows(const Settings& settings, const PolicyNode& node, CountSpan counts);
nlohmann::json describe_rule_rows(const CutoffSettings& cutoff, const PolicyCutoff& rule, CountSpan scope_counts,
                                  CountSpan counts, std::vector<std::string> violations);

// Returns the members of an evaluation (docs/analysis.md) that follow from the sum of the `counters` of all shards.
// `settings` are the policy's, with the design effect of the evaluated rows.
nlohmann::json build_evaluation(const Policy& policy, const Settings& settings, const PolicyCounter& counter,
                                const Counters& counters, const VarianceFactors& factors, bool has_curves);

}  // namespace exactsplit
