#pragma once

#include <nlohmann/json_fwd.hpp>

#include "jobs/evaluate/policy_counter.h"

namespace exactsplit {

// Returns the members "row_count", "counts", "value", "leaves" and "cutoffs" of an evaluation (docs/analysis.md) from
// the sum of the `counters` of all shards. Throws kInternal unless the leaves' counts sum to `total_counts`.
nlohmann::json build_evaluation(const Policy& policy, const PolicyCounter& counter, const Counters& counters,
                                const ClassCounts& total_counts, bool has_curves);

}  // namespace exactsplit
