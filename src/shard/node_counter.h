#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>

#include "counting/row_segments.h"
#include "shard/bin_source.h"
#include "shard/tree.h"

namespace exactsplit {

struct NodeBatch {
  TreePointer tree;
  std::span<const uint32_t> node_indices;  // None is an ancestor of another.
  uint32_t max_bin_count = 0;              // Of the columns of all tiles.
  bool is_shared = false;  // Other tiles count the same nodes, so their segments are cached until the step ends.
};

// Receives each whole column that is counted, so that other work can share the read.
using ColumnObserver = std::function<void(const ManifestColumn& column, BinColumn bins)>;

// Counts the rows of tree nodes in shards, for one step. All calls must pass the same tree. Thread-safe.
class NodeCounter {
 public:
  // `source` must outlive the counter, and has one counter at a time.
  explicit NodeCounter(const BinSource& source) : source_(source) {}
  NodeCounter(const NodeCounter&) = delete;
  NodeCounter& operator=(const NodeCounter&) = delete;
  ~NodeCounter();

  // Returns one length-prefixed encoded histogram for each of `columns` and, within it, each of `nodes`. `observe` may
  // be empty. Throws as Dataset's reads do.
  [[nodiscard]] Bytes count_nodes(RowRange shard, ColumnSpan columns, const NodeBatch& nodes,
                                  const ColumnObserver& observe) const;

 private:
  [[nodiscard]] std::shared_ptr<const RowSegments> get_segments(RowRange shard, const NodeBatch& nodes) const;

  const BinSource& source_;
};

}  // namespace exactsplit
