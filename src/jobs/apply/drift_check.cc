#include "jobs/apply/drift_check.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
#include <set>

#include "common/canonical_json.h"
#include "input/cells/value_text.h"
#include "render/monitoring_text.h"
#include "render/rule_text.h"
#include "render/sql_category_check.h"
#include "scoring/policy/training_rows.h"

namespace exactsplit {
namespace {

constexpr std::string_view kOverride =
    "If the difference is intended, pass --allow-drift (API: allow_drift) and a new output directory";

struct SplitCounts {
  double left_count;
  double row_count;
};

double compute_log_likelihood(SplitCounts counts) {
  const auto compute_term = [&](double count) { return count > 0 ? count * std::log(count / counts.row_count) : 0; };
  return compute_term(counts.left_count) + compute_term(counts.row_count - counts.left_count);
}

// Returns the Chernoff bound on the probability that two samples of one distribution differ at least this much.
double bound_probability(SplitCounts first, SplitCounts second) {
  const SplitCounts pooled{first.left_count + second.left_count, first.row_count + second.row_count};
  return std::exp(compute_log_likelihood(pooled) - compute_log_likelihood(first) - compute_log_likelihood(second));
}

size_t get_left_index(const Policy& policy, const PolicyNode& node) {
  return policy.find_node(2 * node.id, node.stratum) - policy.nodes.data();
}

std::vector<double> count_node_rows(const Policy& policy, const DecisionCounts& counts) {
  std::vector<double> row_counts(policy.nodes.size());
  for (size_t index = row_counts.size(); index-- > 0;) {
    const PolicyNode& node = policy.nodes[index];
    if (node.split) {
      const size_t left_index = get_left_index(policy, node);
      row_counts[index] = row_counts[left_index] + row_counts[left_index + 1];
    } else {
      row_counts[index] = static_cast<double>(count_rows(counts.leaves[index]));
    }
  }
  return row_counts;
}

double sum_counts(std::span<const double> counts) { return std::accumulate(counts.begin(), counts.end(), 0.0); }

void add_selection(std::array<uint64_t, 2> row_counts, std::vector<double>& sums) {
  sums.resize(2);
  sums[0] += row_counts[0];
  sums[1] += row_counts[1];
}

void add_selection(const DecisionCounts& counts, size_t rule_index, std::vector<double>& sums) {
  const uint64_t selected_count = count_rows(counts.selections[rule_index]);
  add_selection({selected_count, count_rows(counts.scopes[rule_index]) - selected_count}, sums);
}

std::vector<DecisionDistribution> list_distributions(const Policy& policy, const PolicyRouter& router,
                                                     const DecisionCounts& counts,
                                                     const AllocationCounts& allocation_counts) {
  std::vector<DecisionDistribution> distributions(1);
  for (size_t index = 0; index < policy.nodes.size(); ++index) {
    const PolicyNode& node = policy.nodes[index];
    if (!node.split) distributions.back()[node.stratum].push_back(count_rows(counts.leaves[index]));
  }
  for (size_t cutoff_index = 0; cutoff_index < policy.settings.cutoffs.size(); ++cutoff_index) {
    DecisionDistribution& selections = distributions.emplace_back();
    const Range rule_indices = router.get_rule_indices(cutoff_index);
    for (size_t index = rule_indices.begin; index < rule_indices.end; ++index)
      add_selection(counts, index, selections[policy.cutoffs[index].stratum]);
  }
  DecisionDistribution selections;
  for (size_t index = 0; index < allocation_counts.size(); ++index) {
    if (policy.allocation->leaves[index].threshold)
      add_selection(allocation_counts[index], selections[policy.nodes[index].stratum]);
  }
  if (!selections.empty()) distributions.push_back(std::move(selections));
  return distributions;
}

// Compares the batch with the training rows, whose strata are weighted as in the batch. `entry` has the members that
// name the distribution in "stability".
void check_distribution(const DecisionDistribution& batch, const DecisionDistribution& training, nlohmann::json entry) {
  const bool is_selection = !entry.at("cutoff").is_null() || entry.contains("score");
  std::vector<double> row_counts;
  std::vector<double> expected_counts;
  double squared_weight_sum = 0;
  for (const auto& [stratum, batch_counts] : batch) {
    const std::vector<double>& training_counts = training.at(stratum);
    const double training_row_count = sum_counts(training_counts);
    const double weight = sum_counts(batch_counts) / std::max(training_row_count, 1.0);
    if (weight == 0) continue;
    squared_weight_sum += weight * weight * training_row_count;
    const size_t offset = is_selection ? 0 : row_counts.size();
    row_counts.resize(offset + batch_counts.size());
    expected_counts.resize(row_counts.size());
    for (size_t index = 0; index < batch_counts.size(); ++index) {
      row_counts[offset + index] += batch_counts[index];
      expected_counts[offset + index] += weight * training_counts[index];
    }
  }
  if (row_counts.empty()) return;
  const double row_count = sum_counts(row_counts);
  const double effective_row_count = row_count * row_count / squared_weight_sum;  // Kish's effective sample size.
  for (double& count : expected_counts) count *= effective_row_count / row_count;
  const double psi = compute_psi(row_counts, expected_counts);
  const double max_psi = kMinSeverePsi + compute_psi_noise_limit(row_counts.size(), row_count, effective_row_count);
  if (psi <= max_psi) return;
  entry.update({{"psi", psi},
                {"selection_rate", row_counts[0] / row_count},
                {"training_selection_rate", expected_counts[0] / effective_row_count}});
  throw_refused(
      "the rows have severe drift: {}, and the limit for {} rows is {:.3f}; check that the columns have the units and "
      "codes of training. {}, or set another limit with --max-psi",
      describe_stability(entry), row_count, max_psi, kOverride);
}

}  // namespace

void check_category_matches(const Policy& policy, const DecisionCounts& counts,
                            std::span<const uint64_t> match_counts) {
  std::vector<size_t> split_indices;
  std::set<std::pair<std::string, std::string>> matched_categories;
  for (size_t index = 0; index < policy.nodes.size(); ++index) {
    const std::optional<PolicySplit>& split = policy.nodes[index].split;
    if (!split || !split->category) continue;
    split_indices.push_back(index);
    if (match_counts[index] > 0) matched_categories.emplace(split->feature, *split->category);
  }
  const TrainingRowCounter counter(policy);
  const std::vector<double> row_counts = count_node_rows(policy, counts);
  for (const size_t index : split_indices) {
    const PolicyNode& node = policy.nodes[index];
    if (matched_categories.contains({node.split->feature, *node.split->category})) continue;
    const size_t left_index = get_left_index(policy, node);
    const SplitCounts batch{row_counts[left_index], row_counts[index]};
    const auto [left_count, row_count] = counter.count_split_rows(node);
    const SplitCounts training{static_cast<double>(left_count), static_cast<double>(row_count)};
    // The left child of a rare category may consist mostly of missing cells, and then changes little.
    if (2 * batch.left_count * training.row_count >= training.left_count * batch.row_count) continue;
    if (bound_probability(batch, training) * split_indices.size() > kMaxFalseRefusalProbability) continue;
    throw_refused(
        "the rows have severe drift: column {} has the category {} in none of the {} rows of node {}, whose split sent "
        "{} of the training rows left; write the column as in training. {}",
        quote_text(node.split->feature), quote_excerpt(*node.split->category), batch.row_count,
        format_node_id(node.id, node.stratum), format_percentage(training.left_count / training.row_count), kOverride);
  }
}

std::vector<DecisionDistribution> list_training_distributions(const Policy& policy, const PolicyRouter& router) {
  return list_distributions(policy, router, get_training_counts(policy, router),
                            policy.allocation ? get_training_allocation_counts(policy) : AllocationCounts());
}

void check_severe_drift(const Policy& policy, const PolicyRouter& router, const DecisionCounts& counts,
                        const AllocationCounts& allocation_counts) {
  if (count_rows(counts.total) == 0) return;
  const std::vector<DecisionDistribution> batch = list_distributions(policy, router, counts, allocation_counts);
  const std::vector<DecisionDistribution> training = list_training_distributions(policy, router);
  for (size_t index = 0; index < batch.size(); ++index) {
    nlohmann::json entry = {{"cutoff", nullptr}};
    if (index > policy.settings.cutoffs.size()) {
      entry["score"] = policy.settings.constraints->score.value();
    } else if (index > 0) {
      entry["cutoff"] = policy.settings.cutoffs[index - 1].name;
    }
    check_distribution(batch[index], training[index], std::move(entry));
  }
}

}  // namespace exactsplit
