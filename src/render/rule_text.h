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
// quotes, which are curly if it contains a straight one, with an escape sequence for each unprintable character.
std::string format_name(std::string_view name);

inline std::string format_treatment(const Settings& settings, size_t treatment) {
  return format_name(settings.treatment.values[treatment]);
}

// Returns the condition that sends a row to one child: `income <= 52000 or missing`, `channel != "web"`.
std::string describe_branch(const PolicySplit& split, bool is_left);

// Returns `5`, or with a stratum `HIGH/5`.
std::string format_node_id(uint32_t id, const std::optional<std::string>& stratum);
inline std::string format_node_id(const PolicyNode& node) { return format_node_id(node.id, node.stratum); }

// Returns ` [fixed]` for a node of tree.fixed_splits, or else the empty string.
inline std::string_view format_fixed_mark(const Settings& settings, const PolicyNode& node) {
  return settings.find_fixed_node(node.id, node.stratum) != nullptr ? " [fixed]" : "";
}

// Returns the rows of a root: `risk == "HIGH"`, `risk is missing`, or without a stratum `all rows`.
std::string describe_stratum(const Settings& settings, const std::optional<std::string>& stratum);

// Returns null for a root.
const PolicyNode* find_parent(const Policy& policy, const PolicyNode& node);

// Returns the conjunction of the stratum and the conditions from the root to `node`, without those that a later one
// implies, or `all rows`. `last_condition`, which has no disjunction, ends it.
std::string describe_rule(const Policy& policy, const PolicyNode& node, const std::string& last_condition = "");

// Returns the rows that `cutoff` selects: `score > 0.25`, `score is not missing`, `no rows (infeasible)`.
std::string describe_selection(const CutoffSettings& settings, const PolicyCutoff& cutoff);

// Returns why `cutoff` does not select a row with a score: `score <= 0.25`, `the cutoff selects no rows (empty)`.
std::string describe_rejection(CutoffSettings settings, const PolicyCutoff& cutoff);

// Returns the conjunction of `filter`: `holdout == 0 and region != "north"`.
std::string describe_filter(const std::vector<FilterCondition>& filter);

}  // namespace exactsplit
