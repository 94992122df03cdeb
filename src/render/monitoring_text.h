#pragma once

#include "render/text_table.h"

// The members "stability", "violations" and "groups" of a result as plain text. Thread-safe.
namespace exactsplit {

// Describes one element of "stability": `cutoff approve selects 100.00% of the rows, against 55.00% in training ...`.
std::string describe_stability(const nlohmann::json& entry);
// Returns text such as `cutoff mail violates max_selected_fraction in 31 leaves`.
std::string summarize_violations(const nlohmann::json& violations);

TextTable build_stability_table(const nlohmann::json& stability);
// Lists the rates in one element of "groups", except those of a decision that no row gets.
TextTable build_group_table(const nlohmann::json& grouping);

}  // namespace exactsplit
