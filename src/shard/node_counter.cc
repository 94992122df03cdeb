#include "shard/node_counter.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <functional>
#include <map>

#include "counting/counting.h"
#include "counting/interleaved_columns.h"
#include "model/settings.h"
#include "shard/shared_tasks.h"

namespace exactsplit {
namespace {

constexpr std::string_view kNodeBatchPrefix = "node_batch/";

struct ShardPartition {
  explicit ShardPartition(size_t position_count) : partition(position_count) {}

  RowPartition partition;
  std::array<SharedTasks, kMaxTreeDepth> level_tasks;
};

struct SharedRowLists {
  explicit SharedRowLists(RowLists deferred_lists) : lists(std::move(deferred_lists)) {}

  RowLists lists;
  SharedTasks class_tasks;
  std::atomic<bool> is_complete = false;
};

using RowOffsets = std::vector<uint32_t>;

CacheKey get_partition_key(RowRange rows) {
  return {fmt::format("partition/{}-{}", rows.begin, rows.end), CacheScope::kJob};
}

CacheKey get_batch_key(std::string_view type, const OrderedShard& shard, const NodeBatch& nodes) {
  const ByteView id_bytes(reinterpret_cast<const char*>(nodes.node_ids.data()), nodes.node_ids.size_bytes());
  return {fmt::format("{}{}/{}-{}/{}", kNodeBatchPrefix, type, shard.rows.begin, shard.rows.end, id_bytes),
          CacheScope::kJob};
}

template <typename Object>
std::shared_ptr<Object> get_batch_object(JobCache& cache, std::string_view type, const OrderedShard& shard,
                                         const NodeBatch& nodes, const std::function<SizedObject<Object>()>& create) {
  return nodes.is_shared ? cache.find_or_create_object(get_batch_key(type, shard, nodes), create) : create().object;
}

std::shared_ptr<const RowOffsets> get_listed_rows(JobCache& cache, const OrderedShard& shard, const NodeBatch& nodes,
                                                  const RowLists& lists) {
  return get_batch_object<const RowOffsets>(cache, "rows", shard, nodes, [&]() -> SizedObject<const RowOffsets> {
    return {std::make_shared<RowOffsets>(lists.list_input_rows(shard.order)),
            lists.get_position_count() * sizeof(uint32_t)};
  });
}

}  // namespace

std::vector<CountedColumn> list_uncoarsened_columns(ColumnSpan columns) {
  std::vector<CountedColumn> counted_columns(columns.size());
  for (size_t index = 0; index < columns.size(); ++index) counted_columns[index].column = columns[index];
  return counted_columns;
}

void NodeCounter::add_level(std::span<const NodeSplit> splits) {
  std::map<std::string_view, ColumnSplits> splits_by_column;
  for (const NodeSplit& split : splits) splits_by_column[split.column->name].push_back(split);
  std::vector<ColumnSplits>& level = levels_.emplace_back();
  for (auto& [name, column_splits] : splits_by_column) level.push_back(std::move(column_splits));
  cache_.erase_entries_with_prefix({std::string(kNodeBatchPrefix), CacheScope::kJob});
}

void NodeCounter::erase_partition(RowRange rows) const { cache_.erase_entry(get_partition_key(rows)); }

void NodeCounter::prefetch_columns(RowRange rows, CountedColumnSpan columns) const {
  for (const CountedColumn& column : columns) bin_source_.prefetch_column(rows, *column.column);
}

bool NodeCounter::try_count_interleaved(const OrderedShard& shard, CountedColumnSpan columns, const RowLists& lists,
                                        Bytes& output) const {
  if (columns.size() < kInterleavedColumnCount || lists.is_whole_shard() ||
      lists.get_node_count() > kMaxInterleavedNodeCount)
    return false;
  columns = columns.first(kInterleavedColumnCount);
  std::array<uint32_t, kInterleavedColumnCount> bin_counts{};
  std::ranges::transform(columns, bin_counts.begin(), &CountedColumn::get_bin_count);
  if (std::ranges::max(bin_counts) > kMaxInterleavedBinCount) return false;
  // Interleaving repays its cost within this many levels.
  constexpr size_t kMinLevelCount = 3;
  const SharedBuffer words =
      bin_source_.find_interleaved_columns(shard, columns, levels_.size() + kMinLevelCount <= max_depth_);
  if (words) count_interleaved_columns(words->get_span<uint32_t>(), bin_counts, lists, output);
  return words != nullptr;
}

Bytes NodeCounter::count_nodes(RowRange rows, CountedColumnSpan columns, size_t first_column_index,
                               const NodeBatch& nodes) const {
  const auto shard = bin_source_.get_shard(rows);
  const bool is_root = nodes.node_ids.front() == kRootNodeId;
  const auto lists = is_root ? nullptr : get_row_lists(*shard, nodes);
  std::shared_ptr<const RowOffsets> listed_rows;
  Bytes output;
  for (size_t index = 0; index < columns.size(); ++index) {
    if (!is_root && (first_column_index + index) % kInterleavedColumnCount == 0 &&
        try_count_interleaved(*shard, columns.subspan(index), *lists, output)) {
      index += kInterleavedColumnCount - 1;
      continue;
    }
    if (index + 1 < columns.size()) bin_source_.prefetch_column(rows, *columns[index + 1].column);
    const ManifestColumn& column = *columns[index].column;
    const CoarseBinMap* coarse_map = columns[index].coarse_map;
    if (is_root) {
      count_column(bin_source_.get_column(*shard, column).view, shard->root_lists, output, coarse_map);
    } else if (const std::optional<BinColumn> bins = bin_source_.find_column(*shard, column)) {
      count_column(bins->view, *lists, output, coarse_map);
    } else {
      if (!listed_rows) listed_rows = get_listed_rows(cache_, *shard, nodes, *lists);
      const Buffer listed_bins = bin_source_.generate_bins(*shard, column, *listed_rows);
      count_listed_bins(listed_bins.get_span<uint16_t>(), column.get_bin_count(), *lists, output, coarse_map);
    }
  }
  return output;
}

Bytes NodeCounter::count_nodes_separately(RowRange rows, const ManifestColumn& column,
                                          std::span<const uint32_t> node_ids) const {
  const auto shard = bin_source_.get_shard(rows);
  const auto partition = get_partition(*shard);
  const std::optional<BinColumn> bins = bin_source_.find_column(*shard, column);
  Bytes output;
  for (const uint32_t node_id : node_ids) {
    const std::span<const uint32_t> positions = partition->get_positions(node_id);
    const Buffer node_bins = read_bins(*shard, column, bins, positions);
    count_node_bins(view_unpacked_bins(node_bins.get_span<uint16_t>(), column.get_bin_count()), positions, shard->order,
                    output);
  }
  return output;
}

Buffer NodeCounter::read_bins(const OrderedShard& shard, const ManifestColumn& column,
                              const std::optional<BinColumn>& bins, std::span<const uint32_t> positions) const {
  if (bins) {
    Buffer gathered_bins = cache_.allocate_buffer(positions.size() * sizeof(uint16_t));
    gather_ascending_bins(bins->view, positions, gathered_bins.get_span<uint16_t>());
    return gathered_bins;
  }
  Buffer row_offsets = cache_.allocate_buffer(positions.size_bytes());
  std::ranges::transform(positions, row_offsets.get_span<uint32_t>().begin(),
                         [rows = shard.order.get_rows()](uint32_t position) { return rows[position]; });
  return bin_source_.generate_bins(shard, column, row_offsets.get_span<uint32_t>());
}

void NodeCounter::apply_splits(const OrderedShard& shard, const ColumnSplits& splits, RowPartition& partition) const {
  const ManifestColumn& column = *splits.front().column;
  const std::optional<BinColumn> bins = bin_source_.find_column(shard, column);
  for (const NodeSplit& split : splits) {
    const std::span<const uint32_t> positions = partition.get_positions(split.node_id);
    if (positions.empty()) continue;
    const Buffer node_bins = read_bins(shard, column, bins, positions);
    partition.split_node(split.node_id, split.bins, node_bins.get_span<uint16_t>(), column.get_bin_count());
  }
}

std::shared_ptr<const RowPartition> NodeCounter::get_partition(const OrderedShard& shard) const {
  const CacheKey key = get_partition_key(shard.rows);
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

std::shared_ptr<const RowLists> NodeCounter::get_row_lists(const OrderedShard& shard, const NodeBatch& nodes) const {
  auto state = cache_.find_object<SharedRowLists>(get_batch_key("lists", shard, nodes));
  if (state && state->is_complete) return {state, &state->lists};
  // The costly work is outside the single-flight creation, so that concurrent callers share it.
  const auto partition = get_partition(shard);
  state = get_batch_object<SharedRowLists>(cache_, "lists", shard, nodes, [&]() -> SizedObject<SharedRowLists> {
    const auto created =
        std::make_shared<SharedRowLists>(RowLists(RowLists::Deferred(), shard.order, *partition, nodes.node_ids));
    return {created, created->lists.get_memory_size()};
  });
  state->class_tasks.run_tasks(shard.order.get_class_count(), [&](size_t class_index) {
    state->lists.build_class(class_index, shard.order, *partition, nodes.node_ids);
  });
  state->is_complete = true;
  return {state, &state->lists};
}

}  // namespace exactsplit
