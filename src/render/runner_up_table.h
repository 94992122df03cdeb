#pragma once

#include <string_view>

#include "model/policy.h"
#include "render/text_table.h"

namespace exactsplit {

inline constexpr std::string_view kRunnerUpText =
    "Each node's split, and the best split of each of the next features. The gap compares a gain with that of the "
    "node's split. A small gap means that other rows may well choose the runner-up.";

// Returns each node's split and runner-ups, or an empty table if no node has a runner-up. Thread-safe.
TextTable create_runner_up_table(const Policy& policy);

}  // namespace exactsplit
