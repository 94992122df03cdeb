#include "scoring/policy/training_rows.h"

#include <algorithm>
#include <numeric>
#include <span>

#include "scoring/class_counts.h"
#include "scoring/sum_estimates.h"

namespace exactsplit {
namespace {

// Returns integers that are proportional to 1 / A, or 0 for a treatment without rows.
std::vector<mpz_class> compute_precisions(std::span<const TreatmentSums> sums) {
  constexpr int kFractionBitCount = 16;
  const mpz_class numerator =
      convert_to_integer(std::ranges::max(sums, {}, &TreatmentSums::squared_weight).squared_weight)
      << kFractionBitCount;
  std::vector<mpz_class> precisions(sums.size());
  for (size_t treatment = 0; treatment < sums.size(); ++treatment) {
    if (sums[treatment].squared_weight > 0)
      precisions[treatment] = numerator / convert_to_integer(sums[treatment].squared_weight);
  }
  return precisions;
}

}  // namespace

uint64_t round_row_count(const Rational& size) { return mpz_class(size + Rational(1, 2)).get_ui(); }

mpz_class TrainingRowCounter::StratumScale::combine_weights(TotalsView totals) const {
  mpz_class weight;
  for (size_t treatment = 0; treatment < totals.sums.size(); ++treatment)
    weight += factors.at(treatment) * convert_to_integer(totals.sums[treatment].weight);
  return weight;
}

TrainingRowCounter::TrainingRowCounter(const Policy& policy) : policy_(policy) {
  if (!policy.settings.sums || !policy.settings.sums->weight_column) return;
  const bool has_propensities = policy.settings.sums->propensity_column.has_value();
  Rational total_size = 0;
  for (const PolicyNode* root : policy.list_roots()) {
    StratumScale& scale = scales_[root->stratum];
    scale.factors = has_propensities ? compute_precisions(root->sums) : std::vector<mpz_class>(root->sums.size(), 1);
    // With propensities, the rows of each treatment stand for the whole stratum.
    const mpz_class divisor =
        has_propensities ? std::accumulate(scale.factors.begin(), scale.factors.end(), mpz_class()) : 1;
    scale.rows_per_weight = 1 / Rational(std::max<mpz_class>(1, divisor));
    total_size += scale.rows_per_weight * scale.combine_weights(root->get_totals());
  }
  // A cutoff spans the strata only if their scales are equal.
  scales_.emplace(std::nullopt, scales_.begin()->second);
  for (auto& [stratum, scale] : scales_)
    scale.rows_per_weight *= total_size == 0 ? total_size : Rational(policy.row_count / total_size);
}

Rational TrainingRowCounter::compute_size(TotalsView totals, const std::optional<std::string>& stratum) const {
  if (!has_weights()) return count_rows(totals.counts);
  const StratumScale& scale = scales_.at(stratum);
  return scale.rows_per_weight * scale.combine_weights(totals);
}

SplitRowCounts TrainingRowCounter::count_split_rows(const PolicyNode& node) const {
  const PolicyNode& left = *policy_.find_node(2 * node.id, node.stratum);
  return {round_row_count(compute_size(left.get_totals(), node.stratum)),
          std::max<uint64_t>(1, round_row_count(compute_size(node.get_totals(), node.stratum)))};
}

}  // namespace exactsplit
