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
  std::vector<uint32_t> node_indices;  // None is an ancestor of another.
  uint32_t max_bin_count = 0;          // Of the columns of all tiles.
  bool is_shared = false;  // Other tiles count the same nodes, so their segments are cached until the step ends.
  Reuse reuse = Reuse::kExpected;
  uint32_t team_size = 1;  // A task counts the rows of this many members.
};

// Returns the observer of one shard's columns, which may be empty.
using ObserverFactory = std::function<ColumnObserver(RowRange shard)>;

// Counts the rows of tree nodes in shards, for one step. All calls must pass the same tree. Thread-safe.
class NodeCounter {
 public:
  // `source` must outlive the counter, and has one counter at a time.
  explicit NodeCounter(const BinSource& source) : source_(source) {}
  NodeCounter(const NodeCounter&) = delete;
  NodeCounter& operator=(const NodeCounter&) = delete;
  ~NodeCounter();

  // Returns a builder of partials with one length-prefixed encoded histogram for each of `columns` and, within it, each
  // of `nodes`. It throws as Dataset's reads do. `next_columns` are read ahead if spilled. They and `create_observer`
  // may be empty.
  [[nodiscard]] std::unique_ptr<PartialBuilder> create_builder(ColumnSpan columns, ColumnSpan next_columns,
                                                               NodeBatch nodes, ObserverFactory create_observer) const;

 private:
  class Builder;

  [[nodiscard]] std::shared_ptr<const RowSegments> get_segments(RowRange shard, const NodeBatch& nodes) const;

  const BinSource& source_;
};

}  // namespace exactsplit
