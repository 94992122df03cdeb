#include "jobs/train/tile_parts.h"

#include <algorithm>
#include <ranges>

namespace exactsplit {

SiblingWork plan_sibling_work(const Tree& tree, const SiblingSet& siblings, std::vector<ScoredNode> scored_nodes,
                              std::span<const ScoredNode> parents) {
  enum class LeafUse : uint8_t { kUnneeded, kCounted, kDerived };
  const auto count_leaf_rows = [&](size_t index) { return tree[siblings.leaves[index]].row_count; };
  std::vector<LeafUse> uses(siblings.leaves.size(), LeafUse::kUnneeded);
  const auto get_uses = [&](Range leaves) { return std::span(uses).subspan(leaves.begin, leaves.size()); };
  SiblingWork work{.scored_nodes = std::move(scored_nodes)};
  for (const ScoredNode& node : work.scored_nodes) std::ranges::fill(get_uses(node.leaves), LeafUse::kCounted);
  for (const ScoredNode& parent : parents) {
    if (std::ranges::count(get_uses(parent.leaves), LeafUse::kDerived) > 0) continue;
    const auto indices = std::views::iota(parent.leaves.begin, parent.leaves.end);
    uint64_t unneeded_row_count = 0;
    for (const size_t index : indices) {
      if (uses[index] == LeafUse::kUnneeded) unneeded_row_count += count_leaf_rows(index);
    }
    const uint32_t largest = std::ranges::max(indices, {}, count_leaf_rows);
    if (count_leaf_rows(largest) <= unneeded_row_count) continue;
    std::ranges::fill(get_uses(parent.leaves), LeafUse::kCounted);
    uses[largest] = LeafUse::kDerived;
    work.derived_leaves.push_back({largest, parent});
  }
  for (uint32_t index = 0; index < uses.size(); ++index) {
    if (uses[index] == LeafUse::kCounted) work.counted_leaves.push_back(index);
  }
  return work;
}

TileParts::TileParts(const Tree& tree, Range columns, std::span<const SiblingSet> sibling_sets, bool has_column_sums)
    : tree_(tree),
      columns_(columns),
      sibling_sets_(sibling_sets),
      has_column_sums_(has_column_sums),
      column_part_count_(has_column_sums ? 1 : 0) {
  for (const SiblingSet& siblings : sibling_sets) {
    column_part_count_ += siblings.scored_nodes.size();
    parent_count_ += siblings.parents.size();
  }
}

TileWork TileParts::plan_work(const PartSet& cached_parts) const {
  const auto is_cached = [&](size_t part) { return cached_parts.contains(part); };
  const auto is_column_cached = [&](size_t index) {
    return std::ranges::all_of(std::views::iota(get_first_node_part(index), get_first_node_part(index + 1)), is_cached);
  };
  TileWork work{.columns = columns_};
  while (!work.columns.empty() && is_column_cached(work.columns.begin)) ++work.columns.begin;
  while (!work.columns.empty() && is_column_cached(work.columns.end - 1)) --work.columns.end;
  const auto is_cached_in_all_columns = [&](const auto& get_part) {
    return std::ranges::all_of(std::views::iota(work.columns.begin, work.columns.end), is_cached, get_part);
  };
  work.has_column_sums =
      has_column_sums_ && !is_cached_in_all_columns([&](size_t index) { return get_column_sum_part(index); });
  size_t node_offset = 0;
  size_t parent_offset = 0;
  for (const SiblingSet& siblings : sibling_sets_) {
    std::vector<ScoredNode> missing_nodes;
    for (const ScoredNode& node : siblings.scored_nodes) {
      if (!is_cached_in_all_columns([&](size_t index) { return get_first_node_part(index) + node_offset; }))
        missing_nodes.push_back(node);
      ++node_offset;
    }
    std::vector<ScoredNode> held_parents;
    for (const ScoredNode& parent : siblings.parents) {
      if (is_cached_in_all_columns([&](size_t index) { return get_parent_part(index, parent_offset); }))
        held_parents.push_back(parent);
      ++parent_offset;
    }
    work.sibling_work.push_back(plan_sibling_work(tree_, siblings, std::move(missing_nodes), held_parents));
  }
  // Column sums share the reads of some node.
  const auto is_idle = [](const SiblingWork& siblings) { return siblings.counted_leaves.empty(); };
  if (work.has_column_sums && std::ranges::all_of(work.sibling_work, is_idle))
    work.sibling_work.front().counted_leaves = {0};
  return work;
}

}  // namespace exactsplit
