#include "jobs/train/tree_grower.h"

#include <algorithm>
#include <deque>

#include "scoring/search/split_searcher.h"
#include "scoring/split/split_entry.h"

namespace exactsplit {

TreeGrower::TreeGrower(const SearchInput& search, uint32_t max_depth, TreePointer tree,
                       std::span<const uint32_t> leaves)
    : search_(search),
      features_by_name_(search.settings.features.size()),
      max_depth_(max_depth),
      tree_(std::move(tree)) {
  for (uint32_t index = 0; index < search.features.size(); ++index) {
    features_by_name_[search.find_name_index(index)] = search.features[index];
  }
  std::ranges::copy_if(leaves, std::back_inserter(frontier_),
                       [&](uint32_t index) { return is_searched((*tree_)[index]); });
}

uint32_t TreeGrower::get_complete_depth() const {
  uint32_t depth = max_depth_;
  for (const uint32_t index : frontier_) depth = std::min(depth, (*tree_)[index].get_depth());
  return depth;
}

bool TreeGrower::is_searched(const TreeNode& node) const {
  if (node.get_depth() >= max_depth_) return false;
  if (is_fixed(node)) return search_.settings.tree->runner_up_count > 0;
  return can_split_node(search_.get_node_settings(node), node.get_totals());
}

bool TreeGrower::is_fixed(const TreeNode& node) const {
  return search_.fixed_tree != nullptr && search_.fixed_tree->contains_node(node);
}

void TreeGrower::add_subtree(const Tree& guess, uint32_t node_index, SiblingSet& siblings) const {
  const TreeNode& node = guess[node_index];
  const bool has_search = is_searched(node);
  const size_t search_index = siblings.scored_nodes.size();
  const size_t first_leaf = siblings.leaves.size();
  if (has_search) siblings.scored_nodes.push_back({node_index, {first_leaf}});
  if (node.split) {
    add_subtree(guess, node.left_index, siblings);
    add_subtree(guess, node.left_index + 1, siblings);
    // The guess has counted this node in its candidates (journal/guess-histograms.md).
    if (const Range leaves{first_leaf, siblings.leaves.size()}; leaves.size() == 2)
      siblings.parents.push_back({node_index, leaves});
  } else {
    siblings.leaves.push_back(node_index);
  }
  if (has_search) siblings.scored_nodes[search_index].leaves.end = siblings.leaves.size();
}

std::vector<SiblingSet> TreeGrower::list_sibling_sets(const Tree& guess) const {
  std::vector<SiblingSet> sibling_sets;
  std::optional<uint32_t> previous_parent_index;
  for (const uint32_t node_index : frontier_) {
    if (guess[node_index].id == kRootNodeId) {
      add_subtree(guess, node_index, sibling_sets.emplace_back());
      continue;
    }
    const uint32_t parent_index = guess[node_index].parent_index;
    if (std::exchange(previous_parent_index, parent_index) == parent_index) continue;
    const TreeNode& parent = guess[parent_index];
    SiblingSet& siblings = sibling_sets.emplace_back();
    bool has_all_rows = true;
    for (const uint32_t index : {parent.left_index, parent.left_index + 1}) {
      // Only in the first pass below fixed splits can a sibling have a split.
      if ((*tree_)[index].split) {
        has_all_rows = false;
      } else {
        add_subtree(guess, index, siblings);
      }
    }
    if (has_all_rows) siblings.parents.push_back({parent_index, {0, siblings.leaves.size()}});
  }
  return sibling_sets;
}

void TreeGrower::add_unsearched_roots(std::vector<SiblingSet>& sibling_sets) const {
  for (const uint32_t index : tree_->list_roots()) {
    if (is_searched((*tree_)[index]) || search_.strata[index].treatments.size() == 1) continue;
    sibling_sets.push_back({.leaves = {index}, .scored_nodes = {{index, {0, 1}}}});
  }
}

uint64_t TreeGrower::count_pass_rows(const Tree& guess, std::span<const SiblingSet> sibling_sets) const {
  const std::vector<uint32_t> previous_indices = guess_ ? guess_->map_nodes(*tree_) : std::vector<uint32_t>();
  const uint64_t min_parent_rows = compute_min_parent_rows(search_.settings, search_.features);
  const auto was_previous_leaf = [&](const ScoredNode& parent) {
    if (parent.node_index >= previous_indices.size() || !(*tree_)[parent.node_index].split) return false;
    const TreeNode& counted = (*guess_)[previous_indices[parent.node_index]];
    return counted.id == guess[parent.node_index].id && !counted.split && counted.row_count >= min_parent_rows;
  };
  uint64_t row_count = 0;
  for (const SiblingSet& siblings : sibling_sets) {
    std::vector<ScoredNode> parents;
    std::ranges::copy_if(siblings.parents, std::back_inserter(parents), was_previous_leaf);
    for (const uint32_t index : plan_sibling_work(guess, siblings, siblings.scored_nodes, parents).counted_leaves)
      row_count += guess[siblings.leaves[index]].row_count;
  }
  return row_count;
}

std::unique_ptr<Step> TreeGrower::create_pass(TreePointer guess, PassOptions options) {
  std::vector<SiblingSet> sibling_sets = list_sibling_sets(*guess);
  if (options.checks_confounding && !guess_) add_unsearched_roots(sibling_sets);
  counted_row_count_ = count_pass_rows(*guess, sibling_sets);
  guess_ = std::move(guess);
  runner_up_count_ = options.runner_up_count;
  return create_pass_step({search_, guess_, std::move(sibling_sets)}, std::move(options));
}

LeafSplit TreeGrower::convert_split(uint32_t node_index, Split split) const {
  return {node_index,
          create_node_split(*features_by_name_.at(split.feature_index), split.bin, split.missing_goes_left,
                            split.criterion),
          std::move(split.left_counts),
          std::move(split.right_counts),
          std::move(split.left_sums),
          std::move(split.right_sums)};
}

std::optional<LeafSplit> TreeGrower::decide_node(const TreeNode& node, uint32_t node_index, ByteView entry) {
  const Settings& settings = search_.get_node_settings(node);
  const std::vector<Split> winners = decode_split_entry(entry);
  std::optional<Split> winner = is_fixed(node) ? std::nullopt : select_split(settings, winners);
  for (Split& split : select_runner_ups(settings, winners, winner, runner_up_count_)) {
    runner_ups_.push_back(convert_split(node_index, std::move(split)));
  }
  if (winner) return convert_split(node_index, *std::move(winner));
  return is_fixed(node) ? search_.fixed_tree->find_split(node, node_index) : std::nullopt;
}

std::vector<uint32_t> TreeGrower::apply_decision(const ResultEntries& decision) {
  // The indices of nodes whose rows are proven, in guess_ and in the new tree.
  std::deque<std::pair<uint32_t, uint32_t>> proven_nodes;
  for (const uint32_t index : frontier_) proven_nodes.emplace_back(index, index);
  std::vector<LeafSplit> splits;
  std::vector<uint32_t> split_indices;
  std::vector<uint32_t> unsearched_indices;
  for (; !proven_nodes.empty(); proven_nodes.pop_front()) {
    const auto [guess_index, node_index] = proven_nodes.front();
    const auto entry = decision.find(PassKey{PassEntryKind::kSplit, guess_index}.encode_key());
    const TreeNode& guessed_node = (*guess_)[guess_index];
    if (!is_searched(guessed_node)) continue;
    std::optional<LeafSplit> split =
        decide_node(guessed_node, node_index, entry == decision.end() ? ByteView() : ByteView(entry->second));
    if (!split) continue;
    for (const uint32_t side : {0, 1}) {
      const uint32_t child_index = tree_->size() + 2 * splits.size() + side;
      if (guessed_node.split && guessed_node.split->has_same_rule(split->split)) {
        proven_nodes.emplace_back(guessed_node.left_index + side, child_index);
      } else {
        unsearched_indices.push_back(child_index);
      }
    }
    splits.push_back(*std::move(split));
    split_indices.push_back(node_index);
  }
  tree_ = tree_->extend_tree(std::move(splits));
  std::erase_if(unsearched_indices, [&](uint32_t index) { return !is_searched((*tree_)[index]); });
  frontier_ = std::move(unsearched_indices);
  return split_indices;
}

}  // namespace exactsplit
