#pragma once

#include <cstdint>
#include <vector>

#include "model/policy.h"
#include "scoring/stratum.h"
#include "shard/tree.h"

namespace exactsplit {

std::vector<uint32_t> list_nodes_in_policy_order(const Tree& tree);

// Returns the nodes with their treatments, thresholds and gains, which take exact arithmetic.
std::vector<PolicyNode> build_policy_nodes(const Settings& settings, StratumSpan strata, const Tree& tree,
                                           std::span<const LeafSplit> runner_ups);

}  // namespace exactsplit
