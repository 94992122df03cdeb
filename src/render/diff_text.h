#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "model/settings.h"

namespace exactsplit {

// Returns the output of `diff` for the result of its job. Its only control characters are the line ends. Thread-safe.
std::string render_diff_text(const nlohmann::json& result);

// Returns the text that `--value` adds, under the same contract.
std::string render_value_difference_text(const nlohmann::json& result, const Settings& old_settings,
                                         const Settings& new_settings);

}  // namespace exactsplit
