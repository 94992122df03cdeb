#pragma once

#include <functional>
#include <span>

#include "step/counter_step.h"
#include "step/job_context.h"

// Runs a function on each chunk of a shard, on several threads. `column_names` are the columns that it reads, for
// prefetching. Thread-safe.
namespace exactsplit {

// Routing a chunk through a tree needs about 12 bytes a row.
inline constexpr uint64_t kRoutingChunkRows = uint64_t{1} << 18;

// Passes each chunk's rows and their classes. Call it after the validation step.
void visit_classified_chunks(const JobContext& context, RowRange shard, std::span<const std::string> column_names,
                             const std::function<void(RowRange, std::span<const uint8_t>)>& visit_chunk);

// Returns the sums of `counter_count` counters. `count_chunk` gets zeros, and counts the rows of one chunk.
Counters sum_chunk_counters(const JobContext& context, RowRange shard, std::span<const std::string> column_names,
                            size_t counter_count, const std::function<void(RowRange, Counters&)>& count_chunk);
// The same for `chunks` of at most kRoutingChunkRows.
Counters sum_chunk_counters(const JobContext& context, const std::vector<RowRange>& chunks,
                            std::span<const std::string> column_names, size_t counter_count,
                            const std::function<void(RowRange, Counters&)>& count_chunk);

}  // namespace exactsplit
