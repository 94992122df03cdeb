#include "render/runner_up_table.h"

#include <fmt/format.h>

#include "render/rule_text.h"

namespace exactsplit {
namespace {

std::string describe_gap(const PolicyNode& node, const PolicySplit& runner_up) {
  if (!node.split) return "-";
  const double gap = runner_up.gain - node.split->gain;
  if (node.split->gain <= 0) return fmt::format("{:+.4g}", gap);
  return fmt::format("{:+.4g} ({:+.1f}%)", gap, 100 * gap / node.split->gain);
}

}  // namespace

TextTable create_runner_up_table(const Policy& policy) {
  TextTable table;
  for (const PolicyNode& node : policy.nodes) {
    if (node.runner_ups.empty()) continue;
    if (table.empty()) table.push_back({"Node", "Rank", "Criterion", "Gain", "Gap", "Left branch"});
    const auto add_row = [&](const PolicySplit& split, const std::string& rank, const std::string& gap) {
      table.push_back({format_node_id(node), rank,
                       std::string(get_name(split.criterion.value_or(policy.settings.tree->criterion))),
                       fmt::format("{:.6g}", split.gain), gap, describe_branch(split, /*is_left=*/true)});
    };
    if (node.split) {
      add_row(*node.split, node.split->is_fixed ? "fixed" : "winner", "-");
    } else {
      const bool is_fixed = policy.settings.find_fixed_node(node.id, node.stratum) != nullptr;
      table.push_back({format_node_id(node), is_fixed ? "fixed" : "leaf", "-", "-", "-", "no split"});
    }
    size_t rank = node.split && !node.split->is_fixed ? 1 : 0;
    for (const PolicySplit& split : node.runner_ups) add_row(split, std::to_string(++rank), describe_gap(node, split));
  }
  return table;
}

}  // namespace exactsplit
