#include "jobs/train/tile_plan.h"

#include <algorithm>
#include <bit>
#include <map>
#include <numeric>
#include <ranges>
#include <tuple>

#include "common/even_runs.h"
#include "common/hash.h"
#include "input/dataset.h"
#include "model/job.h"

namespace exactsplit {
namespace {

// Scoring time follows the node count, so small batches spread it over the owner's threads. With too few columns and
// shards for the threads, batches are smaller still.
constexpr uint64_t kMinNodeSetLimit = 64;
// With this many tiles for each thread of an owner, batches grow instead: a larger batch reads a column more densely.
constexpr uint64_t kTilesPerThread = 4;
// Each batch of nodes takes another pass over a column, so a worker with many rows gets larger tiles.
constexpr uint64_t kRowsPerPartialByte = 16;

// Counting this many cells takes much longer than sending and acknowledging a tile.
constexpr uint64_t kCellsPerMessage = uint64_t{1} << 21;
// A holder's last tasks cannot be stolen, so they should be short.
constexpr uint64_t kMaxCellsPerHolderTask = uint64_t{1} << 24;

struct TileLimits {
  uint64_t group_column_count = 0;
  uint64_t partial_bytes = 0;  // Of a tile with several columns.
  uint64_t batch_bytes = 0;    // Of one column in one batch of nodes. At least partial_bytes.
  uint64_t min_node_set_limit = kMinNodeSetLimit;
};

struct NodeSetBatch {
  Range node_sets;
  NodeSetSize size;
};

bool may_exceed_cache(const TilePlanInput& input, ColumnSpan columns) {
  const uint64_t worker_row_count = input.input_row_count / input.cluster.worker_count;
  return worker_row_count * columns.size() * sizeof(uint16_t) > input.cluster.cache_bytes;
}

TileLimits choose_limits(const TilePlanInput& input, ColumnSpan columns) {
  const uint64_t column_count = columns.size();
  const ClusterShape& cluster = input.cluster;
  const uint64_t worker_row_count = input.input_row_count / cluster.worker_count;
  if (worker_row_count * input.state_bytes_per_row > cluster.cache_bytes) {
    // Each tile recomputes the shard state that does not fit in the cache, so tiles are few and large. Their
    // mergers fold the inputs one by one, so many workers need several groups, whose mergers work at the same time.
    const uint64_t group_count = std::clamp<uint64_t>(cluster.worker_count / 4, 1, 8);
    return {.group_column_count = std::min<uint64_t>(64, (column_count + group_count - 1) / group_count),
            .partial_bytes = cluster.credit_bytes,
            .batch_bytes = cluster.credit_bytes};
  }
  const uint64_t task_count = column_count * (1 + worker_row_count / cluster.shard_rows);
  const uint64_t min_partial_bytes = std::min(uint64_t{2} << 20, cluster.credit_bytes / 32);
  const uint64_t max_partial_bytes = cluster.credit_bytes / 2;
  const uint64_t partial_bytes =
      std::clamp(worker_row_count / kRowsPerPartialByte, min_partial_bytes, max_partial_bytes);
  // Each batch of nodes reads a column again, and from disk if the bins exceed the cache.
  const uint64_t max_batch_bytes = may_exceed_cache(input, columns) ? max_partial_bytes : cluster.credit_bytes / 16;
  // Few bins are scored so quickly that they need not be spread over all owners.
  const bool has_few_bins = std::ranges::all_of(
      columns, [](const ManifestColumn* column) { return column->edges.size() < HistogramShape::kStrideMultiple; });
  const uint64_t max_group_column_count =
      has_few_bins ? 16
                   : std::clamp<uint64_t>(std::min(kCellsPerMessage / (1 + worker_row_count),
                                                   1 + column_count / (2 * cluster.worker_count)),
                                          4, 16);
  const uint64_t parallel_task_count = std::min<uint64_t>(cluster.thread_count * cluster.worker_count, 16);
  const uint64_t width = cluster.row_group_width;
  const uint64_t group_column_count = width == 1
                                          ? task_count / (kTilesPerThread * cluster.thread_count)
                                          : std::min(column_count / (width * kTilesPerThread * cluster.thread_count),
                                                     kMaxCellsPerHolderTask / (1 + worker_row_count * width));
  return {.group_column_count = std::bit_floor(std::clamp<uint64_t>(group_column_count, 1, max_group_column_count)),
          .partial_bytes = partial_bytes,
          .batch_bytes = std::max(partial_bytes, std::min(max_batch_bytes, uint64_t{8} << 20)),
          .min_node_set_limit = kMinNodeSetLimit * std::min(task_count, parallel_task_count) / parallel_task_count};
}

// With sums, nearly every shard yields a partial sum. Each thread holds two, and a tile merges eight while the other
// threads add up to eight more. ResidentMemoryMonitor evicts cached data for the copies that exist. A reservation for
// all possible ones would displace row state that fits (journal/bugs/sum-reservation-cost.md).
TileLimits fit_partial_copies(const TilePlanInput& input, TileLimits limits) {
  if (!input.has_sums) return limits;
  constexpr uint64_t kMergedCopyCount = 8;
  constexpr uint64_t kCopyCacheDivisor = 3;
  const uint64_t thread_count = input.cluster.thread_count;
  const uint64_t copy_count = 2 * thread_count + kMergedCopyCount + std::min(kMergedCopyCount, thread_count - 1);
  const uint64_t max_bytes = input.cluster.cache_bytes / kCopyCacheDivisor / copy_count;
  limits.partial_bytes = std::min(limits.partial_bytes, max_bytes);
  limits.batch_bytes = std::min(limits.batch_bytes, max_bytes);
  return limits;
}

uint64_t estimate_partial_bytes(const TilePlanInput& input, uint32_t bin_count, NodeSetSize size) {
  const uint64_t mean_row_count =
      1 + size.row_count / (size.node_count * input.cluster.worker_count) * input.cluster.row_group_width;
  return size.node_count * input.statistic->estimate_encoded_size(bin_count, mean_row_count);
}

std::vector<NodeSetBatch> batch_node_sets(const TilePlanInput& input, ColumnSpan columns,
                                          std::span<const NodeSetSize> node_sets, TileLimits limits) {
  const uint32_t max_bin_count = find_max_bin_count(columns);
  const uint64_t tile_count = kTilesPerThread * input.cluster.thread_count * input.cluster.worker_count;
  const uint64_t node_set_limit =
      std::max(limits.min_node_set_limit, node_sets.size() * columns.size() / limits.group_column_count / tile_count);
  std::vector<NodeSetBatch> batches;
  uint64_t batch_bytes = 0;
  for (uint64_t index = 0; index < node_sets.size(); ++index) {
    const uint64_t set_bytes = estimate_partial_bytes(input, max_bin_count, node_sets[index]);
    if (index == 0 || batches.back().node_sets.size() == node_set_limit ||
        batch_bytes + set_bytes > limits.batch_bytes) {
      batches.push_back({.node_sets = {index, index}});
      batch_bytes = 0;
    }
    NodeSetBatch& batch = batches.back();
    ++batch.node_sets.end;
    batch.size.node_count += node_sets[index].node_count;
    batch.size.row_count += node_sets[index].row_count;
    batch_bytes += set_bytes;
  }
  return batches;
}

// Consecutive columns with one owner.
struct OwnerGroup {
  Range columns;
  std::optional<uint32_t> column_group;  // Of the first column.
};

std::vector<OwnerGroup> list_owner_groups(const TilePlanInput& input, ColumnSpan columns, uint64_t max_column_count) {
  std::vector<OwnerGroup> groups;
  for (uint64_t index = 0; index < columns.size(); ++index) {
    const std::optional<uint32_t> column_group =
        input.find_column_group ? std::optional(input.find_column_group(*columns[index])) : std::nullopt;
    if (groups.empty() || groups.back().columns.size() == max_column_count ||
        (input.cluster.row_group_width > 1 && groups.back().column_group != column_group)) {
      groups.push_back({{index, index}, column_group});
    }
    ++groups.back().columns.end;
  }
  return groups;
}

// Fibonacci hashing: in the order of the results, any range of indices is spread evenly among the others. The memory
// has the blocks of the columns that were read first, so in that order the disk reads the other blocks while threads
// count those (journal/first-search.md).
uint32_t spread_index(uint32_t index) { return index * 0x9E3779B9; }

// The tiles of a group go to one merger. Alternating between groups makes a credit window use many peers' links at
// once.
void interleave_groups(std::vector<HistogramTile>& tiles, uint64_t group_column_count, bool is_spread) {
  constexpr uint32_t kInterleavedGroupCount = 32;
  std::vector<uint32_t> group_indices(tiles.empty() ? 0 : tiles.back().layout.group_index + 1);
  std::iota(group_indices.begin(), group_indices.end(), 0);
  if (is_spread) std::ranges::sort(group_indices, {}, spread_index);
  std::vector<uint32_t> ranks(group_indices.size());
  for (uint32_t rank = 0; rank < ranks.size(); ++rank) ranks[group_indices[rank]] = rank;
  std::ranges::stable_sort(tiles, {}, [&](const HistogramTile& tile) {
    const uint32_t rank = ranks[tile.layout.group_index];
    return std::tuple(rank / kInterleavedGroupCount, tile.columns.begin % group_column_count, rank);
  });
}

// Orders the tiles so that consecutive column groups have different holders, if each holder has one run of them.
void interleave_runs(std::vector<HistogramTile>& tiles, uint32_t width) {
  std::map<std::optional<uint32_t>, size_t> rounds;
  for (const HistogramTile& tile : tiles) rounds.try_emplace(tile.layout.column_group);
  for (size_t rank = 0; auto& entry : rounds) entry.second = compute_run_offset(rank++, rounds.size(), width);
  std::ranges::stable_sort(tiles, {}, [&](const HistogramTile& tile) { return rounds.at(tile.layout.column_group); });
}

// Consecutive column groups have different holders. Alternating between them gives tiles that run at the same time
// nearby indices, and keeps each holder's columns in order unless `is_spread`.
void interleave_holders(std::vector<HistogramTile>& tiles, uint32_t width, bool is_spread) {
  std::map<std::optional<uint32_t>, std::pair<size_t, size_t>> next_keys;  // The round, and the index in the group.
  std::multimap<std::pair<size_t, size_t>, HistogramTile> ordered_tiles;
  std::map<std::optional<uint32_t>, uint32_t> first_group_indices;
  for (const HistogramTile& tile : tiles) {
    auto& key = next_keys.try_emplace(tile.layout.column_group, next_keys.size() / width, 0).first->second;
    // The spread order does not depend on the nodes, so that jobs can share a scan.
    constexpr uint32_t kRoundStride = 1021;
    const uint32_t group_index = tile.layout.group_index;
    const uint32_t offset =
        group_index - first_group_indices.try_emplace(tile.layout.column_group, group_index).first->second;
    ordered_tiles.emplace(
        is_spread ? std::pair<size_t, size_t>(spread_index(key.first + offset * kRoundStride), 0) : key, tile);
    ++key.second;
  }
  std::ranges::copy(ordered_tiles | std::views::values, tiles.begin());
}

void set_scan_positions(std::vector<HistogramTile>& tiles, ColumnSpan columns, bool is_spread) {
  std::vector<std::optional<uint32_t>> ranks(columns.size());
  for (uint32_t next_rank = 0; HistogramTile& tile : tiles) {
    for (uint64_t index = tile.columns.begin; index < tile.columns.end; ++index) {
      if (!ranks[index]) ranks[index] = next_rank++;
    }
    tile.layout.scan_position = {
        static_cast<uint32_t>(columns.size()), is_spread,
        static_cast<float>(ranks[tile.columns.begin].value_or(0)) / static_cast<float>(columns.size()),
        compute_checksum(columns[tile.columns.begin]->name)};
  }
}

std::function<uint32_t(const ManifestColumn&)> create_feature_lookup(const JobContext& context) {
  const std::span<const std::string> names = context.job->settings.features;
  std::vector<uint32_t> feature_indices(names.size());  // By name index.
  for (uint32_t index = 0; const uint32_t name_index : context.dataset->sort_by_storage_order(names))
    feature_indices[name_index] = index++;
  return [names, feature_indices = std::move(feature_indices)](const ManifestColumn& column) {
    return feature_indices.at(std::ranges::lower_bound(names, column.name) - names.begin());
  };
}

}  // namespace

TilePlanInput create_tile_plan_input(const BinSource& source, bool is_first_pass) {
  const JobContext& context = source.get_context();
  // Freezing has read the files of a job that cites no manifest.
  const bool reads_files = is_first_pass && context.job->manifest && context.dataset->get_stored_bytes() > 0;
  return {.cluster = context.cluster,
          .input_row_count = source.count_rows({0, context.dataset->get_row_count()}),
          .statistic = create_statistic(context.job->settings),
          .keeps_column_order = context.dataset->is_remote() || reads_files,
          .find_column_group = [dataset = context.dataset](
                                   const ManifestColumn& column) { return dataset->get_column_group(column.name); },
          .state_bytes_per_row = kShardStateBytesPerRow + (context.job->settings.sums ? kSumStateBytesPerRow : 0),
          .has_adjacent_groups = context.dataset->is_remote(),
          .has_sums = context.job->settings.sums.has_value(),
          .find_feature_index = context.cluster.row_group_width > 1 ? create_feature_lookup(context) : nullptr};
}

uint32_t find_max_bin_count(ColumnSpan columns) {
  return std::ranges::max(columns, {}, &ManifestColumn::get_bin_count)->get_bin_count();
}

std::vector<uint32_t> predict_holders(const TilePlanInput& input, ColumnSpan columns) {
  const uint32_t width = input.cluster.row_group_width;
  if (width == 1) return {};
  std::vector<uint32_t> holders;
  std::map<uint32_t, uint32_t> group_holders;
  for (const ManifestColumn* column : columns) group_holders[holders.emplace_back(input.find_column_group(*column))];
  uint32_t run_count = 0;
  for (size_t rank = 0; uint32_t& holder : group_holders | std::views::values) {
    if (compute_run_offset(rank, group_holders.size(), width) == 0) ++run_count;
    holder = input.has_adjacent_groups ? run_count - 1 : rank % width;
    ++rank;
  }
  for (uint32_t& holder : holders) holder = group_holders.at(holder);
  return holders;
}

std::vector<HistogramTile> plan_tiles(const TilePlanInput& input, ColumnSpan columns,
                                      std::span<const NodeSetSize> node_sets) {
  // A holder would count the rows of its whole row group, while the others wait (journal/short-steps.md).
  if (const uint32_t width = input.cluster.row_group_width;
      !input.has_fixed_owners && width > 1 && columns.size() <= width) {
    TilePlanInput row_input = input;
    row_input.cluster.row_group_width = 1;
    row_input.find_column_group = nullptr;
    return plan_tiles(row_input, columns, node_sets);
  }
  const TileLimits limits = fit_partial_copies(input, choose_limits(input, columns));
  const std::vector<NodeSetBatch> batches = batch_node_sets(input, columns, node_sets, limits);
  std::vector<HistogramTile> tiles;
  const std::vector<OwnerGroup> groups = list_owner_groups(input, columns, limits.group_column_count);
  // A pass then finds the histograms that its guess has left with the owners (journal/guess-histograms.md).
  const bool has_owner_by_feature =
      input.has_fixed_owners && input.find_feature_index && limits.group_column_count == 1;
  for (uint32_t next_index = 0; const OwnerGroup& group : groups) {
    const auto [group_begin, group_end] = group.columns;
    const uint32_t group_index = has_owner_by_feature ? input.find_feature_index(*columns[group_begin]) : next_index++;
    for (const NodeSetBatch& batch : batches) {
      for (uint64_t index = group_begin; index < group_end; ++index) {
        const uint64_t column_bytes = estimate_partial_bytes(input, columns[index]->get_bin_count(), batch.size);
        if (index == group_begin || tiles.back().layout.partial_bytes + column_bytes > limits.partial_bytes) {
          tiles.push_back(
              {{index, index}, batch.node_sets, {.group_index = group_index, .column_group = group.column_group}});
        }
        ++tiles.back().columns.end;
        tiles.back().layout.partial_bytes += column_bytes;
      }
    }
  }
  if (input.cluster.row_group_width > 1 && input.has_adjacent_groups)
    interleave_runs(tiles, input.cluster.row_group_width);
  const bool is_spread = !input.keeps_column_order && may_exceed_cache(input, columns);
  if (input.cluster.row_group_width > 1) interleave_holders(tiles, input.cluster.row_group_width, is_spread);
  // With few columns, all members would otherwise wait for one that merges and scores several tiles.
  if (!input.has_fixed_owners && tiles.size() <= input.cluster.worker_count) {
    for (uint32_t index = 0; index < tiles.size(); ++index) tiles[index].layout.group_index = index;
  } else if (!input.keeps_column_order && input.cluster.row_group_width == 1) {
    interleave_groups(tiles, limits.group_column_count, is_spread);
  }
  set_scan_positions(tiles, columns, is_spread);
  return tiles;
}

}  // namespace exactsplit
