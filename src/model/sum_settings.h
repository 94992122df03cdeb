#pragma once

#include <nlohmann/json_fwd.hpp>

#include "model/json_field.h"
#include "model/settings.h"

// The keys of docs/amounts.md. They have one form in a job file and in a policy's settings, either of which is `root`.
// Parsers throw kRefused with the JSON path.
namespace exactsplit {

// Returns the cost of each treatment, or 0. The error for an unknown treatment names `path`.
std::vector<Rational> parse_costs(const std::optional<JsonField>& field, const Settings& settings,
                                  const std::string& path);

// Sets settings.label from `label` or `outcome`. Needs settings.format.
void read_label_or_outcome(const JsonField& root, Settings& settings);

// Reads the weight and propensity columns, and for an outcome sets settings.payoffs. Needs the label and treatment.
void read_sum_settings(const JsonField& root, Settings& settings);

// Refuses the settings that have no meaning with sums. Needs all settings.
void check_sum_settings(const JsonField& root, const Settings& settings);

// Replaces and adds the keys of settings.sums in a policy's `settings` object.
void write_sum_settings(const Settings& settings, nlohmann::json& document);

}  // namespace exactsplit
