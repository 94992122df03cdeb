#include "render/policy_text.h"

#include <fmt/ranges.h>

#include <numeric>
#include <ranges>

#include "render/allocation_text.h"
#include "render/evidence_text.h"
#include "render/rule_text.h"
#include "render/runner_up_table.h"
#include "scoring/sum_estimates.h"

namespace exactsplit {
namespace {

uint64_t sum_counts(CountSpan counts) { return std::reduce(counts.begin(), counts.end()); }

// Returns text such as "14.10% positive", or with sums, "mean payoff 12.5".
std::string describe_outcome(const Settings& settings, TotalsView totals, uint32_t treatment) {
  if (!settings.sums)
    return format_positive_rate({totals.counts.begin(), totals.counts.end()}, treatment) + " positive";
  if (count_treatment_rows(totals.counts, treatment) == 0) return "no rows";
  return fmt::format("mean payoff {:.6g}", round_to_double(compute_mean_value(settings, totals, treatment)));
}

// Returns text such as "-> apr_12 (310 rows, 14.10% positive, control 9.00% positive)".
std::string describe_decision(const Settings& settings, TotalsView totals, std::optional<uint32_t> treatment) {
  const uint64_t row_count = sum_counts(totals.counts);
  if (!settings.treatment.column) return fmt::format("({} rows, {})", row_count, describe_outcome(settings, totals, 0));
  if (!treatment) return fmt::format("({} rows)", row_count);
  const std::string control_rate =
      *treatment == 0 ? "" : fmt::format(", control {}", describe_outcome(settings, totals, 0));
  return fmt::format("-> {} ({} rows, {}{})", format_treatment(settings, *treatment), row_count,
                     describe_outcome(settings, totals, *treatment), control_rate);
}

std::string describe_leaf(const Policy& policy, const PolicyNode& node) {
  return policy.allocation ? describe_leaf_allocation(policy, &node - policy.nodes.data())
                           : describe_decision(policy.settings, node.get_totals(), node.treatment);
}

std::string render_summary(const Policy& policy) {
  const Settings& settings = policy.settings;
  std::string text = fmt::format("Rows       {}\n", policy.row_count);
  if (!settings.filter.empty()) {
    text += fmt::format("Filter     {} (removed {} more rows)\n", describe_filter(settings.filter),
                        policy.filtered_row_count);
  }
  if (settings.has_outcome()) {
    text += fmt::format("Outcome    {}, in units of {:g}; a payoff is that amount minus the treatment's cost\n",
                        format_name(settings.label.column), round_to_double(*settings.sums->resolution));
  } else {
    text += fmt::format("Label      {}: {} is positive\n", format_name(settings.label.column),
                        format_name(settings.label.values[1]));
  }
  if (settings.sums && settings.sums->weight_column)
    text += fmt::format("Weight     {}\n", format_name(*settings.sums->weight_column));
  if (settings.sums && settings.sums->propensity_column)
    text += fmt::format("Propensity {}\n", format_name(*settings.sums->propensity_column));
  if (settings.treatment.column) {
    text += fmt::format("Treatment  {}: {} (the first is the control)\n", format_name(*settings.treatment.column),
                        fmt::join(std::views::transform(settings.treatment.values, format_name), ", "));
  }
  if (settings.treatment.subject_column) {
    text +=
        fmt::format("Subjects   {}: every variance is multiplied by {}\n",
                    format_name(*settings.treatment.subject_column), round_to_double(settings.treatment.design_effect));
  }
  if (settings.treatment.strata) text += fmt::format("Strata     {}\n", format_name(*settings.treatment.strata));
  return text;
}

void append_subtree(const Policy& policy, const PolicyNode& node, std::string_view condition, std::string& text) {
  text.append(2 * std::bit_width(node.id), ' ').append(condition);
  if (!node.split) {
    text += fmt::format(": leaf {}{} {}\n", format_node_id(node), format_fixed_mark(policy.settings, node),
                        describe_leaf(policy, node));
    return;
  }
  // Runner-ups and `init --regrow` refer to inner nodes by id.
  if (lists_runner_ups(policy.settings, node.id) || !policy.settings.fixed_nodes.empty()) {
    text += fmt::format(": node {}{}", format_node_id(node), format_fixed_mark(policy.settings, node));
  }
  text += '\n';
  append_subtree(policy, *policy.find_node(2 * node.id, node.stratum), describe_branch(*node.split, /*is_left=*/true),
                 text);
  append_subtree(policy, *policy.find_node(2 * node.id + 1, node.stratum),
                 describe_branch(*node.split, /*is_left=*/false), text);
}

std::string render_leaves(const Policy& policy) {
  const bool shows_evidence = policy.settings.get_treatment_count() > 1 && !policy.allocation;
  std::string text = "\nLeaves\n";
  if (shows_evidence) text += fmt::format("  {}\n", describe_required_evidence(policy));
  for (const PolicyNode& node : policy.nodes) {
    if (node.split) continue;
    text += fmt::format("  leaf {}: {}\n    {}\n", format_node_id(node), describe_rule(policy, node),
                        describe_leaf(policy, node));
    if (shows_evidence) text += fmt::format("    {}\n", describe_evidence(policy, node));
  }
  return text;
}

std::string render_cutoff(const Policy& policy, const CutoffSettings& settings) {
  std::string text = fmt::format("\nCutoff {} ({})\n", format_name(settings.name), get_name(settings.objective));
  if (settings.objective == Objective::kUplift) text += fmt::format("  {}\n", kUpliftCutoffText);
  for (const PolicyCutoff& cutoff : policy.cutoffs) {
    if (cutoff.name != settings.name) continue;
    const std::string scope = settings.scope == Scope::kLeaf ? "leaf " + format_node_id(cutoff.node, cutoff.stratum)
                                                             : describe_stratum(policy.settings, cutoff.stratum);
    text += fmt::format("  {}: select {}", scope, describe_selection(settings, cutoff));
    if (cutoff.status == CutoffStatus::kSelected) {
      text +=
          fmt::format(" {}{}, value {:.6g}", describe_decision(policy.settings, cutoff.get_totals(), cutoff.treatment),
                      describe_replaced_treatment(policy, cutoff), cutoff.value);
    }
    text += '\n';
  }
  return text;
}

}  // namespace

std::string render_policy_text(const Policy& policy) {
  std::string text = render_summary(policy);
  if (!policy.allocation && assigns_only_control(policy)) text += fmt::format("\n{}\n", kNoEvidenceText);
  text += policy.settings.tree ? fmt::format("\nTree ({})\n", get_name(policy.settings.tree->criterion)) : "\nTree\n";
  for (const PolicyNode* root : policy.list_roots()) {
    append_subtree(policy, *root, describe_stratum(policy.settings, root->stratum), text);
  }
  text += render_leaves(policy);
  if (policy.allocation) text += render_limits(policy);
  for (const CutoffSettings& settings : policy.settings.cutoffs) text += render_cutoff(policy, settings);
  if (const TextTable table = create_runner_up_table(policy); !table.empty()) {
    text += fmt::format("\nRunner-ups\n  {}\n{}", kRunnerUpText, align_columns(table));
  }
  return text;
}

}  // namespace exactsplit
