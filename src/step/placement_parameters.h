#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>

namespace exactsplit {

// Returns the job's parameter `row_group_width`, or its earlier name `team_size`, or else 0. It serves tests and
// comparisons. Throws kRefused if it is invalid.
uint32_t parse_row_group_width(const nlohmann::json& parameters);

}  // namespace exactsplit
