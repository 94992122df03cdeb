#pragma once

#include <bit>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "counting/row_routing.h"
#include "model/manifest.h"
#include "model/policy.h"
#include "model/sums.h"

namespace exactsplit {

inline constexpr uint32_t kRootNodeId = 1;

// The split of one node, in bins.
struct NodeSplit {
  const ManifestColumn* column = nullptr;
  BinSplit bins;
  Criterion criterion = Criterion::kGini;  // Of its gain.
  bool is_fixed = false;

  [[nodiscard]] bool has_same_rule(const NodeSplit& other) const {
    return column == other.column && bins == other.bins;
  }
};

// Returns the split that sends `bin` left, and in a numeric column all lower bins too.
NodeSplit create_node_split(const ManifestColumn& column, uint32_t bin, bool missing_goes_left, Criterion criterion);

struct TreeNode {
  uint32_t id = kRootNodeId;   // The children are 2 * id and 2 * id + 1.
  uint32_t parent_index = 0;   // A root's own index.
  uint32_t left_index = 0;     // Of a split node. The right child follows it.
  uint32_t stratum_index = 0;  // Also the index of its root.
  uint64_t row_count = 0;
  std::shared_ptr<const ClassCounts> counts;  // Over the stratum's treatments. Shared by extensions of the tree.
  std::optional<NodeSplit> split;
  std::shared_ptr<const SumVector> sums;  // Like `counts`. Null in a job without sums.

  [[nodiscard]] TotalsView get_totals() const { return {*counts, sums ? SumSpan(*sums) : SumSpan()}; }

  [[nodiscard]] uint32_t get_depth() const { return std::bit_width(id) - 1; }
};

struct LeafSplit {
  uint32_t node_index = 0;
  NodeSplit split;
  ClassCounts left_counts;
  ClassCounts right_counts;
  SumVector left_sums;
  SumVector right_sums;
};

class Tree;
using TreePointer = std::shared_ptr<const Tree>;

// A tree whose nodes are identified by index. A child has a greater index than its parent, and a node keeps its index
// in every extension of the tree. The split columns must outlive it. Immutable.
class Tree {
 public:
  // Has one root for each stratum. `root_sums` is empty in a job without sums.
  explicit Tree(std::vector<ClassCounts> root_counts, std::vector<SumVector> root_sums = {});

  // Returns the tree in which the children of splits[i] have the indices from size() + 2 * i. A split may therefore
  // name a child of an earlier one.
  [[nodiscard]] TreePointer extend_tree(std::vector<LeafSplit> splits) const;

  [[nodiscard]] const TreeNode& operator[](size_t node_index) const { return nodes_[node_index]; }
  [[nodiscard]] uint32_t size() const { return nodes_.size(); }
  [[nodiscard]] std::vector<uint32_t> list_roots() const;
  [[nodiscard]] std::vector<uint32_t> list_leaves() const;
  // Returns the node and its descendants in preorder.
  [[nodiscard]] std::vector<uint32_t> list_subtree(uint32_t node_index) const;

  // Returns, for each node of `other`, the deepest node of this tree that the same rules lead to. It holds all the rows
  // of that node. The trees have the same roots.
  [[nodiscard]] std::vector<uint32_t> map_nodes(const Tree& other) const;

 private:
  void add_node(uint32_t id, uint32_t parent_index, ClassCounts counts, SumVector sums);

  std::vector<TreeNode> nodes_;
};

}  // namespace exactsplit
