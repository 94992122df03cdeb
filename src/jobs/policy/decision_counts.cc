#include "jobs/policy/decision_counts.h"

#include <algorithm>
#include <functional>

#include "scoring/policy/training_rows.h"

namespace exactsplit {

void accumulate_counts(CountSpan counts, ClassCounts& sums) {
  sums.resize(counts.size());
  std::ranges::transform(sums, counts, sums.begin(), std::plus());
}

DecisionCounts::DecisionCounts(const Policy& policy, const PolicyRouter& router, std::vector<ClassCounts> leaf_counts,
                               std::vector<ClassCounts> selection_counts)
    : leaves(std::move(leaf_counts)), selections(std::move(selection_counts)), scopes(selections.size()) {
  for (uint32_t node_index = 0; node_index < leaves.size(); ++node_index) {
    if (policy.nodes[node_index].split) continue;
    accumulate_counts(leaves[node_index], total);
    for (size_t cutoff_index = 0; cutoff_index < policy.settings.cutoffs.size(); ++cutoff_index) {
      accumulate_counts(leaves[node_index], scopes[router.get_rule_index(cutoff_index, node_index)]);
    }
  }
}

DecisionCounts round_decision_sizes(const Policy& policy, const PolicyRouter& router, std::span<const Rational> sizes) {
  const size_t node_count = policy.nodes.size();
  std::vector<ClassCounts> leaves(node_count, {0});
  std::vector<Rational> scope_sizes(policy.cutoffs.size());
  for (uint32_t index = 0; index < node_count; ++index) {
    if (policy.nodes[index].split) continue;
    leaves[index] = {round_row_count(sizes[index])};
    for (size_t cutoff_index = 0; cutoff_index < policy.settings.cutoffs.size(); ++cutoff_index)
      scope_sizes[router.get_rule_index(cutoff_index, index)] += sizes[index];
  }
  DecisionCounts counts(policy, router, std::move(leaves), std::vector<ClassCounts>(policy.cutoffs.size(), {0}));
  for (size_t index = 0; index < scope_sizes.size(); ++index) {
    if (scope_sizes[index] == 0) continue;
    const Rational share = sizes[node_count + index] / scope_sizes[index];
    counts.selections[index] = {round_row_count(share * count_rows(counts.scopes[index]))};
  }
  return counts;
}

DecisionCounts get_training_counts(const Policy& policy, const PolicyRouter& router) {
  if (const TrainingRowCounter counter(policy); counter.has_weights()) {
    std::vector<Rational> sizes;
    sizes.reserve(policy.nodes.size() + policy.cutoffs.size());
    for (const PolicyNode& node : policy.nodes) sizes.push_back(counter.compute_size(node.get_totals(), node.stratum));
    for (const PolicyCutoff& rule : policy.cutoffs)
      sizes.push_back(counter.compute_size(rule.get_totals(), rule.stratum));
    return round_decision_sizes(policy, router, sizes);
  }
  std::vector<ClassCounts> leaves(policy.nodes.size());
  std::ranges::transform(policy.nodes, leaves.begin(), [](const PolicyNode& node) {
    return node.split ? ClassCounts(node.counts.size()) : node.counts;
  });
  std::vector<ClassCounts> selections(policy.cutoffs.size());
  std::ranges::transform(policy.cutoffs, selections.begin(), &PolicyCutoff::counts);
  return {policy, router, std::move(leaves), std::move(selections)};
}

}  // namespace exactsplit
