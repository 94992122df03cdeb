#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/sums.h"
#include "step/counter_step.h"

// TreatmentSums as the counters of a CounterStep. Thread-safe.
namespace exactsplit {

// The counters of one TreatmentSums.
inline constexpr size_t kSumCounterCount = 25;

// Appends counters that may be summed over shards.
void append_sum_counters(SumSpan sums, Counters& counters);

// Returns each node's sums over the declared treatments, given the totals of the appended counters.
std::vector<SumVector> read_node_sums(std::span<const uint64_t> counters, uint32_t treatment_count);

}  // namespace exactsplit
