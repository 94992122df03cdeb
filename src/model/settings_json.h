#pragma once

#include <nlohmann/json_fwd.hpp>

#include "model/json_field.h"
#include "model/settings.h"

namespace exactsplit {

// Reads and validates the settings in a job document. Throws kRefused with the JSON path.
Settings parse_job_settings(const JsonField& job);

// Returns the `settings` object of a policy. It has the keys `filter` and `missing_values` only if they are not empty.
nlohmann::json convert_settings_to_json(const Settings& settings);

// The inverse of convert_settings_to_json. Throws kRefused with the JSON path.
Settings parse_policy_settings(const JsonField& field, uint32_t format);

// Returns an element of a policy's settings.filter.
nlohmann::json convert_condition_to_json(const FilterCondition& condition);
// Returns an element of a job's input.filter.
nlohmann::json convert_condition_to_job_json(const FilterCondition& condition);

}  // namespace exactsplit
