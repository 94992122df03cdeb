#include "jobs/evaluate/moment_evaluation.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "jobs/checks/weight_check_step.h"
#include "jobs/evaluate/moment_estimator.h"
#include "jobs/policy/decision_monitoring.h"
#include "model/job.h"
#include "render/rule_text.h"
#include "scoring/sum_estimates.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

// The groups of rows to which a tree or a cutoff assigns treatments.
class Assignment {
 public:
  explicit Assignment(const Policy& policy) : policy_(policy) {}

  void add_group(const std::optional<std::string>& stratum, uint32_t treatment, const GroupMoments& group,
                 double variance_factor) {
    const std::pair key(policy_.find_node(1, stratum), treatment);
    accumulate_moments(group, groups_[key]);
    factors_[key].add_rows(count_rows(convert_to_totals(group).counts), variance_factor);
  }

  [[nodiscard]] Json describe_values(const Settings& settings, const GroupMoments& total) const {
    std::vector<GroupMoments> groups;
    std::vector<TreatmentPool> pools;
    std::vector<double> factors;
    for (const auto& [key, group] : groups_) {
      pools.push_back({{groups.size()}, key.second});
      groups.push_back(group);
      factors.push_back(factors_.at(key).compute_mean());
    }
    const MomentEstimator estimator(settings, std::move(groups), total, std::move(factors));
    const OptionalEstimate value = estimator.estimate_assignment(pools);
    const OptionalEstimate control = estimate_constant(estimator, 0);
    OptionalEstimate best_single = control;
    uint32_t best_treatment = 0;
    for (uint32_t treatment = 1; treatment < settings.get_treatment_count(); ++treatment) {
      OptionalEstimate candidate = estimate_constant(estimator, treatment);
      if (!candidate || (best_single && candidate->value <= best_single->value)) continue;
      best_single = std::move(candidate);
      best_treatment = treatment;
    }
    Json values = {{"policy", estimator.describe_interval(value)},
                   {"best_single_treatment", settings.treatment.values[best_treatment]}};
    const auto add_baseline = [&](const std::string& name, const OptionalEstimate& baseline, uint32_t candidate_count) {
      values[name] = estimator.describe_interval(baseline, candidate_count);
      values["policy_minus_" + name] =
          estimator.describe_interval(subtract_estimates(value, baseline), candidate_count);
    };
    add_baseline("control", control, 1);
    add_baseline("best_single", best_single, settings.get_treatment_count());
    add_baseline("logged", estimator.estimate_logged_value(), 1);
    return values;
  }

 private:
  // Pools whole strata only if a group lacks the treatment, because equal pools cancel in a difference. A stratum gets
  // the control instead of a treatment that it lacked in training.
  [[nodiscard]] OptionalEstimate estimate_constant(const MomentEstimator& estimator, uint32_t treatment) const {
    std::vector<TreatmentPool> group_pools;
    std::vector<TreatmentPool> stratum_pools;
    const PolicyNode* previous_root = nullptr;
    for (const auto& [key, group] : groups_) {
      const uint32_t restricted = count_treatment_rows(key.first->counts, treatment) > 0 ? treatment : 0;
      if (std::exchange(previous_root, key.first) != key.first) stratum_pools.push_back({{}, restricted});
      stratum_pools.back().group_indices.push_back(group_pools.size());
      group_pools.push_back({{group_pools.size()}, restricted});
    }
    OptionalEstimate estimate = estimator.estimate_assignment(group_pools);
    return estimate ? estimate : estimator.estimate_assignment(stratum_pools);
  }

  const Policy& policy_;
  std::map<std::pair<const PolicyNode*, uint32_t>, GroupMoments> groups_;           // By root and assigned treatment.
  std::map<std::pair<const PolicyNode*, uint32_t>, PooledVarianceFactor> factors_;  // Of groups_.
};

