#pragma once

#include <nlohmann/json_fwd.hpp>

#include "jobs/evaluate/policy_counter.h"

namespace exactsplit {

// These two return the members of a leaf and of a rule that need no estimate. `violations` lack min_selected_rows.
nlohmann::json describe_leaf_rows(const Settings& settings, const PolicyNode& node, CountSpan counts);
nlohmann::json describe_rule_rows(const CutoffSettings& cutoff, const PolicyCutoff& rule, CountSpan scope_counts,
                                  CountSpan counts, std::vector<std::string> violations);

// Returns the members of an evaluation (docs/analysis.md) that follow from the sum of the `counters` of all shards.
nlohmann::json build_evaluation(const Policy& policy, const PolicyCounter& counter, const Counters& counters,
                                bool has_curves);

}  // namespace exactsplit
