#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "model/policy.h"

// A policy's rules as plain text. Each result is one line without control characters. It is not escaped for HTML.
// Thread-safe.
namespace exactsplit {

// Returns `name` unchanged if it consists of ASCII letters, digits, '_', '.' and '-'. Otherwise returns it in double
// quotes, with an escape sequence for each character that is not printable.
std::string format_name(std::string_view name);

// Returns the condition that sends a row to one child: `income <= 52000 or missing`, `channel != "web"`.
std::string describe_branch(const PolicySplit& split, bool is_left);

// Returns the condition of each branch from the root to `node_id`, which must be a node of `policy`.
std::vector<std::string> describe_path(const Policy& policy, uint32_t node_id);

// Returns the rows that `cutoff` selects: `score > 0.25`, `score is not missing`, `no rows (infeasible)`.
std::string describe_selection(const CutoffSettings& settings, const PolicyCutoff& cutoff);

// Returns the conjunction of `filter`: `holdout == 0 and region != "north"`.
std::string describe_filter(const std::vector<FilterCondition>& filter);

}  // namespace exactsplit
