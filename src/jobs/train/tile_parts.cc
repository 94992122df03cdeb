#include "jobs/train/tile_parts.h"

#include <algorithm>
#include <ranges>

namespace exactsplit {

SiblingWork plan_sibling_work(const Tree& tree, const SiblingSet& siblings, std::vector<ScoredNode> scored_nodes,
                              bool has_parent) {
  const auto count_leaf_rows = [&](uint32_t index) { return tree[siblings.leaves[index]].row_count; };
  const auto indices = std::views::iota(0U, static_cast<uint32_t>(siblings.leaves.size()));
  SiblingWork work{.scored_nodes = std::move(scored_nodes)};
  uint64_t unneeded_row_count = 0;
  for (const uint32_t index : indices) {
    const auto has_leaf = [=](const ScoredNode& node) { return node.leaves.begin <= index && index < node.leaves.end; };
    if (std::ranges::any_of(work.scored_nodes, has_leaf)) {
      work.counted_leaves.push_back(index);
    } else {
      unneeded_row_count += count_leaf_rows(index);
    }
  }
  if (!has_parent || !siblings.parent_index) return work;
  const uint32_t largest = std::ranges::max(indices, {}, count_leaf_rows);
  if (count_leaf_rows(largest) <= unneeded_row_count) return work;
  work.derived_leaf = largest;
  work.counted_leaves.assign(indices.begin(), indices.end());
  std::erase(work.counted_leaves, largest);
  return work;
}

TileParts::TileParts(const Tree& tree, Range columns, std::span<const SiblingSet> sibling_sets, bool has_column_sums)
    : tree_(tree),
      columns_(columns),
      sibling_sets_(sibling_sets),
      has_column_sums_(has_column_sums),
      column_part_count_(has_column_sums ? 1 : 0) {
  for (const SiblingSet& siblings : sibling_sets) column_part_count_ += siblings.scored_nodes.size();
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
  for (const SiblingSet& siblings : sibling_sets_) {
    std::vector<ScoredNode> missing_nodes;
    for (const ScoredNode& node : siblings.scored_nodes) {
      if (!is_cached_in_all_columns([&](size_t index) { return get_first_node_part(index) + node_offset; }))
        missing_nodes.push_back(node);
      ++node_offset;
    }
    const bool has_parent =
        is_cached_in_all_columns([&](size_t index) { return get_parent_part(index, work.sibling_work.size()); });
    work.sibling_work.push_back(plan_sibling_work(tree_, siblings, std::move(missing_nodes), has_parent));
  }
  // Column sums share the reads of some node.
  const auto is_idle = [](const SiblingWork& siblings) { return siblings.counted_leaves.empty(); };
  if (work.has_column_sums && std::ranges::all_of(work.sibling_work, is_idle))
    work.sibling_work.front().counted_leaves = {0};
  return work;
}

}  // namespace exactsplit
