#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace exactsplit {

// Returns the output of `diff` for the result of its job. Its only control characters are the line ends. Thread-safe.
std::string render_diff_text(const nlohmann::json& result);

}  // namespace exactsplit
