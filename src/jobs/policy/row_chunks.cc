#include "jobs/policy/row_chunks.h"

#include <algorithm>
#include <mutex>

#include "shard/chunked_read.h"
#include "shard/row_classes.h"

namespace exactsplit {

void visit_classified_chunks(const JobContext& context, RowRange shard, std::span<const std::string> column_names,
                             const std::function<void(RowRange, std::span<const uint8_t>)>& visit_chunk) {
  const auto classes = get_row_classes(context, shard);
  read_in_chunks(context, column_names, shard, [&](RowRange rows) {
    visit_chunk(rows, std::span(*classes).subspan(rows.begin - shard.begin, rows.size()));
  });
}

Counters sum_chunk_counters(const JobContext& context, RowRange shard, std::span<const std::string> column_names,
                            size_t counter_count, const std::function<void(RowRange, Counters&)>& count_chunk) {
  return sum_chunk_counters(context, split_into_chunks({&shard, 1}, kReadChunkRowCount), column_names, counter_count,
                            count_chunk);
}

Counters sum_chunk_counters(const JobContext& context, const std::vector<RowRange>& chunks,
                            std::span<const std::string> column_names, size_t counter_count,
                            const std::function<void(RowRange, Counters&)>& count_chunk) {
  std::mutex mutex;
  Counters sums(counter_count);
  read_in_chunks(context, column_names, chunks, [&](RowRange rows) {
    Counters counters(counter_count);
    count_chunk(rows, counters);
    const std::lock_guard lock(mutex);
    std::ranges::transform(sums, counters, sums.begin(), std::plus());
  });
  return sums;
}

}  // namespace exactsplit
