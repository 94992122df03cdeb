#include "render/allocation_text.h"

#include <fmt/ranges.h>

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

}  // namespace exactsplit
