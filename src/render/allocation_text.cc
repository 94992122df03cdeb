#include "render/allocation_text.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <vector>

#include "render/rule_text.h"
#include "scoring/class_counts.h"

namespace exactsplit {
namespace {

std::string describe_limit(const Settings& settings, const LimitSettings& limit) {
  if (limit.kind == LimitKind::kCost) return "total cost";
  if (limit.kind == LimitKind::kRate) return "rate of " + format_name(settings.constraints->rate_column.value());
  std::vector<std::string> names;
  for (size_t index = 0; index < limit.coefficients.size(); ++index) {
    if (limit.coefficients[index] != 0) names.push_back(format_treatment(settings, index));
  }
  return fmt::format("share of {}", fmt::join(names, ", "));
}

}  // namespace

std::string describe_threshold(const Settings& settings, double threshold, bool is_selected) {
  const CutoffSettings cutoff{.score = settings.constraints->score.value(), .select = settings.constraints->select};
  const PolicyCutoff rule{.status = CutoffStatus::kSelected, .threshold = threshold};
  return is_selected ? describe_selection(cutoff, rule) : describe_rejection(cutoff, rule);
}

std::string describe_leaf_allocation(const Policy& policy, size_t node_index) {
  const LeafAllocation& leaf = policy.allocation->leaves[node_index];
  const std::string treatment = format_treatment(policy.settings, leaf.treatment);
  const uint64_t row_count = count_rows(policy.nodes[node_index].counts);
  if (!leaf.threshold) return fmt::format("-> {} ({} rows, value {:.6g})", treatment, row_count, leaf.value);
  return fmt::format("-> {} if {} ({} of {} rows, value {:.6g}), else {}", treatment,
                     describe_threshold(policy.settings, *leaf.threshold, /*is_selected=*/true),
                     count_rows(leaf.selection.counts), row_count, leaf.value, format_treatment(policy.settings, 0));
}

std::string render_limits(const Policy& policy) {
  const Allocation& allocation = policy.allocation.value();
  std::string text = fmt::format(
      "\nConstraints\n  The value is the total payoff above the control's, estimated on the training rows.\n"
      "  value {:.6g}, bound {:.6g}, gap {:.6g}\n",
      allocation.value, allocation.bound, allocation.gap);
  for (size_t index = 0; index < allocation.limits.size(); ++index) {
    const LimitSettings& limit = policy.settings.constraints->limits[index];
    const auto& [usage, slack, shadow_price] = allocation.limits[index];
    text +=
        fmt::format("  {} <= {:g}: usage {:.6g}, slack {:.6g}, shadow price {:.6g}\n",
                    describe_limit(policy.settings, limit), round_to_double(limit.maximum), usage, slack, shadow_price);
  }
  return text;
}

TextTable build_limit_table(const EvaluationView& evaluation) {
  const Settings& settings = evaluation.policy.settings;
  TextTable table = {{"Limit", "Maximum", "Usage", "95% interval", "In training", "Status"}};
  for (const LimitSettings& limit : settings.constraints->limits) {
    const nlohmann::json& result = evaluation.result.at("limits").at(table.size() - 1);
    const nlohmann::json& slack = result.at("slack");
    const char* status = slack.is_null() ? "unknown" : "met";
    table.push_back({describe_limit(settings, limit), format_statistic(result.at("maximum")),
                     format_statistic(result.at("usage")), format_bounds(result.value("interval", nlohmann::json())),
                     format_statistic(result.at("training_usage")),
                     slack.is_number() && slack < 0 ? "violated" : status});
  }
  return table;
}

TextTable build_allocation_table(const EvaluationView& evaluation) {
  const Policy& policy = evaluation.policy;
  TextTable table = {{"Leaf", "Treatment", "Selects", "Rows", "Share of leaf", "Uplift", "95% interval"}};
  for (size_t index = 0; index < policy.nodes.size(); ++index) {
    if (policy.nodes[index].split) continue;
    const LeafAllocation& allocation = policy.allocation->leaves[index];
    const nlohmann::json& leaf = evaluation.result.at("leaves").at(table.size() - 1);
    const nlohmann::json& result = leaf.at("allocation");
    std::string selection = allocation.treatment == 0 ? "no rows" : "all rows";
    if (allocation.threshold)
      selection = describe_threshold(policy.settings, *allocation.threshold, /*is_selected=*/true);
    table.push_back({format_node_id(policy.nodes[index]), format_treatment(policy.settings, allocation.treatment),
                     selection, result.at("row_count").dump(),
                     format_ratio(result.at("row_count"), leaf.at("row_count")), format_estimate(result.at("uplift")),
                     format_bounds(result.at("uplift"))});
  }
  return table;
}

}  // namespace exactsplit
