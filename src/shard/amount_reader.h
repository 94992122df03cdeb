#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/range_set.h"
#include "shard/class_summary.h"
#include "step/job_context.h"

namespace exactsplit {

// The integers of consecutive rows, in input order. A filtered or invalid row has y = 0.
struct ChunkAmounts {
  std::vector<int64_t> amounts;   // Empty unless the job has an outcome.
  std::vector<uint32_t> weights;  // Empty unless the job has weights.
  InvalidAmounts invalid;
};

// Reads and rounds the outcome, weight and propensity columns of `rows`. `classes` has an element for each, and marks
// the filtered ones. Throws as Dataset's reads do. Thread-safe.
ChunkAmounts read_chunk_amounts(const JobContext& context, RowRange rows, std::span<const uint8_t> classes);

// Throws kRefused, naming the first row and its cells. Requires invalid.row_count > 0.
[[noreturn]] void throw_invalid_amounts(const JobContext& context, const InvalidAmounts& invalid);

}  // namespace exactsplit
