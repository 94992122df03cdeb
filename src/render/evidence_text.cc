#include "render/evidence_text.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "render/rule_text.h"
#include "render/text_table.h"
#include "scoring/evidence.h"
#include "scoring/stratum.h"
#include "scoring/sum_estimates.h"
#include "scoring/treatment_assignment.h"

namespace exactsplit {
namespace {

std::string format_z_score(const Policy& policy, const PolicyNode& node, std::array<uint32_t, 2> treatments) {
  const CountSpan counts = node.counts;
  Settings settings{.format = policy.settings.format,
                    .treatment = policy.settings.treatment,
                    .payoffs = policy.settings.payoffs,
                    .sums = policy.settings.sums};
  if (settings.sums)
    settings.sums->variance_prior = compute_variance_prior(settings, policy.find_node(1, node.stratum)->get_totals());
  const auto [challenger, incumbent] = treatments;
  if (count_treatment_rows(counts, challenger) == 0 || count_treatment_rows(counts, incumbent) == 0) return "-";
  const double difference = round_to_double(compute_mean_payoff(settings, node.get_totals(), challenger) -
                                            compute_mean_payoff(settings, node.get_totals(), incumbent));
  const double variance = round_to_double(compute_difference_variance(settings, node.get_totals(), treatments));
  return fmt::format("{:.2f}", difference == 0 ? 0 : difference / std::sqrt(variance));
}

std::string describe_origin(const Policy& policy, const PolicyNode& node) {
  const PolicyNode* origin = &node;
  const PolicyNode* parent = find_parent(policy, node);
  for (; parent != nullptr && parent->treatment == node.treatment; parent = find_parent(policy, *parent))
    origin = parent;
  const uint32_t replaced = parent == nullptr ? 0 : parent->treatment;
  if (replaced == node.treatment) return "no treatment has enough evidence";
  return fmt::format("{} replaced {} {} at z = {}", format_treatment(policy.settings, node.treatment),
                     format_treatment(policy.settings, replaced),
                     origin == &node ? "here" : fmt::format("in node {}", format_node_id(*origin)),
                     format_z_score(policy, *origin, {node.treatment, replaced}));
}

std::string describe_root_evidence(const Policy& policy) {
  StratumCounts counts;
  for (const PolicyNode* root : policy.list_roots()) counts[root->stratum] = root->counts;
  std::set<double> z_scores;
  for (const Stratum& stratum : create_strata(policy.settings, counts)) {
    if (stratum.treatments.size() > 1) z_scores.insert(std::sqrt(get_root_squared_z_score(*stratum.settings)));
  }
  return fmt::format("z > {:.3g} to replace the control in node 1 ({}{})", fmt::join(z_scores, " or "),
                     policy.settings.treatment.strata ? "all rows of a stratum" : "all rows",
                     z_scores.size() > 1 ? "; higher with more treatments there" : "");
}

}  // namespace

bool assigns_only_control(const Policy& policy) {
  if (policy.allocation && std::ranges::any_of(policy.allocation->leaves, &LeafAllocation::treatment)) return false;
  return policy.settings.get_treatment_count() > 1 &&
         std::ranges::all_of(policy.nodes, [](const PolicyNode& node) { return node.split || node.treatment == 0; });
}

std::string describe_required_evidence(const Policy& policy) {
  const Settings& settings = policy.settings;
  const std::string text = "A treatment needs " + describe_root_evidence(policy);
  if (!settings.tree) return text + ".";
  return fmt::format("{}, and z > {:g} to replace the parent's in any other.", text,
                     round_to_double(settings.tree->min_z_score));
}

std::string describe_evidence(const Policy& policy, const PolicyNode& node) {
  const Settings& settings = policy.settings;
  const std::string origin = describe_origin(policy, node);
  const ClassCounts& root_counts = policy.find_node(1, node.stratum)->counts;
  if (count_treatment_rows(root_counts, 0) == count_rows(root_counts)) return "this stratum had only the control";
  for (uint32_t treatment = 0; treatment < settings.get_treatment_count(); ++treatment) {
    if (count_treatment_rows(root_counts, treatment) > 0 &&
        count_treatment_rows(node.counts, treatment) < settings.min_treatment_rows) {
      return origin + "; too few rows here to change it";
    }
  }
  ClassCounts other_counts = node.counts;
  clear_treatment_counts(other_counts, node.treatment);
  const uint32_t alternative = find_best_treatment(settings, {other_counts, node.sums});
  return fmt::format("{}; the best alternative here, {}, has z = {}", origin, format_treatment(settings, alternative),
                     format_z_score(policy, node, {alternative, node.treatment}));
}

std::string describe_replaced_treatment(const Policy& policy, const PolicyCutoff& rule) {
  const PolicyNode* node = policy.find_node(rule.node, rule.stratum);
  if (!rule.treatment || node == nullptr || node->split || node->treatment == rule.treatment) return "";
  return " instead of the leaf's " + format_treatment(policy.settings, node->treatment);
}

std::string format_positive_rate(const ClassCounts& counts, uint32_t treatment) {
  return format_ratio(count_positives(counts, treatment), count_treatment_rows(counts, treatment));
}

}  // namespace exactsplit
