#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/range_set.h"
#include "protocol/core/part_set.h"
#include "shard/tree.h"

namespace exactsplit {

struct ScoredNode {
  uint32_t node_index = 0;
  Range leaves;  // The leaves of its SiblingSet that hold its rows.
};

// The subtrees of a root, or of one or two children of the same parent. Members count the leaves, and the owner sums
// them for the nodes above.
struct SiblingSet {
  std::vector<uint32_t> leaves;
  std::vector<ScoredNode> scored_nodes;
  // The nodes that an earlier step may have counted, each after those below it. An owner with the histogram of one
  // derives its largest leaf.
  std::vector<ScoredNode> parents;
};

struct DerivedLeaf {
  uint32_t leaf_index = 0;  // In SiblingSet::leaves.
  ScoredNode parent;        // Its other leaves are counted.
};

// What remains to be done for one SiblingSet in each column of a tile.
struct SiblingWork {
  std::vector<ScoredNode> scored_nodes;
  std::vector<uint32_t> counted_leaves;  // Ascending indices in SiblingSet::leaves.
  std::vector<DerivedLeaf> derived_leaves;
};

// Returns the least work that yields `scored_nodes` if the owner holds `parents`. Both are some of those of `siblings`.
SiblingWork plan_sibling_work(const Tree& tree, const SiblingSet& siblings, std::vector<ScoredNode> scored_nodes,
                              std::span<const ScoredNode> parents);

// What remains of a tile. It has at least one column and one counted leaf, unless the tile is finished.
struct TileWork {
  Range columns;  // Indices among the step's columns.
  bool has_column_sums = false;
  std::vector<SiblingWork> sibling_work;  // For each of the tile's sets.
};

// Numbers the parts of a histogram tile: for each column, its scored nodes and then any column sum of the fingerprint.
// The indices from get_part_count state which parents the owner holds. Immutable.
class TileParts {
 public:
  // `tree` and `sibling_sets` must outlive this object.
  TileParts(const Tree& tree, Range columns, std::span<const SiblingSet> sibling_sets, bool has_column_sums);

  [[nodiscard]] size_t get_part_count() const { return columns_.size() * column_part_count_; }
  // The scored nodes of all sets follow it in order.
  [[nodiscard]] size_t get_first_node_part(size_t column_index) const {
    return (column_index - columns_.begin) * column_part_count_;
  }
  [[nodiscard]] size_t get_column_sum_part(size_t column_index) const {
    return get_first_node_part(column_index + 1) - 1;
  }
  // `parent_offset` counts the parents of all sets in order.
  [[nodiscard]] size_t get_parent_part(size_t column_index, size_t parent_offset) const {
    return get_part_count() + (column_index - columns_.begin) * parent_count_ + parent_offset;
  }

  // The result may repeat some of `cached_parts`, because all of its columns have the same nodes.
  [[nodiscard]] TileWork plan_work(const PartSet& cached_parts) const;

 private:
  const Tree& tree_;
  Range columns_;
  std::span<const SiblingSet> sibling_sets_;
  bool has_column_sums_;
  size_t column_part_count_;
  size_t parent_count_ = 0;
};

}  // namespace exactsplit
