#include "steps/shard/node_counter.h"

#include <algorithm>
#include <array>
#include <map>

#include "histogram/counting.h"
#include "model/settings.h"
#include "steps/shard/shared_tasks.h"

namespace exactsplit {
namespace {

constexpr std::string_view kNodeRowsPrefix = "node_rows/";

struct ShardPartition {
  explicit ShardPartition(size_t position_count) : partition(position_count) {}

  RowPartition partition;
  std::array<SharedTasks, kMaxTreeDepth> level_tasks;
};

}  // namespace

struct NodeCounter::NodeRows {
  RowLists lists;
  std::vector<uint32_t> input_rows;  // In list order. Empty unless columns can be regenerated.
};

void NodeCounter::add_level(std::span<const NodeSplit> splits) {
  std::map<std::string_view, ColumnSplits> splits_by_column;
  for (const NodeSplit& split : splits) splits_by_column[split.column->name].push_back(split);
  std::vector<ColumnSplits>& level = levels_.emplace_back();
  for (auto& [name, column_splits] : splits_by_column) level.push_back(std::move(column_splits));
  cache_.erase_entries_with_prefix({std::string(kNodeRowsPrefix), CacheScope::kJob});
}

Bytes NodeCounter::count_nodes(RowRange rows, ColumnSpan columns, std::span<const uint32_t> node_ids) const {
  const auto shard = bin_source_.get_shard(rows);
  const bool is_root = node_ids.front() == kRootNodeId;
  const auto node_rows = is_root ? nullptr : get_node_rows(*shard, node_ids);
  Bytes output;
  for (size_t index = 0; index < columns.size(); ++index) {
    if (index + 1 < columns.size()) bin_source_.prefetch_column(rows, *columns[index + 1]);
    const ManifestColumn& column = *columns[index];
    if (is_root) {
      count_column(bin_source_.get_column(*shard, column).view, shard->root_lists, output);
    } else if (const std::optional<BinColumn> bins = bin_source_.find_column(*shard, column)) {
      count_column(bins->view, node_rows->lists, output);
    } else {
      const Buffer listed_bins = bin_source_.generate_bins(*shard, column, node_rows->input_rows);
      count_listed_bins(listed_bins.get_span<uint16_t>(), column.get_bin_count(), node_rows->lists, output);
    }
  }
  return output;
}

void NodeCounter::apply_splits(const OrderedShard& shard, const ColumnSplits& splits, RowPartition& partition) const {
  const ManifestColumn& column = *splits.front().column;
  const std::optional<BinColumn> bins = bin_source_.find_column(shard, column);
  for (const NodeSplit& split : splits) {
    const std::span<const uint32_t> positions = partition.get_positions(split.node_id);
    if (positions.empty()) continue;
    if (bins) {
      partition.split_node(split.node_id, split.bins, bins->view);
      continue;
    }
    Buffer row_offsets = cache_.allocate_buffer(positions.size_bytes());
    std::ranges::transform(positions, row_offsets.get_span<uint32_t>().begin(),
                           [rows = shard.order.get_rows()](uint32_t position) { return rows[position]; });
    const Buffer node_bins = bin_source_.generate_bins(shard, column, row_offsets.get_span<uint32_t>());
    partition.split_node(split.node_id, split.bins, node_bins.get_span<uint16_t>(), column.get_bin_count());
  }
}

std::shared_ptr<const RowPartition> NodeCounter::get_partition(const OrderedShard& shard) const {
  const CacheKey key{fmt::format("partition/{}-{}", shard.rows.begin, shard.rows.end), CacheScope::kJob};
  const auto state = cache_.find_or_create_object<ShardPartition>(key, [&]() -> SizedObject<ShardPartition> {
    const auto created = std::make_shared<ShardPartition>(shard.order.get_position_count());
    return {created, sizeof(ShardPartition) + created->partition.get_memory_size()};
  });
  for (size_t depth = 0; depth < levels_.size(); ++depth) {
    const std::vector<ColumnSplits>& level = levels_[depth];
    state->level_tasks.at(depth).run_tasks(level.size(),
                                           [&](size_t index) { apply_splits(shard, level[index], state->partition); });
  }
  return {state, &state->partition};
}

std::shared_ptr<const NodeCounter::NodeRows> NodeCounter::get_node_rows(const OrderedShard& shard,
                                                                        std::span<const uint32_t> node_ids) const {
  const ByteView id_bytes(reinterpret_cast<const char*>(node_ids.data()), node_ids.size_bytes());
  const CacheKey key{fmt::format("{}{}-{}/{}", kNodeRowsPrefix, shard.rows.begin, shard.rows.end, id_bytes),
                     CacheScope::kJob};
  if (auto node_rows = cache_.find_object<const NodeRows>(key)) return node_rows;

  // Outside the single-flight creation below, so that concurrent callers share the work.
  const auto partition = get_partition(shard);
  return cache_.find_or_create_object<const NodeRows>(key, [&]() -> SizedObject<const NodeRows> {
    RowLists lists(shard.order, *partition, node_ids);
    std::vector<uint32_t> input_rows;
    if (bin_source_.can_regenerate()) input_rows = lists.list_input_rows(shard.order);
    const uint64_t size_bytes = lists.get_memory_size() + input_rows.size() * sizeof(uint32_t);
    return {std::make_shared<NodeRows>(std::move(lists), std::move(input_rows)), size_bytes};
  });
}

}  // namespace exactsplit
