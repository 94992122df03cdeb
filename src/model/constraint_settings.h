#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "model/json_field.h"
#include "model/settings.h"

// The key `constraints` of docs/budgets.md. It has one form in a job file and in a policy's settings.
namespace exactsplit {

// Sets settings.constraints if `root` has that key. Needs all settings but the filter and missing_values. Throws
// kRefused with the JSON path.
void read_constraints(const JsonField& root, Settings& settings);

// Adds the key to a policy's `settings` object, if settings.constraints is present.
void write_constraints(const Settings& settings, nlohmann::json& document);

// Returns the key of a limit's maximum, such as "max_share".
std::string_view get_maximum_key(LimitKind kind);

// Returns the score or the rate column of settings.constraints, or nullopt if the job has none.
inline std::optional<std::string> get_constraint_score(const Settings& settings) {
  return settings.constraints ? settings.constraints->score : std::nullopt;
}
inline std::optional<std::string> get_rate_column(const Settings& settings) {
  return settings.constraints ? settings.constraints->rate_column : std::nullopt;
}

}  // namespace exactsplit
