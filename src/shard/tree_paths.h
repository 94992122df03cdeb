#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "counting/row_routing.h"
#include "shard/tree.h"

namespace exactsplit {

// The paths (counting/row_routing.h) of a tree's nodes. Immutable.
class TreePaths {
 public:
  explicit TreePaths(TreePointer tree);

  [[nodiscard]] const Tree& get_tree() const { return *tree_; }
  [[nodiscard]] NodePath get_path(uint32_t node_index) const { return paths_[node_index]; }
  [[nodiscard]] uint32_t get_root_plane_count() const { return paths_.front().length; }
  [[nodiscard]] uint32_t get_plane_count() const { return plane_count_; }
  // Returns a digest of the node's stratum and of the rules of the node and its ancestors. It is equal in all trees.
  [[nodiscard]] uint64_t get_split_digest(uint32_t node_index) const { return split_digests_[node_index]; }
  // Returns a digest of all splits and their node indices.
  [[nodiscard]] uint64_t get_digest() const { return digest_; }

  // Returns the deepest node that each code of `plane_count` bits leads to. They include those of the roots.
  [[nodiscard]] std::vector<uint32_t> list_code_nodes(uint32_t plane_count) const;

 private:
  TreePointer tree_;
  std::vector<NodePath> paths_;
  std::vector<uint64_t> split_digests_;
  uint32_t plane_count_ = 0;
  uint64_t digest_ = 0;
};

// Finds the deepest node that the first `plane_count` bits of each row's path lead to. Immutable.
class NodeDecoder {
 public:
  NodeDecoder(const TreePaths& tree, uint32_t plane_count);

  // Writes a node index for each row of `words`, whose bounds are multiples of kChunkWordCount.
  void read_nodes(const RowPaths& paths, Range words, uint32_t* node_indices) const;

 private:
  uint32_t plane_count_;
  std::vector<uint32_t> code_nodes_;
  std::vector<uint32_t> children_;  // By 2 * node index + side. A leaf is its own child. Empty unless the tree is deep.
};

}  // namespace exactsplit