// Returns, for each of policy.cutoffs, the rows of its scope that it does not select.
std::vector<GroupMoments> list_remainders(const Policy& policy, const PolicyRouter& router,
                                          const std::vector<GroupMoments>& groups) {
  std::vector<GroupMoments> remainders(policy.cutoffs.size());
  for (uint32_t index = 0; index < policy.nodes.size(); ++index) {
    for (size_t cutoff = 0; cutoff < policy.settings.cutoffs.size() && !policy.nodes[index].split; ++cutoff)
      accumulate_moments(groups[index], remainders[router.get_rule_index(cutoff, index)]);
  }
  for (size_t index = 0; index < remainders.size(); ++index) {
    for (size_t treatment = 0; treatment < remainders[index].size(); ++treatment)
      remainders[index][treatment] -= groups[policy.nodes.size() + index][treatment];
  }
  return remainders;
}

class MomentEvaluator {
 public:
  MomentEvaluator(const Policy& policy, const Settings& settings, const std::vector<GroupMoments>& groups)
      : settings_(settings) {
    for (size_t index = 0; index < policy.nodes.size(); ++index) accumulate_moments(groups[index], total_);
    for (const RowMoments& moments : total_) row_count_ += moments.get_row_count();
  }

  [[nodiscard]] const GroupMoments& get_total() const { return total_; }

  // Returns the sums of k by label, as the counts of one treatment. An outcome has no positive label.
  [[nodiscard]] ClassCounts sum_label_weights(const GroupMoments& group) const {
    ClassCounts weights(count_classes(1));
    for (const RowMoments& moments : group)
      weights[kPositiveLabel] += settings_.has_outcome() ? 0 : moments.sampled.amount;
    weights[kNegativeLabel] = sum_sampling_weights(group) - weights[kPositiveLabel];
    return weights;
  }

  // Returns the rows that `group` would have among as many rows of the population as the job has.
  [[nodiscard]] Rational compute_population_rows(const GroupMoments& group) const {
    return divide_weights(sum_sampling_weights(group), sum_sampling_weights(total_)) * row_count_;
  }

  [[nodiscard]] Json describe_leaf(const PolicyNode& node, CountSpan counts, const GroupMoments& group,
                                   double variance_factor) const {
    Json leaf = describe_leaf_rows(settings_, node, counts);
    leaf["share"] = round_to_double(divide_weights(sum_sampling_weights(group), sum_sampling_weights(total_)));
    const MomentEstimator estimator(settings_, {group}, total_, {variance_factor});
    const OptionalEstimate control = estimator.estimate_assignment({{{0}, 0}});
    for (uint32_t treatment = 0; treatment < group.size(); ++treatment) {
      const OptionalEstimate value = estimator.estimate_assignment({{{0}, treatment}});
      leaf["values"].push_back(estimator.describe_interval(value));
      leaf["uplift"].push_back(
          estimator.describe_interval(treatment == 0 ? LinearEstimate() : subtract_estimates(value, control)));
    }
    return leaf;
  }

  // Returns null for an objective that weights do not define, or that needs a treatment without rows.
  [[nodiscard]] Json compute_objective(const CutoffSettings& cutoff, const PolicyCutoff& rule,
                                       const GroupMoments& selection) const {
    const double size = round_to_double(
        divide_weights(sum_sampling_weights(selection), settings_.sums->weight_column ? kWeightScale : 1));
    if (size == 0 || cutoff.objective == Objective::kVolume) return size;
    if (cutoff.objective != Objective::kProfit && cutoff.objective != Objective::kUplift) return nullptr;
    const MomentEstimator estimator(settings_, {selection}, total_);
    OptionalEstimate value = estimator.estimate_assignment({{{0}, 0}});
    if (rule.treatment) value = subtract_estimates(estimator.estimate_assignment({{{0}, *rule.treatment}}), value);
    return value ? Json(size * value->value) : Json();
  }

  static Rational divide_weights(Int128 part, Int128 total) {
    return Rational(convert_to_integer(part)) / convert_to_integer(std::max<Int128>(total, 1));
  }

 private:
  const Settings& settings_;
  GroupMoments total_;
  uint64_t row_count_ = 0;
};

}  // namespace

Totals convert_to_totals(const GroupMoments& group) {
  Totals totals{ClassCounts(count_classes(group.size())), {}};
  for (const RowMoments& moments : group) {
    totals.counts[get_class_index(totals.sums.size(), kNegativeLabel)] = moments.get_row_count();
    totals.sums.push_back(moments.weighted);
  }
  return totals;
}

