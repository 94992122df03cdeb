#include "jobs/evaluate/evaluation.h"

#include <algorithm>
#include <map>

#include "common/canonical_json.h"
#include "jobs/evaluate/interval_estimate.h"
#include "jobs/policy/decision_monitoring.h"
#include "scoring/cutoff/cutoff_objective.h"
#include "scoring/payoff_table.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

// Estimates the mean payoff of all rows under an assignment of treatments. Each group pools the leaves of one stratum
// to which the policy assigns one treatment: a single leaf of a holdout often has no row of some treatment.
class ValueEstimator {
 public:
  ValueEstimator(const Policy& policy, const Settings& settings) : policy_(policy), settings_(settings) {}

  void add_rows(const std::optional<std::string>& stratum, uint32_t assigned_treatment, CountSpan counts,
                double variance_factor) {
    accumulate_counts(counts, total_counts_);
    if (count_rows(counts) == 0) return;
    const PolicyNode* root = policy_.find_node(1, stratum);
    accumulate_counts(counts, stratum_counts_[root]);
    accumulate_counts(counts, groups_[{root, assigned_treatment}]);
    factors_[{root, assigned_treatment}].add_rows(count_rows(counts), variance_factor);
  }

  [[nodiscard]] Json describe_values() const {
    const uint32_t best_treatment = find_best_treatment();
    return {{"policy", estimate_value(std::nullopt).convert_to_json()},
            {"control", estimate_value(0).convert_to_json()},
            {"best_single", estimate_value(best_treatment).convert_to_json()},
            {"best_single_treatment", settings_.treatment.values[best_treatment]},
            {"policy_minus_control", estimate_gain(0).convert_to_json()},
            {"policy_minus_best_single", estimate_gain(best_treatment).convert_to_json()}};
  }

 private:
  // A stratum gets the control instead of a treatment that it lacked in training.
  static uint32_t restrict_treatment(const PolicyNode* root, uint32_t treatment) {
    return count_treatment_rows(root->counts, treatment) > 0 ? treatment : 0;
  }

  [[nodiscard]] Rational get_weight(CountSpan counts) const {
    return divide_counts(count_rows(counts), count_rows(total_counts_));
  }

  // Without a `treatment` for all rows, each row gets the policy's.
  [[nodiscard]] IntervalEstimate estimate_value(std::optional<uint32_t> treatment) const {
    IntervalEstimate value(settings_);
    for (const auto& [key, counts] : groups_) {
      const auto [root, assigned] = key;
      value.add_mean_payoff(get_weight(counts), counts, treatment ? restrict_treatment(root, *treatment) : assigned,
                            factors_.at(key).compute_mean());
    }
    return value;
  }

  [[nodiscard]] IntervalEstimate estimate_gain(uint32_t baseline) const {
    IntervalEstimate gain(settings_);
    for (const auto& [key, counts] : groups_) {
      const auto [root, assigned] = key;
      gain.add_difference(get_weight(counts), counts, assigned, restrict_treatment(root, baseline),
                          factors_.at(key).compute_mean());
    }
    return gain;
  }

  // Weights the treatment's mean payoff in each stratum, or else over all rows.
  [[nodiscard]] Rational compute_pooled_value(uint32_t treatment) const {
    Rational value = 0;
    for (const auto& [root, counts] : stratum_counts_) {
      const uint32_t restricted = restrict_treatment(root, treatment);
      value += get_weight(counts) * (count_treatment_rows(counts, restricted) > 0
                                         ? compute_mean_payoff(settings_.payoffs, counts, restricted)
                                         : compute_mean_payoff(settings_.payoffs, total_counts_, treatment));
    }
    return value;
  }

  // A treatment that is absent from a group competes with its pooled value.
  [[nodiscard]] uint32_t find_best_treatment() const {
    std::map<Rational, uint32_t> treatments_by_value;
    for (uint32_t treatment = 0; treatment < settings_.get_treatment_count(); ++treatment) {
      if (count_treatment_rows(total_counts_, treatment) == 0) continue;
      const Rational pooled_value = compute_pooled_value(treatment);
      treatments_by_value.try_emplace(estimate_value(treatment).get_sum().value_or(pooled_value), treatment);
    }
    return treatments_by_value.rbegin()->second;
  }

  const Policy& policy_;
  const Settings& settings_;
  ClassCounts total_counts_;
  std::map<const PolicyNode*, ClassCounts> stratum_counts_;                         // By root.
  std::map<std::pair<const PolicyNode*, uint32_t>, ClassCounts> groups_;            // By root and assigned treatment.
  std::map<std::pair<const PolicyNode*, uint32_t>, PooledVarianceFactor> factors_;  // Of groups_.
};

