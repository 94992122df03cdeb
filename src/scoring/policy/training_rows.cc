#include "scoring/policy/training_rows.h"

#include <algorithm>

#include "scoring/class_counts.h"
#include "scoring/stratum.h"
#include "scoring/sum_estimates.h"

namespace exactsplit {

uint64_t round_row_count(const Rational& size) { return mpz_class(size + Rational(1, 2)).get_ui(); }

TrainingRowCounter::TrainingRowCounter(const Policy& policy) : policy_(policy) {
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

Rational TrainingRowCounter::compute_size(TotalsView totals, const std::optional<std::string>& stratum) const {
  if (!has_weights()) return count_rows(totals.counts);
  return rows_per_weight_.at(stratum) * convert_to_integer(sum_weights(totals.sums));
}

SplitRowCounts TrainingRowCounter::count_split_rows(const PolicyNode& node) const {
  const PolicyNode& left = *policy_.find_node(2 * node.id, node.stratum);
  return {round_row_count(compute_size(left.get_totals(), node.stratum)),
          std::max<uint64_t>(1, round_row_count(compute_size(node.get_totals(), node.stratum)))};
}

}  // namespace exactsplit
