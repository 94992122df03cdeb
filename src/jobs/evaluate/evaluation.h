#pragma once

#include <nlohmann/json_fwd.hpp>

#include "jobs/evaluate/policy_counter.h"

namespace exactsplit {

// Returns the members of an evaluation (docs/analysis.md) that follow from the sum of the `counters` of all shards.
nlohmann::json build_evaluation(const Policy& policy, const PolicyCounter& counter, const Counters& counters,
                                bool has_curves);

}  // namespace exactsplit
