#include "render/evaluation_text.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "render/allocation_text.h"
#include "render/monitoring_text.h"
#include "render/qini_text.h"
#include "render/randomization_text.h"
#include "render/rule_text.h"
#include "scoring/class_counts.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

std::string format_effective_rows(const Json& interval) {
  return interval.contains("effective_row_count")
             ? fmt::format("{:.0f}", interval.at("effective_row_count").get<double>())
             : "-";
}

TextTable build_leaf_table(const EvaluationView& evaluation) {
  TextTable table = {{"Leaf", "Rows", "Share", evaluation.has_treatments() ? "Pooled positive rate" : "Positive rate",
                      evaluation.policy.allocation ? "Treatment without limits" : "Treatment", "Uplift",
                      "95% interval"}};
  for (const PolicyNode& node : evaluation.policy.nodes) {
    if (node.split) continue;
    const Json& leaf = evaluation.result.at("leaves").at(table.size() - 1);
    const Json& uplift = leaf.at("uplift").at(node.treatment);
    table.push_back({format_node_id(node), leaf.at("row_count").dump(),
                     format_ratio(leaf.at("row_count"), evaluation.result.at("row_count")),
                     format_ratio(leaf.at("positive_count"), leaf.at("row_count")),
                     format_name(leaf.value("treatment", "")), format_estimate(uplift), format_bounds(uplift)});
    if (!evaluation.has_sums()) continue;
    constexpr size_t kShareIndex = 2;
    const Json& value = leaf.at("values").at(node.treatment);
    table.back()[kShareIndex] = format_share(leaf.at("share"));
    table.back()[kShareIndex + 1] = format_estimate(value);
    table.back().push_back(format_effective_rows(value));
    table.front()[kShareIndex + 1] = "Value";
  }
  if (evaluation.has_sums()) table.front().emplace_back("Effective rows");
  if (evaluation.has_treatments()) return table;
  const size_t column_count = std::ranges::find(table.front(), "Treatment") - table.front().begin();
  for (auto& row : table) row.resize(column_count);
  return table;
}

}  // namespace

bool EvaluationView::has_sums() const { return result.contains("roles"); }

bool EvaluationView::has_qini_curves() const { return result.contains("qini") && !result.at("qini").empty(); }

std::string format_share(double share) { return fmt::format("{:.2f}%", 100 * share); }

TextTable build_cutoff_table(const EvaluationView& evaluation) {
  constexpr size_t kShareIndex = 4;
  TextTable table = {{"Cutoff", "Node", "Selects", "Rows", "Share", "Positive rate", "Objective", "Constraints"}};
  for (size_t index = 0; index < evaluation.policy.cutoffs.size(); ++index) {
    const PolicyCutoff& rule = evaluation.policy.cutoffs[index];
    const auto settings = std::ranges::find(evaluation.policy.settings.cutoffs, rule.name, &CutoffSettings::name);
    const Json& result = evaluation.result.at("cutoffs").at(index);
    table.push_back({format_name(rule.name), format_node_id(rule.node, rule.stratum),
                     describe_selection(*settings, rule), result.at("row_count").dump(),
                     format_ratio(result.at("row_count"), result.at("scope_row_count")),
                     format_ratio(result.at("positive_count"), result.at("row_count")),
                     format_statistic(result.at("value")), describe_violations(result)});
    if (evaluation.has_sums()) table.back()[kShareIndex] = format_share(result.at("share"));
  }
  if (!evaluation.has_sums()) return table;
  for (auto& row : table) row.erase(row.begin() + kShareIndex + 1);
  return table;
}

std::string describe_roles(const Json& roles) {
  std::vector<std::string> sentences;
  if (roles.contains("outcome")) {
    std::vector<std::string> costs;
    for (const auto& [treatment, cost] : roles.at("costs").items()) {
      if (cost != 0) costs.push_back(fmt::format("{} {}", format_name(treatment), cost.get<double>()));
    }
    sentences.push_back(
        fmt::format("A payoff is the amount in {}, {}.", format_name(roles.at("outcome").value("column", "")),
                    costs.empty() ? "without costs" : fmt::format("minus the cost: {}", fmt::join(costs, ", "))));
  }
  if (roles.contains("weight_column"))
    sentences.push_back(
        fmt::format("Rows have the sampling weights in {}.", format_name(roles.value("weight_column", ""))));
  if (roles.contains("propensity_column"))
    sentences.push_back(fmt::format("Rows are weighted by the inverse of the propensities in {}.",
                                    format_name(roles.value("propensity_column", ""))));
  return fmt::to_string(fmt::join(sentences, " "));
}

std::string format_estimate(const Json& interval) {
  return interval.is_null() ? "-" : format_statistic(interval.at("estimate"));
}

std::string format_bounds(const Json& interval) {
  if (interval.is_null()) return "-";
  return fmt::format("[{}, {}]", format_statistic(interval.at("lower")), format_statistic(interval.at("upper")));
}

std::string describe_evaluated_rows(const EvaluationView& evaluation) {
  std::string text = evaluation.result.at("row_count").dump() + " rows";
  if (!evaluation.filter.empty()) {
    text += fmt::format(" with {} ({} filtered out)", describe_filter(evaluation.filter),
                        evaluation.result.at("filtered_row_count").dump());
  }
  return text;
}

