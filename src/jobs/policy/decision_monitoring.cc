#include "jobs/policy/decision_monitoring.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "model/constraint_settings.h"
#include "render/sql_drift_check.h"
#include "scoring/policy/training_rows.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr double kPsiScale = 1e6;
constexpr double kMinDriftPsi = 0.1;

// Returns {"psi", "has_drift"} for the row counts of the same categories now and in training.
Json compare_distributions(CountSpan row_counts, CountSpan training_row_counts) {
  const auto category_count = static_cast<double>(row_counts.size());
  const auto row_count = static_cast<double>(count_rows(row_counts));
  const auto training_row_count = static_cast<double>(count_rows(training_row_counts));
  if (row_count == 0) return {{"psi", 0}, {"has_drift", false}};
  const double psi = compute_psi(std::vector<double>(row_counts.begin(), row_counts.end()),
                                 std::vector<double>(training_row_counts.begin(), training_row_counts.end()));
  const double noise_limit = compute_psi_noise_limit(category_count, row_count, training_row_count);
  return {{"psi", std::round(psi * kPsiScale) / kPsiScale}, {"has_drift", psi > std::max(kMinDriftPsi, noise_limit)}};
}

std::vector<uint64_t> count_leaf_rows(const Policy& policy, const DecisionCounts& counts) {
  std::vector<uint64_t> row_counts;
  for (size_t index = 0; index < policy.nodes.size(); ++index) {
    if (!policy.nodes[index].split) row_counts.push_back(count_rows(counts.leaves[index]));
  }
  return row_counts;
}

// Returns the numbers of rows that the rules at `rule_indices` select and do not select.
std::array<uint64_t, 2> count_selected_rows(const DecisionCounts& counts, Range rule_indices) {
  uint64_t row_count = 0;
  for (size_t index = rule_indices.begin; index < rule_indices.end; ++index)
    row_count += count_rows(counts.selections[index]);
  return {row_count, count_rows(counts.total) - row_count};
}

Json compute_selection_rate(CountSpan row_counts) {
  return static_cast<double>(row_counts[0]) / std::max<uint64_t>(1, count_rows(row_counts));
}

// Each argument has the selected and the other rows.
Json compare_selections(CountSpan row_counts, CountSpan training_row_counts) {
  Json entry = compare_distributions(row_counts, training_row_counts);
  entry.update({{"selection_rate", compute_selection_rate(row_counts)},
                {"training_selection_rate", compute_selection_rate(training_row_counts)}});
  return entry;
}

ClassCounts sum_leaves_with_threshold(const Policy& policy, const AllocationCounts& counts) {
  ClassCounts sums;
  for (size_t index = 0; index < counts.size(); ++index) {
    if (policy.allocation->leaves[index].threshold) accumulate_counts(counts[index], sums);
  }
  return sums;
}

}  // namespace

double compute_psi(std::span<const double> row_counts, std::span<const double> training_row_counts) {
  const double added_count = static_cast<double>(row_counts.size()) * kPsiPseudocount;
  const double total = std::accumulate(row_counts.begin(), row_counts.end(), 0.0) + added_count;
  const double training_total =
      std::accumulate(training_row_counts.begin(), training_row_counts.end(), 0.0) + added_count;
  double psi = 0;
  for (size_t index = 0; index < row_counts.size(); ++index) {
    const double share = (row_counts[index] + kPsiPseudocount) / total;
    const double training_share = (training_row_counts[index] + kPsiPseudocount) / training_total;
    psi += (share - training_share) * std::log(share / training_share);
  }
  return psi;
}

double compute_psi_noise_limit(double category_count, double row_count, double training_row_count) {
  // Without drift, the index divided by 1 / n + 1 / m is about chi-squared with category_count - 1 degrees of freedom.
  return (2 * category_count + 10) * (1 / row_count + 1 / training_row_count);
}

std::vector<std::string> list_violations(const CutoffSettings& cutoff, CountSpan scope_counts,
                                         CountSpan selected_counts) {
  const uint64_t row_count = count_rows(selected_counts);
  std::vector<std::string> violations;
  const auto check_range = [&](const std::string& name, const Rational& minimum, const Rational& maximum,
                               uint64_t numerator, uint64_t denominator) {
    if (numerator < minimum * denominator) violations.push_back("min_" + name);
    if (numerator > maximum * denominator) violations.push_back("max_" + name);
  };
  check_range("selected_fraction", cutoff.min_selected_fraction, cutoff.max_selected_fraction,
              count_rows(selected_counts), count_rows(scope_counts));
  if (selected_counts.size() == 1) return violations;
  check_range("positive_rate", cutoff.min_positive_rate, cutoff.max_positive_rate, count_positives(selected_counts),
              row_count);
  return violations;
}

