#include "jobs/train/tree_grower.h"

#include <algorithm>
#include <deque>

#include "scoring/search/split_searcher.h"
#include "scoring/split/split_entry.h"

namespace exactsplit {
namespace {

// Retaining and subtracting cost time for each cell, and save time for each row. With more cells for each row than
// this, counting both children is as fast and needs no memory (journal/sibling-subtraction.md).
constexpr uint64_t kMaxRetainedCellsPerRow = 4;
// The histograms of one pass may displace cached bins from this fraction of the cache.
constexpr uint64_t kRetainedCacheDivisor = 4;

uint64_t compute_min_retained_rows(const SearchInput& search) {
  uint64_t bin_count = 0;
  for (const ManifestColumn* feature : search.features) bin_count += feature->get_bin_count();
  return bin_count * search.settings.get_class_count() / std::max<size_t>(1, search.features.size()) /
         kMaxRetainedCellsPerRow;
}

}  // namespace

TreeGrower::TreeGrower(const SearchInput& search, uint32_t max_depth, TreePointer tree,
                       std::span<const uint32_t> leaves)
    : search_(search),
      features_by_name_(search.settings.features.size()),
      max_depth_(max_depth),
      min_retained_rows_(compute_min_retained_rows(search)),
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

bool TreeGrower::is_retained(const TreeNode& node) const {
  return !node.split && node.get_depth() + 1 < max_depth_ && node.row_count >= min_retained_rows_;
}

void TreeGrower::add_subtree(const Tree& guess, uint32_t node_index, SiblingSet& siblings) const {
  const TreeNode& node = guess[node_index];
  const bool has_search = is_searched(node);
  const size_t search_index = siblings.searched_nodes.size();
  if (has_search) siblings.searched_nodes.push_back({node_index, {siblings.leaves.size()}, is_retained(node)});
  if (node.split) {
    add_subtree(guess, node.left_index, siblings);
    add_subtree(guess, node.left_index + 1, siblings);
  } else {
    siblings.leaves.push_back(node_index);
  }
  if (has_search) siblings.searched_nodes[search_index].leaves.end = siblings.leaves.size();
}

std::vector<SiblingSet> TreeGrower::list_sibling_sets(const Tree& guess) const {
  const std::vector<uint32_t> previous_indices = parents_ ? guess_->map_nodes(*tree_) : std::vector<uint32_t>();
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
    for (const uint32_t index : {parent.left_index, parent.left_index + 1}) {
      // Only in the first pass below fixed splits can a sibling have a split.
      if (!(*tree_)[index].split) add_subtree(guess, index, siblings);
    }
    if (!parents_) continue;
    siblings.parent_key = previous_indices[parent_index];
    const TreeNode& counted_parent = (*guess_)[siblings.parent_key];
    const auto largest =
        std::ranges::max_element(siblings.leaves, {}, [&](uint32_t index) { return guess[index].row_count; });
    if (counted_parent.id == parent.id && is_retained(counted_parent) && is_searched(guess[*largest])) {
      siblings.derived_leaf = largest - siblings.leaves.begin();
    }
  }
  return sibling_sets;
}

void TreeGrower::add_unsearched_roots(std::vector<SiblingSet>& sibling_sets) const {
  for (const uint32_t index : tree_->list_roots()) {
    if (is_searched((*tree_)[index]) || search_.strata[index].treatments.size() == 1) continue;
    sibling_sets.push_back({.leaves = {index}, .searched_nodes = {{index, {0, 1}}}});
  }
}

std::unique_ptr<Step> TreeGrower::create_pass(TreePointer guess, PassOptions options) {
  std::vector<SiblingSet> sibling_sets = list_sibling_sets(*guess);
  if (options.checks_confounding && !guess_) add_unsearched_roots(sibling_sets);
  guess_ = std::move(guess);
  runner_up_count_ = options.runner_up_count;
  counted_row_count_ = 0;
  bool retains_node = false;
  for (const SiblingSet& siblings : sibling_sets) {
    retains_node |= std::ranges::any_of(siblings.searched_nodes, &PassNode::is_retained);
    for (const uint32_t index : list_counted_leaves(siblings, true)) {
      counted_row_count_ += (*guess_)[siblings.leaves[index]].row_count;
    }
  }
  if (retains_node) {
    const JobContext& context = search_.source.get_context();
    retained_ = std::make_unique<ParentHistograms>(*context.cache, context.cluster.cache_bytes / kRetainedCacheDivisor);
  }
  return create_pass_step({search_, guess_, std::move(sibling_sets), parents_.get(), retained_.get()},
                          std::move(options));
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
  parents_ = std::move(retained_);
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