std::string describe_training_overlap(const std::string& overlap) {
  if (overlap == "none") return "are a holdout: the input has the training rows, and the filter excludes them";
  if (overlap == "hidden_files") {
    return "cannot be compared with the training files, because the training job was removed";
  }
  if (overlap == "disjoint_filters") {
    return "are not verified as a holdout: the policy's filter does not select the training rows from this input, so "
           "the estimates may be optimistic";
  }
  if (overlap == "identical_counts") return "match the training counts, so the estimates are optimistic";
  if (overlap == "similar_counts")
    return "are closer to the training counts than new rows can be, so the estimates are optimistic";
  if (overlap == "shared_files") return "include training files, so the estimates are optimistic";
  if (overlap == "replaced_files") {
    return "are in files that replaced the training files, so the estimates are optimistic if a compaction or rewrite "
           "kept training rows";
  }
  return "are not verified as a holdout, and the estimates are optimistic if they include training rows";
}

bool has_default_payoffs(const Settings& settings) {
  return !settings.has_outcome() &&
         std::ranges::all_of(settings.payoffs, [](const auto& payoffs) { return payoffs[0] == 0 && payoffs[1] == 1; });
}

std::string describe_value_unit(const Settings& settings, const Json& result) {
  return has_default_payoffs(settings) && !result.contains("/roles/outcome"_json_pointer) ? "positive rate"
                                                                                          : "mean payoff";
}

std::string describe_violations(const Json& selection) {
  const std::vector<std::string> violations = selection.at("violations");
  if (violations.empty()) return selection.at("row_count") == 0 ? "-" : "met";
  return fmt::format("violates {}", fmt::join(violations, ", "));
}

std::string describe_best_single_treatment(const EvaluationView& evaluation) {
  const std::string name = evaluation.result.at("value").at("best_single_treatment");
  const std::vector<std::string>& names = evaluation.policy.settings.treatment.values;
  const uint32_t treatment = std::ranges::find(names, name) - names.begin();
  const auto has_treatment = [=](const PolicyNode* root) { return count_treatment_rows(root->counts, treatment) > 0; };
  return format_name(name) +
         (std::ranges::all_of(evaluation.policy.list_roots(), has_treatment) ? "" : " where tested");
}

TextTable build_value_table(const EvaluationView& evaluation) {
  const Json& values = evaluation.result.at("value");
  TextTable table = {{"Assignment",
                      fmt::format("Value ({})", describe_value_unit(evaluation.policy.settings, evaluation.result)),
                      "95% interval"}};
  if (evaluation.has_sums()) table.front().emplace_back("Effective rows");
  const auto add_interval = [&](const std::string& title, const Json& interval) {
    table.push_back({title, format_estimate(interval), format_bounds(interval)});
    if (evaluation.has_sums()) table.back().push_back(format_effective_rows(interval));
  };
  const auto add_row = [&](const std::string& title, const char* key) { add_interval(title, values.at(key)); };
  add_row(evaluation.has_treatments() ? "policy" : "all rows", "policy");
  if (!evaluation.has_treatments()) return table;
  add_row("control", "control");
  add_row(fmt::format("best single treatment ({})", describe_best_single_treatment(evaluation)), "best_single");
  if (evaluation.has_sums()) add_row("logged treatments", "logged");
  add_row("policy - control", "policy_minus_control");
  add_row("policy - best single treatment", "policy_minus_best_single");
  if (evaluation.has_sums()) add_row("policy - logged treatments", "policy_minus_logged");
  if (evaluation.policy.allocation)
    add_interval("tree without limits - control",
                 evaluation.result.at("unconstrained_value").at("policy_minus_control"));
  for (const Json& cutoff : evaluation.result.at("cutoff_values")) {
    const std::string title = "cutoff " + format_name(cutoff.value("name", ""));
    add_interval(title, cutoff.at("policy"));
    add_interval(title + " - control", cutoff.at("policy_minus_control"));
  }
  return table;
}

std::string render_evaluation_text(const EvaluationView& evaluation) {
  std::string text = fmt::format("Policy {} on {}; they {}\n", evaluation.result.value("policy", ""),
                                 describe_evaluated_rows(evaluation),
                                 describe_training_overlap(evaluation.result.at("training_overlap")));
  if (evaluation.has_sums()) text += describe_roles(evaluation.result.at("roles")) + "\n";
  if (evaluation.has_treatments()) text += describe_randomization(evaluation.result, evaluation.policy.settings) + "\n";
  if (const auto omission = describe_omitted_checks(evaluation.result)) text += *omission + "\n";
  text += align_columns(build_value_table(evaluation));
  if (evaluation.policy.allocation)
    text += align_columns(build_limit_table(evaluation)) + align_columns(build_allocation_table(evaluation));
  text += align_columns(build_leaf_table(evaluation));
  if (evaluation.has_qini_curves()) text += align_columns(build_qini_table(evaluation));
  if (!evaluation.policy.cutoffs.empty()) text += align_columns(build_cutoff_table(evaluation));
  text += align_columns(build_stability_table(evaluation.result.at("stability")));
  for (const Json& grouping : evaluation.result.at("groups")) text += align_columns(build_group_table(grouping));
  return text;
}

}  // namespace exactsplit