Json monitor_decisions(const Policy& policy, const PolicyRouter& router, const DecisionCounts& counts) {
  const DecisionCounts training_counts = get_training_counts(policy, router);
  Json stability =
      Json::array({compare_distributions(count_leaf_rows(policy, counts), count_leaf_rows(policy, training_counts))});
  stability.back()["cutoff"] = nullptr;
  Json violations = Json::array();
  for (size_t cutoff_index = 0; cutoff_index < policy.settings.cutoffs.size(); ++cutoff_index) {
    const CutoffSettings& cutoff = policy.settings.cutoffs[cutoff_index];
    const Range rule_indices = router.get_rule_indices(cutoff_index);
    stability.push_back(compare_selections(count_selected_rows(counts, rule_indices),
                                           count_selected_rows(training_counts, rule_indices)));
    stability.back()["cutoff"] = cutoff.name;
    for (size_t index = rule_indices.begin; index < rule_indices.end; ++index) {
      for (const std::string& constraint : list_violations(cutoff, counts.scopes[index], counts.selections[index])) {
        violations.push_back(
            {{"cutoff", cutoff.name}, {"node", policy.cutoffs[index].node}, {"constraint", constraint}});
        if (const auto& stratum = policy.cutoffs[index].stratum) violations.back()["stratum"] = *stratum;
      }
    }
  }
  return {{"stability", stability}, {"violations", violations}};
}

Rational compute_limit_usage(const LimitSettings& limit, std::span<const Rational> sizes) {
  Rational usage = 0;
  Rational total_size = 0;
  for (size_t treatment = 0; treatment < sizes.size(); ++treatment) {
    usage += limit.coefficients[treatment] * sizes[treatment];
    total_size += sizes[treatment];
  }
  return limit.kind == LimitKind::kCost || total_size == 0 ? usage : usage / total_size;
}

void monitor_limit(const Settings& settings, size_t index, const Rational& usage, Json& summary) {
  const LimitSettings& limit = settings.constraints->limits[index];
  if (usage <= limit.maximum) return;
  summary["violations"].push_back({{"cutoff", nullptr}, {"limit", index}, {"constraint", get_maximum_key(limit.kind)}});
}

Json describe_treatment_row_counts(const Settings& settings, std::span<const uint64_t> row_counts) {
  Json counts;
  for (size_t index = 0; index < row_counts.size(); ++index)
    counts[settings.treatment.values[index]] = row_counts[index];
  return counts;
}

AllocationCounts get_training_allocation_counts(const Policy& policy) {
  const TrainingRowCounter counter(policy);
  AllocationCounts counts(policy.nodes.size());
  for (size_t index = 0; index < counts.size(); ++index) {
    const PolicyNode& node = policy.nodes[index];
    if (node.split) continue;
    const auto count_training_rows = [&](TotalsView totals) {
      return round_row_count(counter.compute_size(totals, node.stratum));
    };
    const uint64_t selected_count = count_training_rows(policy.allocation->leaves[index].selection);
    counts[index] = {selected_count, count_training_rows(node.get_totals()) - selected_count};
  }
  return counts;
}

void monitor_thresholds(const Policy& policy, const AllocationCounts& counts, Json& summary) {
  const ClassCounts training_row_counts = sum_leaves_with_threshold(policy, get_training_allocation_counts(policy));
  if (count_rows(training_row_counts) == 0) return;
  Json entry = compare_selections(sum_leaves_with_threshold(policy, counts), training_row_counts);
  entry.update({{"cutoff", nullptr}, {"score", policy.settings.constraints->score.value()}});
  summary.at("stability").push_back(std::move(entry));
}

void monitor_limits(const Policy& policy, const AllocationCounts& counts, Json& summary) {
  const Settings& settings = policy.settings;
  std::vector<uint64_t> treatment_row_counts(settings.get_treatment_count());
  for (size_t index = 0; index < counts.size(); ++index) {
    const auto [selected_count, other_count] = counts[index];
    treatment_row_counts[policy.allocation->leaves[index].treatment] += selected_count;
    treatment_row_counts[0] += other_count;
  }
  summary["treatment_row_counts"] = describe_treatment_row_counts(settings, treatment_row_counts);
  const std::vector<Rational> sizes(treatment_row_counts.begin(), treatment_row_counts.end());
  for (size_t index = 0; index < settings.constraints->limits.size(); ++index) {
    const LimitSettings& limit = settings.constraints->limits[index];
    if (limit.kind != LimitKind::kRate) monitor_limit(settings, index, compute_limit_usage(limit, sizes), summary);
  }
}

}  // namespace exactsplit
