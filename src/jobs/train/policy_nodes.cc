#include "jobs/train/policy_nodes.h"

#include <limits>

#include "scoring/split/criteria.h"
#include "scoring/treatment_assignment.h"

namespace exactsplit {
namespace {

PolicySplit build_policy_split(const Settings& settings, const NodeSplit& node_split, TotalsView left,
                               TotalsView right) {
  const auto& [column, bins, criterion, is_fixed] = node_split;
  PolicySplit split{{.feature = column->name, .missing_goes_left = bins.is_missing_left}};
  split.is_fixed = is_fixed;
  if (column->kind == ColumnKind::kCategorical) {
    split.category = column->categories.at(bins.last_bin);
  } else {
    split.threshold =
        bins.last_bin < column->edges.size() ? column->edges[bins.last_bin] : std::numeric_limits<double>::infinity();
  }
  split.gain = round_to_double(compute_gain(settings, criterion, left, right));
  if (settings.tree->criterion == Criterion::kAuto) split.criterion = criterion;
  return split;
}

}  // namespace

std::vector<uint32_t> list_nodes_in_policy_order(const Tree& tree) {
  std::vector<uint32_t> indices;
  for (const uint32_t root_index : tree.list_roots()) {
    indices.push_back(root_index);
    for (size_t position = indices.size() - 1; position < indices.size(); ++position) {
      const TreeNode& node = tree[indices[position]];
      if (node.split) indices.insert(indices.end(), {node.left_index, node.left_index + 1});
    }
  }
  return indices;
}

std::vector<PolicyNode> build_policy_nodes(const Settings& settings, StratumSpan strata, const Tree& tree,
                                           std::span<const LeafSplit> runner_ups) {
  std::vector<std::vector<PolicySplit>> node_runner_ups(tree.size());
  for (const auto& [index, split, left_counts, right_counts, left_sums, right_sums] : runner_ups) {
    node_runner_ups[index].push_back(build_policy_split(*strata[tree[index].stratum_index].settings, split,
                                                        {left_counts, left_sums}, {right_counts, right_sums}));
  }
  std::vector<PolicyNode> nodes;
  nodes.reserve(tree.size());
  std::vector<uint32_t> treatments(tree.size());
  for (const uint32_t index : list_nodes_in_policy_order(tree)) {
    const TreeNode& node = tree[index];
    const Stratum& stratum = strata[node.stratum_index];
    treatments[index] = node.id == kRootNodeId
                            ? assign_root_treatment(*stratum.settings, node.get_totals())
                            : assign_treatment(*stratum.settings, node.get_totals(), treatments[node.parent_index]);
    nodes.push_back({.id = node.id,
                     .counts = stratum.expand_counts(*node.counts, settings.get_class_count()),
                     .treatment = stratum.treatments[treatments[index]],
                     .stratum = stratum.text,
                     .runner_ups = std::move(node_runner_ups[index]),
                     .sums = stratum.expand_sums(node.get_totals().sums, settings.get_treatment_count())});
    if (!node.split) continue;
    nodes.back().split = build_policy_split(*stratum.settings, *node.split, tree[node.left_index].get_totals(),
                                            tree[node.left_index + 1].get_totals());
  }
  return nodes;
}

}  // namespace exactsplit
