#include "jobs/evaluate/routed_chunks.h"

#include <algorithm>

#include "cache/cache.h"
#include "jobs/policy/row_chunks.h"
#include "step/range_selection.h"

namespace exactsplit {
namespace {

CacheKey get_leaves_key(RowRange rows) {
  return {fmt::format("policy-leaves/{}-{}", rows.begin, rows.end), CacheScope::kJob};
}

}  // namespace

Counters sum_routed_counters(const JobContext& context, const PolicyRouter& router, RowRange shard,
                             size_t counter_count,
                             const std::function<void(const RoutedChunk&, Counters&)>& count_chunk,
                             std::vector<std::string> other_columns) {
  const std::vector<RowRange> chunks = split_into_chunks({&shard, 1}, kRoutingChunkRows);
  const bool is_routed =
      std::ranges::all_of(chunks, [&](RowRange rows) { return context.cache->contains_entry(get_leaves_key(rows)); });
  std::vector<std::string> column_names = is_routed ? router.list_score_columns() : router.list_read_columns();
  std::ranges::move(other_columns, std::back_inserter(column_names));
  const auto shard_classes = get_row_classes(context, shard);
  return sum_chunk_counters(context, chunks, column_names, counter_count, [&](RowRange rows, Counters& counters) {
    using Leaves = const std::vector<uint32_t>;
    const auto classes = std::span(*shard_classes).subspan(rows.begin - shard.begin, rows.size());
    const auto leaves = context.cache->find_or_create_object<Leaves>(get_leaves_key(rows), [&] {
      return SizedObject<Leaves>{std::make_shared<Leaves>(router.route_rows(*context.dataset, rows, classes)),
                                 rows.size() * sizeof(uint32_t)};
    });
    count_chunk({rows, classes, *leaves}, counters);
  });
}

}  // namespace exactsplit