Json describe_moment_values(const Policy& policy, const Settings& settings, std::span<const AssignedRows> groups,
                            const GroupMoments& total) {
  Assignment assignment(policy);
  for (const AssignedRows& group : groups)
    assignment.add_group(group.leaf->stratum, group.treatment, group.moments, group.variance_factor);
  return assignment.describe_values(settings, total);
}

Counters count_chunk_moments(const Policy& policy, const PolicyRouter& router, const Dataset& dataset,
                             const RoutedChunk& routed, const ChunkMoments& chunk) {
  const auto& [rows, classes, leaves] = routed;
  const std::vector<uint32_t> offsets = list_unfiltered_offsets(classes);
  std::vector groups(policy.nodes.size() + policy.cutoffs.size(), GroupMoments(policy.settings.get_treatment_count()));
  for (const uint32_t offset : offsets) chunk.add_row(offset, groups[leaves[offset]]);
  for (size_t index = 0; index < policy.settings.cutoffs.size(); ++index) {
    const std::vector<ScoreResult> results = router.compare_scores(dataset, rows, classes, index, leaves);
    for (const uint32_t offset : offsets) {
      if (results[offset] == ScoreResult::kSelected)
        chunk.add_row(offset, groups[policy.nodes.size() + router.get_rule_index(index, leaves[offset])]);
    }
  }
  return encode_moments(groups);
}

uint64_t count_policy_moment_counters(const Policy& policy) {
  return count_moment_counters(policy.nodes.size() + policy.cutoffs.size(), policy.settings.get_treatment_count());
}

Counters count_policy_moments(const JobContext& context, const Policy& policy, const PolicyRouter& router,
                              RowRange shard) {
  const auto count_chunk = [&](const RoutedChunk& routed, Counters& counters) {
    counters = count_chunk_moments(policy, router, *context.dataset, routed,
                                   ChunkMoments(context, routed.rows, routed.classes));
  };
  return sum_routed_counters(context, router, shard, count_policy_moment_counters(policy), count_chunk,
                             context.job->settings.list_summed_columns());
}

void check_support(const Settings& settings, std::span<const AssignedRows> groups) {
  constexpr size_t kMaxListedLeafCount = 10;
  if (!settings.sums->propensity_column) return;
  std::vector<std::string> findings;
  for (const auto& [leaf, treatment, counts, moments, variance_factor] : groups) {
    if (count_rows(counts) == 0 || count_treatment_rows(counts, treatment) > 0) continue;
    findings.push_back(fmt::format("none of the {} rows of leaf {} got its treatment {}", count_rows(counts),
                                   format_node_id(*leaf), quote_text(settings.treatment.values[treatment])));
    if (findings.size() == kMaxListedLeafCount) break;
  }
  if (findings.empty()) return;
  throw_invalid_input(
      "cannot estimate the policy's value: {}; use more rows, from a logging policy that gave each treatment a "
      "probability above 0",
      fmt::join(findings, ", and "));
}

void check_leaf_support(const Policy& policy, const Settings& settings, const DecisionCounts& counts) {
  if (policy.allocation) return;
  std::vector<AssignedRows> groups;
  groups.reserve(policy.nodes.size());
  for (const PolicyNode& node : policy.nodes) groups.push_back({&node, node.treatment, counts.leaves[groups.size()]});
  check_support(settings, groups);
}

void check_decision_weights(const Policy& policy, const Settings& settings, const PolicyRouter& router,
                            const std::vector<GroupMoments>& groups) {
  std::map<std::optional<std::string>, std::vector<Totals>> leaves_by_stratum;
  for (size_t index = 0; index < policy.nodes.size(); ++index)
    leaves_by_stratum[policy.nodes[index].stratum].push_back(convert_to_totals(groups[index]));
  for (const auto& [stratum, leaves] : leaves_by_stratum) {
    if (are_weights_unbalanced(settings, leaves))
      throw_unbalanced_weights(settings, "the policy's leaf" + format_stratum_suffix(stratum));
  }
  const std::vector<GroupMoments> remainders = list_remainders(policy, router, groups);
  for (size_t index = 0; index < policy.cutoffs.size(); ++index) {
    const PolicyCutoff& rule = policy.cutoffs[index];
    if (settings.treatment.strata && !rule.stratum) continue;  // Strata differ in their treatments.
    if (are_weights_unbalanced(
            settings, {convert_to_totals(groups[policy.nodes.size() + index]), convert_to_totals(remainders[index])}))
      throw_unbalanced_weights(settings, "the selection of cutoff " + quote_text(rule.name));
  }
}

