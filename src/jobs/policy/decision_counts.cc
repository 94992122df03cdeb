#include "jobs/policy/decision_counts.h"

#include <algorithm>
#include <functional>

#include "scoring/stratum.h"
#include "scoring/sum_estimates.h"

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

TrainingRowCounter::TrainingRowCounter(const Policy& policy) {
  if (!policy.settings.sums || !policy.settings.sums->weight_column) return;
  StratumCounts counts;
  for (const PolicyNode* root : policy.list_roots()) counts[root->stratum] = root->counts;
  Rational total_size = 0;
  for (const Stratum& stratum : create_strata(policy.settings, counts)) {
    const TotalsView root = policy.find_node(1, stratum.text)->get_totals();
    const Rational size = compute_population_size(*stratum.settings, root);
    rows_per_weight_[stratum.text] = size / std::max<mpz_class>(1, convert_to_integer(sum_weights(root.sums)));
    total_size += size;
  }
  // A cutoff spans the strata only if their factors are equal.
  rows_per_weight_.emplace(std::nullopt, rows_per_weight_.begin()->second);
  for (auto& [stratum, factor] : rows_per_weight_)
    factor *= total_size == 0 ? total_size : Rational(policy.row_count / total_size);
}

ClassCounts TrainingRowCounter::count_training_rows(TotalsView totals,
                                                    const std::optional<std::string>& stratum) const {
  if (rows_per_weight_.empty()) return {totals.counts.begin(), totals.counts.end()};
  return {
      mpz_class(rows_per_weight_.at(stratum) * convert_to_integer(sum_weights(totals.sums)) + Rational(1, 2)).get_ui()};
}

DecisionCounts get_training_counts(const Policy& policy, const PolicyRouter& router) {
  const TrainingRowCounter counter(policy);
  std::vector<ClassCounts> leaves(policy.nodes.size());
  std::ranges::transform(policy.nodes, leaves.begin(), [&](const PolicyNode& node) {
    ClassCounts counts = counter.count_training_rows(node.get_totals(), node.stratum);
    return node.split ? ClassCounts(counts.size()) : counts;
  });
  std::vector<ClassCounts> selections(policy.cutoffs.size());
  std::ranges::transform(policy.cutoffs, selections.begin(), [&](const PolicyCutoff& cutoff) {
    return counter.count_training_rows(cutoff.get_totals(), cutoff.stratum);
  });
  return {policy, router, std::move(leaves), std::move(selections)};
}

}  // namespace exactsplit
