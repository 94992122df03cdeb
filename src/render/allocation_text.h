#pragma once

#include <cstddef>
#include <string>

#include "model/policy.h"
#include "render/evaluation_text.h"

// The allocation of a policy with constraints, as plain text. Thread-safe.
namespace exactsplit {

// Returns the rows of a leaf that its threshold selects, `score > 0.25`, or rejects: `score <= 0.25`.
std::string describe_threshold(const Settings& settings, double threshold, bool is_selected);

// Returns the decision of the leaf policy.nodes[node_index]: `-> a if score > 0.25 (310 of 900 rows, value 52), else
// control`.
std::string describe_leaf_allocation(const Policy& policy, size_t node_index);

// Returns the section with the value, the bound and the limits.
std::string render_limits(const Policy& policy);

// Return each limit's usage, and each leaf's decision, on the evaluated rows.
TextTable build_limit_table(const EvaluationView& evaluation);
TextTable build_allocation_table(const EvaluationView& evaluation);

}  // namespace exactsplit
