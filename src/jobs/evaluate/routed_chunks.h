#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "jobs/policy/policy_router.h"
#include "step/counter_step.h"
#include "step/job_context.h"

namespace exactsplit {

// Consecutive rows, with the class and the leaf of each.
struct RoutedChunk {
  RowRange rows;
  std::span<const uint8_t> classes;
  std::span<const uint32_t> leaves;  // The result of PolicyRouter::route_rows.
};

// Like sum_chunk_counters, after the validation step. `count_chunk` reads the policy's scores
// and `other_columns`. The cache keeps the leaves for the later steps, so a job must always pass the same `router`.
// Thread-safe.
Counters sum_routed_counters(const JobContext& context, const PolicyRouter& router, RowRange shard,
                             size_t counter_count,
                             const std::function<void(const RoutedChunk&, Counters&)>& count_chunk,
                             std::vector<std::string> other_columns);

}  // namespace exactsplit
