#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "counting/row_partition.h"
#include "shard/bin_source.h"

namespace exactsplit {

inline constexpr uint32_t kRootNodeId = 1;

// The split of one node, in bins.
struct NodeSplit {
  uint32_t node_id = kRootNodeId;
  const ManifestColumn* column = nullptr;
  BinSplit bins;
};

std::vector<CountedColumn> list_uncoarsened_columns(ColumnSpan columns);

struct NodeBatch {
  std::span<const uint32_t> node_ids;  // Distinct leaves of the current tree, or the root alone.
  bool is_shared = false;  // Other tiles count the same nodes, so their row lists are cached until the next level.
};

// Counts the rows of tree nodes in shards. The partition of a shard's rows is cached for the job and advanced by one
// level at a time. For a shard that is new or was evicted, it is recomputed from the splits. A job has one NodeCounter.
class NodeCounter {
 public:
  // The arguments must outlive the counter. `max_depth` affects only what is cached.
  NodeCounter(JobCache& cache, const BinSource& bin_source, uint32_t max_depth)
      : cache_(cache), bin_source_(bin_source), max_depth_(max_depth) {}

  // Appends the splits of the tree's next level, whose columns must outlive the counter. Not thread-safe.
  void add_level(std::span<const NodeSplit> splits);

  // Frees the partition of a shard that this worker no longer has.
  void erase_partition(RowRange rows) const;

  // Starts to read those of `columns` that are spilled. Thread-safe.
  void prefetch_columns(RowRange rows, CountedColumnSpan columns) const;

  // Returns one length-prefixed encoded histogram for each of `columns` and, within it, each of `nodes`.
  // `first_column_index` is that of columns[0] in its step, so that all levels interleave the same columns.
  // Throws as Dataset's reads do. Thread-safe.
  [[nodiscard]] Bytes count_nodes(RowRange rows, CountedColumnSpan columns, size_t first_column_index,
                                  const NodeBatch& nodes) const;

  // The same for leaves that no other column shares. It builds no row lists, but reads the column once for each node.
  [[nodiscard]] Bytes count_nodes_separately(RowRange rows, const ManifestColumn& column,
                                             std::span<const uint32_t> node_ids) const;

 private:
  // The splits of one level that use the same column.
  using ColumnSplits = std::vector<NodeSplit>;

  // Counts the first kInterleavedColumnCount of `columns`, or returns false if they are not interleaved.
  bool try_count_interleaved(const OrderedShard& shard, CountedColumnSpan columns, const RowLists& lists,
                             Bytes& output) const;
  // Returns the uint16_t bin at each of the ascending `positions`. `bins` is the result of BinSource::find_column.
  [[nodiscard]] Buffer read_bins(const OrderedShard& shard, const ManifestColumn& column,
                                 const std::optional<BinColumn>& bins, std::span<const uint32_t> positions) const;
  void apply_splits(const OrderedShard& shard, const ColumnSplits& splits, RowPartition& partition) const;
  [[nodiscard]] std::shared_ptr<const RowPartition> get_partition(const OrderedShard& shard) const;
  [[nodiscard]] std::shared_ptr<const RowLists> get_row_lists(const OrderedShard& shard, const NodeBatch& nodes) const;

  JobCache& cache_;
  const BinSource& bin_source_;
  uint32_t max_depth_;
  std::vector<std::vector<ColumnSplits>> levels_;
};

}  // namespace exactsplit