// Returns the values of the assignment that gives the selected rows their rule's treatment, and all others the control.
// `factors` are the variance factors of the other rows and of the selected ones.
Json describe_cutoff_values(const Policy& policy, const Settings& settings, const DecisionCounts& counts,
                            Range rule_indices, const double* factors) {
  ValueEstimator estimator(policy, settings);
  for (size_t index = rule_indices.begin; index < rule_indices.end; ++index) {
    const PolicyCutoff& rule = policy.cutoffs[index];
    estimator.add_rows(rule.stratum, rule.treatment.value_or(0), counts.selections[index], factors[1]);
    estimator.add_rows(rule.stratum, 0, subtract_counts(counts.scopes[index], counts.selections[index]), factors[0]);
  }
  Json values = estimator.describe_values();
  values["name"] = policy.cutoffs[rule_indices.begin].name;
  return values;
}

Json describe_leaf(const Settings& settings, const PolicyNode& node, CountSpan counts, double variance_factor) {
  Json leaf = describe_leaf_rows(settings, node, counts);
  const auto list_uplifts = [&](const Settings& payoff_settings) {
    Json uplifts;
    for (uint32_t treatment = 0; treatment < settings.get_treatment_count(); ++treatment) {
      IntervalEstimate uplift(payoff_settings);
      uplift.add_difference(1, counts, treatment, 0, variance_factor);
      uplifts.push_back(uplift.convert_to_json());
    }
    return uplifts;
  };
  leaf["uplift"] = list_uplifts(settings);
  Settings rate_settings{.treatment = settings.treatment};
  rate_settings.payoffs.assign(settings.get_treatment_count(), {0, 1});
  if (settings.payoffs != rate_settings.payoffs) leaf["rate_uplift"] = list_uplifts(rate_settings);
  return leaf;
}

Json describe_selected_rows(const CutoffSettings& cutoff, const Json& threshold, CountSpan counts,
                            std::vector<std::string> violations) {
  if (!threshold.is_null() && count_rows(counts) < cutoff.min_selected_rows) {
    violations.insert(violations.begin(), "min_selected_rows");
  }
  return {{"threshold", threshold},
          {"row_count", count_rows(counts)},
          {"positive_count", count_positives(counts)},
          {"violations", violations}};
}

// Describes the selections of one rule of policy.cutoffs.
struct RuleEvaluator {
  const Settings& settings;
  const PolicyCutoff& rule;
  CountSpan scope_counts;
  const std::vector<double>& edges;
  std::vector<CountSpan> bins;
  CutoffSettings cutoff = *std::ranges::find(settings.cutoffs, rule.name, &CutoffSettings::name);

  // `threshold` is null for a rule that selects no row.
  [[nodiscard]] Json describe_selection(const Json& threshold, CountSpan counts) const {
    CutoffSettings without_evidence = cutoff;
    without_evidence.min_z_score = 0;  // A selection has a value even without evidence.
    const std::optional<ObjectiveValue> objective = compute_objective(settings, without_evidence, scope_counts, counts);
    Json selection = describe_selected_rows(cutoff, threshold, counts, list_violations(cutoff, scope_counts, counts));
    selection["value"] = objective ? Json(round_to_double(objective->value)) : Json();
    return selection;
  }

  // Also applies the requirements that only choose a threshold. So a point without violations is one that the search
  // would accept on these rows.
  [[nodiscard]] Json describe_curve_point(const Json& threshold, CountSpan counts) const {
    Json point = describe_selection(threshold, counts);
    Json& violations = point.at("violations");
    if (violations.empty() && !SelectionConstraints(cutoff, count_rows(scope_counts), settings.treatment.design_effect)
                                   .accepts_selection(count_rows(counts), count_positives(counts))) {
      violations.push_back("rate_z_score");
    }
    if (point.at("value").is_null()) {
      violations.push_back(cutoff.objective == Objective::kUplift ? "min_treatment_rows" : "objective");
    } else if (!compute_objective(settings, cutoff, scope_counts, counts)) {
      violations.push_back("min_z_score");
    }
    return point;
  }

  // Returns, in ascending order of their row counts, the first selection that reaches each percent of the scope, the
  // rule's own with its two neighbors, and the largest one.
  [[nodiscard]] Json describe_curve(uint64_t rule_row_count) const {
    const bool is_above = cutoff.select == Selection::kAbove;
    std::vector<size_t> nonempty_bins;
    for (size_t bin = 0; bin < bins.size(); ++bin) {
      if (count_rows(bins[bin]) > 0) nonempty_bins.push_back(bin);
    }
    if (is_above) std::ranges::reverse(nonempty_bins);
    const auto compute_percent = [this](uint64_t row_count) { return 100 * row_count / count_rows(scope_counts); };
    Json curve = Json::array();
    ClassCounts counts;
    for (size_t index = 0; index < nonempty_bins.size(); ++index) {
      const size_t bin = nonempty_bins[index];
      const uint64_t previous_row_count = count_rows(counts);
      accumulate_counts(bins[bin], counts);
      if (bin != nonempty_bins.back() && compute_percent(count_rows(counts)) == compute_percent(previous_row_count)) {
        const uint64_t next_row_count = count_rows(counts) + count_rows(bins[nonempty_bins[index + 1]]);
        if (rule_row_count < previous_row_count || rule_row_count > next_row_count) continue;
      }
      const bool is_unbounded = bin == (is_above ? 0 : edges.size());
      curve.push_back(
          describe_curve_point(is_unbounded ? "unbounded" : format_number(edges[is_above ? bin - 1 : bin]), counts));
    }
    return curve;
  }

