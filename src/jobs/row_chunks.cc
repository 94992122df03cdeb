#include "jobs/row_chunks.h"

#include <algorithm>
#include <mutex>

#include "input/dataset.h"
#include "shard/row_classes.h"
#include "step/range_selection.h"

namespace exactsplit {
namespace {

void visit_chunks(const JobContext& context, RowRange shard, std::span<const std::string> column_names,
                  const std::function<void(RowRange)>& visit_chunk) {
  const std::vector<RowRange> chunks = split_into_chunks({&shard, 1}, kRoutingChunkRows);
  const PlannedReads reads = context.dataset->prefetch_chunks(column_names, chunks);
  context.task_runner->run_parallel(chunks.size(), [&](size_t index) { visit_chunk(chunks[index]); });
}

}  // namespace

void visit_classified_chunks(const JobContext& context, RowRange shard, std::span<const std::string> column_names,
                             const std::function<void(RowRange, std::span<const uint8_t>)>& visit_chunk) {
  const auto classes = get_row_classes(context, shard);
  visit_chunks(context, shard, column_names, [&](RowRange rows) {
    visit_chunk(rows, std::span(*classes).subspan(rows.begin - shard.begin, rows.size()));
  });
}

Counters sum_chunk_counters(const JobContext& context, RowRange shard, std::span<const std::string> column_names,
                            size_t counter_count, const std::function<void(RowRange, Counters&)>& count_chunk) {
  std::mutex mutex;
  Counters sums(counter_count);
  visit_chunks(context, shard, column_names, [&](RowRange rows) {
    Counters counters(counter_count);
    count_chunk(rows, counters);
    const std::lock_guard lock(mutex);
    std::ranges::transform(sums, counters, sums.begin(), std::plus());
  });
  return sums;
}

}  // namespace exactsplit
