#include "scoring/policy/policy_check.h"

#include <algorithm>
#include <map>

#include "common/canonical_json.h"
#include "common/hash.h"
#include "model/split_rules.h"
#include "scoring/budget/allocation.h"
#include "scoring/cutoff/cutoff_objective.h"
#include "scoring/split/criteria.h"
#include "scoring/stratum.h"
#include "scoring/sums/sum_cutoff_search.h"
#include "scoring/treatment_assignment.h"

namespace exactsplit {
namespace {

[[noreturn]] void throw_edited(std::string_view subject, std::string_view contradiction) {
  throw_refused(
      "invalid policy: {}: {}\nthe policy was edited after training; to change its tree, run `exactsplit init --from` "
      "on the original, edit tree.fixed_splits, and run that job",
      subject, contradiction);
}

std::string describe_node(const PolicyNode& node) {
  return fmt::format("node {}{}", node.id, format_stratum_suffix(node.stratum));
}

std::string describe_cutoff(const PolicyCutoff& cutoff) {
  return fmt::format("cutoff {} of node {}{}", quote_text(cutoff.name), cutoff.node,
                     format_stratum_suffix(cutoff.stratum));
}

void check_subtree(const Policy& policy, const Stratum& stratum, const PolicyNode& node, uint32_t treatment) {
  const Settings& settings = *stratum.settings;
  if (node.treatment != stratum.treatments[treatment]) {
    throw_edited(describe_node(node), fmt::format("its treatment is {}, but its counts give {}",
                                                  quote_text(policy.settings.treatment.values[node.treatment]),
                                                  quote_text(settings.treatment.values[treatment])));
  }
  const FixedNode* fixed_node = policy.settings.find_fixed_node(node.id, node.stratum);
  if (fixed_node != nullptr && fixed_node->rule != std::optional<SplitRule>(node.split)) {
    throw_edited(describe_node(node), "its split differs from that in settings.tree.fixed_splits");
  }
  if (!node.split) return;
  const PolicyNode& left = *policy.find_node(2 * node.id, node.stratum);
  const PolicyNode& right = *policy.find_node(2 * node.id + 1, node.stratum);
  if (add_counts(left.counts, right.counts) != node.counts || add_sums(left.sums, right.sums) != node.sums) {
    throw_edited(describe_node(node), "its counts are not the sum of its children's");
  }
  const Totals left_totals = stratum.compact_totals(left.get_totals());
  const Totals right_totals = stratum.compact_totals(right.get_totals());
  if (!is_valid_child(settings, left_totals.counts) || !is_valid_child(settings, right_totals.counts)) {
    throw_edited(describe_node(node), "a child has fewer rows than min_leaf_rows or min_treatment_rows");
  }
  const Criterion criterion = node.split->criterion.value_or(settings.tree->criterion);
  if (const double gain = round_to_double(compute_gain(settings, criterion, left_totals, right_totals));
      gain != node.split->gain) {
    throw_edited(describe_node(node), fmt::format("its gain is {}, but its children's counts give {}",
                                                  format_number(node.split->gain), format_number(gain)));
  }
  check_subtree(policy, stratum, left, assign_treatment(settings, left_totals, treatment));
  check_subtree(policy, stratum, right, assign_treatment(settings, right_totals, treatment));
}

const CutoffSettings& get_cutoff_settings(const Policy& policy, const PolicyCutoff& cutoff) {
  return *std::ranges::find(policy.settings.cutoffs, cutoff.name, &CutoffSettings::name);
}

// Returns the objective of a cutoff with sums, over the declared treatments.
std::optional<ObjectiveValue> compute_stratum_objective(const Stratum& stratum, CutoffSettings settings,
                                                        TotalsView selection) {
  if (settings.treatment)
    settings.treatment = std::ranges::find(stratum.treatments, *settings.treatment) - stratum.treatments.begin();
  std::optional<ObjectiveValue> objective =
      compute_sum_objective(*stratum.settings, settings, stratum.compact_totals(selection));
  if (objective && objective->treatment) objective->treatment = stratum.treatments[*objective->treatment];
  return objective;
}

void check_cutoff(const Policy& policy, const PolicyCutoff& cutoff, const Stratum& stratum, TotalsView scope) {
  const CountSpan scope_counts = scope.counts;
  if (!std::ranges::equal(cutoff.counts, scope_counts, std::less_equal())) {
    throw_edited(describe_cutoff(cutoff), "its counts exceed the node's");
  }
  if ((cutoff.status == CutoffStatus::kSelected) != (count_rows(cutoff.counts) > 0)) {
    throw_edited(describe_cutoff(cutoff), fmt::format("its status is {}, but it counts {} rows",
                                                      get_name(cutoff.status), count_rows(cutoff.counts)));
  }
  const CutoffSettings& settings = get_cutoff_settings(policy, cutoff);
  const bool is_accepted =
      policy.settings.sums
          ? accepts_sum_selection(*stratum.settings, settings, scope, cutoff.get_totals())
          : SelectionConstraints(settings, count_rows(scope_counts), policy.settings.treatment.design_effect)
                .accepts_selection(count_rows(cutoff.counts), count_positives(cutoff.counts));
  if (is_accepted == (cutoff.status == CutoffStatus::kInfeasible)) {
    throw_edited(describe_cutoff(cutoff), "its status and counts contradict its constraints in settings.cutoffs");
  }
  const auto objective = policy.settings.sums
                             ? compute_stratum_objective(stratum, settings, cutoff.get_totals())
                             : compute_objective(policy.settings, settings, scope_counts, cutoff.counts);
  if (!objective || round_to_double(objective->value) != cutoff.value || objective->treatment != cutoff.treatment) {
    throw_edited(describe_cutoff(cutoff), "its value or treatment is not the one that its counts give");
  }
}

void check_edge(const SplitRule& rule, const Manifest& manifest, std::string_view subject) {
  const ManifestColumn* column = manifest.find_column(rule.feature);
  if (column == nullptr) throw_edited(subject, "the manifest has no column " + quote_text(rule.feature));
  if (!find_rule_bin(rule, *column)) throw_edited(subject, describe_unknown_edge(rule, *column));
}

}  // namespace

std::string compute_counts_digest(Policy policy) {
  for (PolicyNode& node : policy.nodes) {
    if (node.split) static_cast<SplitRule&>(*node.split) = {};
    for (SplitRule& rule : node.runner_ups) rule = {};
  }
  for (PolicyCutoff& cutoff : policy.cutoffs) cutoff.threshold.reset();
  if (policy.allocation) {
    for (LeafAllocation& leaf : policy.allocation->leaves) leaf.threshold.reset();
  }
  return compute_sha256(encode_policy(policy));
}

void check_policy_counts(const Policy& policy) {
  StratumCounts root_counts;
  Totals totals{ClassCounts(policy.settings.get_class_count()), SumVector(policy.nodes.front().sums.size())};
  for (const PolicyNode* root : policy.list_roots()) {
    if (count_treatment_rows(root->counts, 0) == 0) throw_edited(describe_node(*root), "it has no rows of the control");
    root_counts[root->stratum] = root->counts;
    if (policy.settings.sums && count_rows(totals.counts) + count_rows(root->counts) >= kSummedRowLimit)
      throw_edited(describe_node(*root), "it has more rows than a job can sum");
    totals = add_totals(totals, root->get_totals());
  }
  if (count_rows(totals.counts) != policy.row_count) {
    throw_edited("row_count",
                 fmt::format("it is {}, but the counts give {}", policy.row_count, count_rows(totals.counts)));
  }
  std::map<std::optional<std::string>, Stratum> strata = {
      {std::nullopt, create_strata(policy.settings, {{std::nullopt, totals.counts}}).front()}};
  for (Stratum& stratum : create_strata(policy.settings, root_counts)) {
    const PolicyNode& root = *policy.find_node(1, stratum.text);
    stratum.set_variance_prior(root.get_totals());
    check_subtree(policy, stratum, root,
                  assign_root_treatment(*stratum.settings, stratum.compact_totals(root.get_totals())));
    strata[stratum.text] = stratum;
  }
  for (const PolicyCutoff& cutoff : policy.cutoffs) {
    const PolicyNode* node = policy.find_node(cutoff.node, cutoff.stratum);
    check_cutoff(policy, cutoff, strata.at(cutoff.stratum), node != nullptr ? node->get_totals() : totals);
  }
  if (policy.allocation && !is_allocation_consistent(policy, create_strata(policy.settings, root_counts)))
    throw_edited("allocation", "its treatments, values and usages contradict its counts or settings.constraints");
}

void check_policy_edges(const Policy& policy, const Manifest& manifest) {
  for (const PolicyNode& node : policy.nodes) {
    if (node.split) check_edge(*node.split, manifest, describe_node(node));
  }
  for (const PolicyCutoff& cutoff : policy.cutoffs) {
    if (!cutoff.threshold) continue;
    check_edge({.feature = get_cutoff_settings(policy, cutoff).score, .threshold = *cutoff.threshold}, manifest,
               describe_cutoff(cutoff));
  }
  for (size_t index = 0; policy.allocation && index < policy.nodes.size(); ++index) {
    const std::optional<double> threshold = policy.allocation->leaves[index].threshold;
    if (!threshold) continue;
    check_edge({.feature = policy.settings.constraints->score.value(), .threshold = *threshold}, manifest,
               "the allocation of " + describe_node(policy.nodes[index]));
  }
}

void check_edges_of_hidden_manifest(const Policy& policy, const Manifest& manifest) {
  try {
    check_policy_edges(policy, manifest);
  } catch (const Error&) {
    throw_edited("manifest=" + policy.manifest,
                 "a split or threshold is no edge of that manifest of another user's job");
  }
}

void check_policy_origin(const Policy& policy, std::span<const PolicyEntry> entries,
                         const std::function<void()>& check_edges) {
  const std::string digest = compute_sha256(encode_policy(policy));
  if (std::ranges::count(entries, digest, &PolicyEntry::digest) > 0) return;
  check_edges();
  if (entries.empty()) return;
  if (entries.front().job_id.empty()) {
    throw_edited("digest=" + digest,
                 "a split or threshold differs from the policy that another user's job computed with the same counts");
  }
  throw_edited("digest=" + digest,
               fmt::format("a split or threshold differs from the policy that job {} computed with the same counts; "
                           "`exactsplit result {}` prints that",
                           entries.front().job_id, entries.front().job_id));
}

}  // namespace exactsplit
