#pragma once

#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include "input/dataset.h"
#include "step/job_context.h"
#include "step/range_selection.h"

namespace exactsplit {

// Bounds a task's memory, also when every row has a distinct text, and lets idle threads share a shard.
inline constexpr uint64_t kReadChunkRowCount = uint64_t{1} << 18;

// Prefetches `column_names` of `chunks`, and calls `read_chunk` for each in parallel. Returns its results, if any, in
// the order of `chunks`.
template <typename ReadChunk>
auto read_in_chunks(const JobContext& context, std::span<const std::string> column_names,
                    const std::vector<RowRange>& chunks, const ReadChunk& read_chunk) {
  const PlannedReads reads = context.dataset->prefetch_chunks(column_names, chunks);
  using Result = std::invoke_result_t<ReadChunk, RowRange>;
  if constexpr (std::is_void_v<Result>) {
    context.task_runner->run_parallel(chunks.size(), [&](size_t index) { read_chunk(chunks[index]); });
  } else {
    std::vector<Result> results(chunks.size());
    context.task_runner->run_parallel(chunks.size(), [&](size_t index) { results[index] = read_chunk(chunks[index]); });
    return results;
  }
}

// The same for all rows of `shard`.
template <typename ReadChunk>
auto read_in_chunks(const JobContext& context, std::span<const std::string> column_names, RowRange shard,
                    const ReadChunk& read_chunk) {
  return read_in_chunks(context, column_names, split_into_chunks({&shard, 1}, kReadChunkRowCount), read_chunk);
}

}  // namespace exactsplit