  [[nodiscard]] Json describe_rule(CountSpan counts) const {
    Json result = describe_rule_rows(cutoff, rule, scope_counts, counts, list_violations(cutoff, scope_counts, counts));
    result["value"] = describe_selection(result.at("threshold"), counts).at("value");
    return result;
  }
};

}  // namespace

Json describe_count_values(const Policy& policy, const Settings& settings, std::span<const AssignedRows> groups) {
  ValueEstimator estimator(policy, settings);
  for (const AssignedRows& group : groups)
    estimator.add_rows(group.leaf->stratum, group.treatment, group.counts, group.variance_factor);
  return estimator.describe_values();
}

Json describe_leaf_rows(const Settings& settings, const PolicyNode& node, CountSpan counts) {
  Json leaf = {{"id", node.id},
               {"treatment", settings.treatment.values[node.treatment]},
               {"row_count", count_rows(counts)},
               {"positive_count", count_positives(counts)},
               {"counts", convert_counts_to_pairs(counts)}};
  if (node.stratum) leaf["stratum"] = *node.stratum;
  return leaf;
}

Json describe_rule_rows(const CutoffSettings& cutoff, const PolicyCutoff& rule, CountSpan scope_counts,
                        CountSpan counts, std::vector<std::string> violations) {
  Json threshold;
  if (rule.status == CutoffStatus::kSelected) threshold = rule.threshold ? format_number(*rule.threshold) : "unbounded";
  Json result = describe_selected_rows(cutoff, threshold, counts, std::move(violations));
  result.update({{"name", rule.name},
                 {"node", rule.node},
                 {"scope_row_count", count_rows(scope_counts)},
                 {"counts", convert_counts_to_pairs(counts)}});
  if (rule.stratum) result["stratum"] = *rule.stratum;
  return result;
}

Json build_evaluation(const Policy& policy, const Settings& settings, const PolicyCounter& counter,
                      const Counters& counters, const VarianceFactors& factors, bool has_curves) {
  const DecisionCounts counts = counter.get_decision_counts(counters);
  Json evaluation = {{"counts", convert_counts_to_pairs(counts.total)}, {"cutoffs", Json::array()}};
  ValueEstimator estimator(policy, settings);
  for (size_t index = 0; index < policy.nodes.size(); ++index) {
    const PolicyNode& node = policy.nodes[index];
    if (node.split) continue;
    estimator.add_rows(node.stratum, node.treatment, counts.leaves[index], factors[index]);
    evaluation["leaves"].push_back(describe_leaf(settings, node, counts.leaves[index], factors[index]));
  }
  evaluation["value"] = estimator.describe_values();
  evaluation["cutoff_values"] = Json::array();
  for (size_t index = 0; index < policy.settings.cutoffs.size(); ++index) {
    if (policy.settings.cutoffs[index].objective != Objective::kUplift) continue;
    evaluation["cutoff_values"].push_back(
        describe_cutoff_values(policy, settings, counts, counter.get_router().get_rule_indices(index),
                               &factors[get_selection_group(policy, index, /*is_selected=*/false)]));
  }
  evaluation.update(monitor_decisions(policy, counter.get_router(), counts));

  for (size_t index = 0; index < policy.cutoffs.size(); ++index) {
    const PolicyCutoff& rule = policy.cutoffs[index];
    RuleEvaluator evaluator{settings, rule, counts.scopes[index], counter.get_edges(index)};
    // The treatment is part of the saved rule, so it is not selected again on these rows.
    if (rule.treatment) evaluator.cutoff.treatment = rule.treatment;
    for (size_t bin = 0; bin <= evaluator.edges.size(); ++bin)
      evaluator.bins.push_back(counter.get_bin_counts(counters, index, bin));
    evaluation["cutoffs"].push_back(evaluator.describe_rule(counts.selections[index]));
    if (has_curves)
      evaluation["cutoffs"].back()["curve"] = evaluator.describe_curve(count_rows(counts.selections[index]));
  }
  return evaluation;
}

}  // namespace exactsplit
