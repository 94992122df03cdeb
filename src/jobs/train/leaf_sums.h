#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "jobs/policy/sum_counters.h"
#include "model/sums.h"
#include "shard/bin_source.h"
#include "step/counter_step.h"

// The sums of a few nodes, as the counters of a CounterStep. All functions require a job with sums.
namespace exactsplit {

// Appends the sums of the rows of `shard` for each of `node_count` nodes. get_node takes a row's index in counting
// order. Thread-safe.
void append_node_sums(const BinSource& source, RowRange shard, size_t node_count,
                      const std::function<uint32_t(size_t row)>& get_node, Counters& counters);

// Returns the step whose counters are the sums of each stratum. Throws kRefused if `row_count` exceeds the limit.
std::unique_ptr<Step> create_root_sum_step(const BinSource& source, uint64_t row_count, double progress);

}  // namespace exactsplit
