#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "counting/row_segments.h"
#include "counting/statistic.h"
#include "shard/amount_source.h"
#include "shard/bin_source.h"
#include "shard/block_transfer.h"
#include "shard/column_sums.h"
#include "shard/shard_router.h"
#include "shard/tree.h"

namespace exactsplit {

struct NodeBatch {
  TreePointer tree;
  std::vector<uint32_t> node_indices;  // None is an ancestor of another.
  uint32_t max_bin_count = 0;          // Of the columns of all tiles.
  bool is_shared = false;  // Other tiles count the same nodes, so their segments are cached until the step ends.
  Reuse reuse = Reuse::kExpected;
  uint32_t row_group_width = 1;  // A task counts the rows of this many members.
};

// Counts the rows of tree nodes in shards, for one step. Create and destroy it only between steps. Thread-safe.
class NodeCounter {
 public:
  // `source` and `statistic` must outlive the counter, and `source` has one at a time. Builders count some of `columns`
  // by nodes of `tree`.
  NodeCounter(const BinSource& source, const Statistic& statistic, const TreePointer& tree, ColumnSpan columns);
  NodeCounter(const NodeCounter&) = delete;
  NodeCounter& operator=(const NodeCounter&) = delete;
  ~NodeCounter();

  // Returns a builder of partials with one length-prefixed encoded histogram for each of `columns` and, within it, each
  // of `nodes`. It throws as Dataset's reads do. `next_columns` are read ahead if spilled. Unless `column_sums` is
  // null, the partials end with the columns' sums over all rows, also those outside `nodes`.
  [[nodiscard]] std::unique_ptr<PartialBuilder> create_builder(ColumnSpan columns, ColumnSpan next_columns,
                                                               NodeBatch nodes, const ColumnSums* column_sums) const;

  // Requests the classes and the leaves of the first `shards`, as a builder of `nodes` would.
  void prefetch_row_state(std::span<const RowRange> shards, const NodeBatch& nodes) const;

  // Returns the reads of the input that a builder of `columns` makes for `shard`.
  [[nodiscard]] ColumnReads list_reads(RowRange shard, ColumnSpan columns) const {
    return block_transfer_.list_reads(shard, columns);
  }

 private:
  class Builder;

  // Returns the number of shards whose state may be requested ahead.
  [[nodiscard]] size_t get_request_window_size(bool needs_anchors) const;
  [[nodiscard]] CacheKey get_segments_key(RowRange shard, const NodeBatch& nodes) const;
  [[nodiscard]] std::shared_ptr<const RowSegments> get_segments(RowRange shard, const NodeBatch& nodes) const;

  const BinSource& source_;
  const Statistic& statistic_;
  mutable ShardRouter router_;
  mutable BlockTransfer block_transfer_;
  AmountSource amounts_{source_};
};

}  // namespace exactsplit
