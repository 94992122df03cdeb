#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "model/settings.h"

// What an evaluation assumes and has checked. `result` is the evaluation of a policy with treatments. Thread-safe.
namespace exactsplit {

// Returns sentences that state the assumption and name the checked columns.
std::string describe_randomization(const nlohmann::json& result, const Settings& settings);

// Returns a sentence if the calibration test omitted strata. `document` may also be the details of a training job.
std::optional<std::string> describe_omitted_calibration(const nlohmann::json& document);

// Returns sentences about what the confounding check and that test omitted, if anything.
std::optional<std::string> describe_omitted_checks(const nlohmann::json& result);

}  // namespace exactsplit
