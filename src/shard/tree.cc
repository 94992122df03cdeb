#include "shard/tree.h"

#include <numeric>
#include <utility>

namespace exactsplit {

NodeSplit create_node_split(const ManifestColumn& column, uint32_t bin, bool missing_goes_left, Criterion criterion) {
  const auto last_bin = static_cast<uint16_t>(bin);
  const uint16_t first_bin = column.kind == ColumnKind::kCategorical ? last_bin : 0;
  return {&column, {first_bin, last_bin, missing_goes_left}, criterion};
}

Tree::Tree(std::vector<ClassCounts> root_counts, std::vector<SumVector> root_sums) {
  root_sums.resize(root_counts.size());
  for (ClassCounts& counts : root_counts)
    add_node(kRootNodeId, size(), std::move(counts), std::move(root_sums[size()]));
}

void Tree::add_node(uint32_t id, uint32_t parent_index, ClassCounts counts, SumVector sums) {
  const uint64_t row_count = std::reduce(counts.begin(), counts.end());
  nodes_.push_back({.id = id,
                    .parent_index = parent_index,
                    .stratum_index = id == kRootNodeId ? parent_index : nodes_[parent_index].stratum_index,
                    .row_count = row_count,
                    .counts = std::make_shared<const ClassCounts>(std::move(counts)),
                    .sums = sums.empty() ? nullptr : std::make_shared<const SumVector>(std::move(sums))});
}

TreePointer Tree::extend_tree(std::vector<LeafSplit> splits) const {
  const auto tree = std::make_shared<Tree>(*this);
  tree->nodes_.reserve(nodes_.size() + 2 * splits.size());
  for (LeafSplit& split : splits) {
    TreeNode& node = tree->nodes_.at(split.node_index);
    node.split = split.split;
    node.left_index = tree->size();
    tree->add_node(2 * node.id, split.node_index, std::move(split.left_counts), std::move(split.left_sums));
    tree->add_node(2 * node.id + 1, split.node_index, std::move(split.right_counts), std::move(split.right_sums));
  }
  return tree;
}

std::vector<uint32_t> Tree::list_roots() const {
  std::vector<uint32_t> indices;
  for (uint32_t index = 0; index < size() && nodes_[index].id == kRootNodeId; ++index) indices.push_back(index);
  return indices;
}

std::vector<uint32_t> Tree::list_leaves() const {
  std::vector<uint32_t> indices;
  for (uint32_t index = 0; index < size(); ++index) {
    if (!nodes_[index].split) indices.push_back(index);
  }
  return indices;
}

std::vector<uint32_t> Tree::list_subtree(uint32_t node_index) const {
  std::vector<uint32_t> indices;
  for (std::vector<uint32_t> stack = {node_index}; !stack.empty();) {
    const TreeNode& node = nodes_[indices.emplace_back(stack.back())];
    stack.pop_back();
    if (node.split) stack.insert(stack.end(), {node.left_index + 1, node.left_index});
  }
  return indices;
}

std::vector<uint32_t> Tree::map_nodes(const Tree& other) const {
  std::vector<uint32_t> indices(other.size());
  std::iota(indices.begin(), indices.end(), 0);
  std::vector<bool> has_same_rows(other.size(), true);
  for (uint32_t index = 0; index < other.size(); ++index) {
    if (!other[index].split) continue;
    const TreeNode& node = nodes_[indices[index]];
    const bool is_shared = has_same_rows[index] && node.split && node.split->has_same_rule(*other[index].split);
    for (const uint32_t side : {0, 1}) {
      indices[other[index].left_index + side] = is_shared ? node.left_index + side : indices[index];
      has_same_rows[other[index].left_index + side] = is_shared;
    }
  }
  return indices;
}

}  // namespace exactsplit
