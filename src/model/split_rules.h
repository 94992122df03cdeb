#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "model/json_field.h"
#include "model/manifest.h"
#include "model/settings.h"

// The rules of a policy's splits and of tree.fixed_splits. The functions that take a field throw kRefused.
namespace exactsplit {

// Reads the keys feature, threshold or category, and missing. Needs settings.features.
SplitRule parse_split_rule(const JsonField& field, const Settings& settings);
nlohmann::json convert_rule_to_json(const SplitRule& rule);

// Sets settings.fixed_nodes from the object `tree`. Needs the other members of `settings`.
void read_fixed_nodes(const JsonField& tree, Settings& settings);
nlohmann::json convert_fixed_node_to_json(const FixedNode& node);

// Returns the last bin that `rule` sends left, or nothing if `column` has no such edge.
std::optional<uint32_t> find_rule_bin(const SplitRule& rule, const ManifestColumn& column);
// Returns the error text for the second case.
std::string describe_unknown_edge(const SplitRule& rule, const ManifestColumn& column);

// Returns a text such as `the neighboring edges of "fico" are 675 and 690`.
std::string describe_neighboring_edges(const SplitRule& rule, const ManifestColumn& column);

}  // namespace exactsplit
