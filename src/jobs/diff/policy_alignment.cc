#include "jobs/diff/policy_alignment.h"

#include <algorithm>

#include "common/canonical_json.h"
#include "common/error.h"
#include "jobs/evaluate/row_roles.h"
#include "scoring/stratum.h"

namespace exactsplit {
namespace {

void check_equal_setting(std::string_view key, const std::string& old_value, const std::string& new_value) {
  if (old_value == new_value) return;
  throw_refused("cannot compare the values of the policies: {} is {} in the old one, but {} in the new one", key,
                quote_text(old_value), quote_text(new_value));
}

void check_comparable_settings(const Settings& old_settings, const Settings& new_settings) {
  const TreatmentSettings& old_treatment = old_settings.treatment;
  const TreatmentSettings& new_treatment = new_settings.treatment;
  if (!old_treatment.column || !new_treatment.column) {
    throw_refused("cannot compare the values of the policies: expected both to have a treatment");
  }
  check_equal_setting("label.column", old_settings.label.column, new_settings.label.column);
  check_equal_setting("label.negative", old_settings.label.values[0], new_settings.label.values[0]);
  check_equal_setting("label.positive", old_settings.label.values[1], new_settings.label.values[1]);
  check_equal_setting("treatment.column", *old_treatment.column, *new_treatment.column);
  check_equal_setting("the control", old_treatment.values[0], new_treatment.values[0]);
  if (old_treatment.strata && new_treatment.strata) {
    check_equal_setting("treatment.strata", *old_treatment.strata, *new_treatment.strata);
  }
}

// Returns `old_settings` with the treatments and payoffs of both.
Settings merge_treatments(const Settings& old_settings, const Settings& new_settings) {
  Settings merged = old_settings;
  std::vector<std::string>& names = merged.treatment.values;
  bool has_changed_payoffs = false;
  for (uint32_t treatment = 0; treatment < new_settings.get_treatment_count(); ++treatment) {
    const size_t index = std::ranges::find(names, new_settings.treatment.values[treatment]) - names.begin();
    if (index == names.size()) {
      names.push_back(new_settings.treatment.values[treatment]);
      merged.payoffs.push_back(new_settings.payoffs[treatment]);
    }
    has_changed_payoffs |= merged.payoffs[index] != new_settings.payoffs[treatment];
    merged.payoffs[index] = new_settings.payoffs[treatment];
  }
  if (names.size() > kMaxTreatmentCount) {
    throw_refused("cannot compare the values of the policies: they have {} treatments, expected at most {}",
                  names.size(), kMaxTreatmentCount);
  }
  for (const std::string& name : names) {
    if (!has_changed_payoffs || std::ranges::count(new_settings.treatment.values, name) > 0) continue;
    throw_refused("cannot compare the values of the policies: their payoffs differ, and the new one has none for {}",
                  quote_text(name));
  }
  return merged;
}

void adopt_treatments(const Settings& merged, Policy& policy) {
  const std::vector<std::string>& names = merged.treatment.values;
  std::vector<uint32_t> merged_indices;
  merged_indices.reserve(policy.settings.get_treatment_count());
  for (const std::string& name : policy.settings.treatment.values) {
    merged_indices.push_back(std::ranges::find(names, name) - names.begin());
  }
  const auto expand_counts = [&](ClassCounts& counts) {
    ClassCounts expanded(merged.get_class_count());
    for (size_t index = 0; index < count_treatments(counts); ++index) {
      copy_treatment_counts(counts, index, expanded, merged_indices[index]);
    }
    counts = std::move(expanded);
  };
  const auto expand_sums = [&](SumSpan sums) {
    return Stratum{.treatments = merged_indices}.expand_sums(sums, merged.get_treatment_count());
  };
  for (PolicyNode& node : policy.nodes) {
    node.treatment = merged_indices[node.treatment];
    expand_counts(node.counts);
    node.sums = expand_sums(node.sums);
  }
  for (PolicyCutoff& rule : policy.cutoffs) {
    if (rule.treatment) rule.treatment = merged_indices[*rule.treatment];
    expand_counts(rule.counts);
    rule.sums = expand_sums(rule.sums);
  }
  if (policy.allocation) {
    for (LeafAllocation& leaf : policy.allocation->leaves) leaf.treatment = merged_indices[leaf.treatment];
  }
  for (CutoffSettings& cutoff : policy.settings.cutoffs) {
    if (cutoff.treatment) cutoff.treatment = merged_indices[*cutoff.treatment];
  }
  policy.settings.treatment.values = names;
  policy.settings.payoffs = merged.payoffs;
}

}  // namespace

Settings align_policies(Policy& old_policy, Policy& new_policy, const JsonField& parameters) {
  const std::vector<const Settings*> defaults = {&new_policy.settings, &old_policy.settings};
  const Settings old_settings = assign_row_roles(old_policy.settings, parameters, defaults);
  const Settings new_settings = assign_row_roles(new_policy.settings, parameters, defaults);
  check_comparable_settings(old_settings, new_settings);
  const Settings merged = merge_treatments(old_settings, new_settings);
  check_cost_treatments(merged, parameters);
  for (Policy* policy : {&old_policy, &new_policy}) adopt_treatments(merged, *policy);
  const bool has_old_strata = old_settings.treatment.strata && !new_settings.treatment.strata;
  Settings settings = (has_old_strata ? old_policy : new_policy).settings;
  settings.label = new_settings.label;
  settings.sums = new_settings.sums;
  settings.treatment.subject_column = new_settings.treatment.subject_column;
  return settings;
}

}  // namespace exactsplit