Json build_moment_evaluation(const Policy& policy, const Settings& settings, const PolicyRouter& router,
                             const DecisionCounts& counts, const std::vector<GroupMoments>& groups,
                             const VarianceFactors& factors) {
  const MomentEvaluator evaluator(policy, settings, groups);
  const size_t node_count = policy.nodes.size();
  for (size_t index = 0; index < groups.size(); ++index) {
    const uint64_t row_count = count_rows(convert_to_totals(groups[index]).counts);
    const uint64_t expected =
        count_rows(index < node_count ? counts.leaves[index] : counts.selections[index - node_count]);
    if (row_count != expected)
      throw_internal("cannot sum group {}: row_count={}, expected {}", index, row_count, expected);
  }
  std::vector<ClassCounts> leaf_weights;
  std::vector<ClassCounts> selection_weights;
  std::vector<Rational> sizes;
  for (const GroupMoments& group : groups) {
    (sizes.size() < node_count ? leaf_weights : selection_weights).push_back(evaluator.sum_label_weights(group));
    sizes.push_back(evaluator.compute_population_rows(group));
  }
  // Constraints need exact ratios, and the noise of a stability index needs the number of rows.
  const DecisionCounts weights(policy, router, std::move(leaf_weights), std::move(selection_weights));
  Json evaluation = monitor_decisions(policy, router, weights);
  evaluation["stability"] =
      monitor_decisions(policy, router, round_decision_sizes(policy, router, sizes)).at("stability");
  evaluation.update({{"counts", convert_counts_to_pairs(counts.total)},
                     {"cutoffs", Json::array()},
                     {"cutoff_values", Json::array()}});

  Assignment tree(policy);
  for (size_t index = 0; index < node_count; ++index) {
    const PolicyNode& node = policy.nodes[index];
    if (node.split) continue;
    tree.add_group(node.stratum, node.treatment, groups[index], factors[index]);
    evaluation["leaves"].push_back(evaluator.describe_leaf(node, counts.leaves[index], groups[index], factors[index]));
  }
  evaluation["value"] = tree.describe_values(settings, evaluator.get_total());

  const std::vector<GroupMoments> remainders = list_remainders(policy, router, groups);
  for (size_t cutoff_index = 0; cutoff_index < settings.cutoffs.size(); ++cutoff_index) {
    const CutoffSettings& cutoff = settings.cutoffs[cutoff_index];
    const Range rule_indices = router.get_rule_indices(cutoff_index);
    Assignment assignment(policy);
    for (size_t index = rule_indices.begin; index < rule_indices.end; ++index) {
      const PolicyCutoff& rule = policy.cutoffs[index];
      const GroupMoments& selection = groups[node_count + index];
      const Int128 weight = sum_sampling_weights(selection);
      Json result = describe_rule_rows(cutoff, rule, counts.scopes[index], counts.selections[index],
                                       list_violations(cutoff, weights.scopes[index], weights.selections[index]));
      result["value"] = evaluator.compute_objective(cutoff, rule, selection);
      result["share"] =
          round_to_double(MomentEvaluator::divide_weights(weight, weight + sum_sampling_weights(remainders[index])));
      evaluation["cutoffs"].push_back(std::move(result));
      if (cutoff.objective != Objective::kUplift) continue;
      assignment.add_group(rule.stratum, rule.treatment.value_or(0), selection,
                           factors[get_selection_group(policy, cutoff_index, /*is_selected=*/true)]);
      assignment.add_group(rule.stratum, 0, remainders[index],
                           factors[get_selection_group(policy, cutoff_index, /*is_selected=*/false)]);
    }
    if (cutoff.objective != Objective::kUplift) continue;
    evaluation["cutoff_values"].push_back(assignment.describe_values(settings, evaluator.get_total()));
    evaluation["cutoff_values"].back()["name"] = cutoff.name;
  }
  return evaluation;
}

}  // namespace exactsplit
