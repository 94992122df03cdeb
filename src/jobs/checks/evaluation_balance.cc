#include "jobs/checks/evaluation_balance.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <utility>

#include "common/canonical_json.h"
#include "input/dataset.h"
#include "jobs/checks/byte_check_step.h"
#include "jobs/checks/column_coverage.h"
#include "jobs/checks/disjoint_filters.h"
#include "jobs/checks/outcome_filter.h"
#include "jobs/checks/weight_check_step.h"
#include "jobs/policy/row_chunks.h"
#include "model/constraint_settings.h"
#include "model/job.h"
#include "model/reader_rules.h"
#include "model/settings_fields.h"
#include "model/settings_json.h"
#include "model/text.h"
#include "scoring/randomization/confounding.h"
#include "shard/row_classes.h"

namespace exactsplit {
namespace {

constexpr std::string_view kEvaluationOption = "--no-balance-check";

// Some of the rows that pass the policy's filter, if any do, and the shards in which a filter cell is invalid, or else
// a label, treatment or amount is unreadable.
enum TrainingCounter : uint8_t { kTrainingRowCount, kFilterFailureCount, kClassFailureCount, kTrainingCounterCount };

Counters count_training_rows(const JobContext& context, RowRange shard) {
  Counters counters(kTrainingCounterCount);
  const auto try_count_rows = [&](TrainingCounter failure_counter, const auto& classify_rows) {
    try {
      const std::shared_ptr<const RowClasses> classes = classify_rows();
      counters[kTrainingRowCount] = classes->size() - std::ranges::count(*classes, kFilteredRowClass);
      return true;
    } catch (const Error& error) {
      if (error.get_kind() != ErrorKind::kRefused) throw;
      ++counters[failure_counter];
      return false;
    }
  };
  try_count_rows(kClassFailureCount, [&] { return get_valid_row_classes(context, shard); });
  if (counters[kTrainingRowCount] > 0) return counters;
  try_count_rows(kFilterFailureCount, [&] {
    const auto classes = std::make_shared<RowClasses>(shard.size());
    mark_filtered_rows(context, shard, *classes);
    return classes;
  });
  return counters;
}

}  // namespace

BalanceOptions parse_balance_options(const JsonField& parameters) {
  BalanceOptions options;
  if (const auto member = parameters.find_member("check_balance")) options.checks_balance = member->get_boolean();
  if (const auto member = parameters.find_member("independent_rows"))
    options.has_independent_rows = member->get_boolean();
  if (const auto member = parameters.find_member("excluded_columns"))
    options.excluded_columns = parse_omitted_columns(*member);
  return options;
}

// Unless no row passes the job's filter, it contradicts no condition that it has itself, or whose column it lacks.
bool may_link_training_rows(const nlohmann::json& parameters, const Job& job) {
  if (!parameters.value("check_balance", true) || parameters.value("independent_rows", false)) return false;
  const auto may_contradict_job = [&](const nlohmann::json& condition) {
    bool has_column = false;
    for (const FilterCondition& own_condition : job.settings.filter) {
      if (convert_condition_to_json(own_condition) == condition) return false;
      has_column = has_column || condition.at("column") == own_condition.column;
    }
    return has_column;
  };
  return std::ranges::any_of(std::array{"policy", "old_policy"}, [&](const char* key) {
    const auto filter = "/" + std::string(key) + "/settings/filter";
    return std::ranges::any_of(parameters.value(nlohmann::json::json_pointer(filter), nlohmann::json::array()),
                               may_contradict_job);
  });
}

EvaluationBalance::EvaluationBalance(const JobContext& context, const Policy& policy)
    : context_(context), policy_(policy), options_(parse_balance_options(JsonField(context.parameters, "parameters"))) {
  for (const PolicyNode* root : policy.list_roots()) scan_.check.strata.push_back(root->stratum);
}

std::unique_ptr<Step> EvaluationBalance::create_stratum_step(SpellingVariants spelling_variants,
                                                             ProgressRange progress) const {
  if (!policy_.settings.treatment.strata) return nullptr;
  const PolicyRouter router(policy_, spelling_variants, *context_.store);
  return std::make_unique<CounterStep>("strata", progress, [this, router](RowRange shard) {
    visit_classified_chunks(context_, shard, {&policy_.settings.treatment.strata.value(), 1},
                            [&](RowRange rows, std::span<const uint8_t> classes) {
                              std::ignore = router.find_roots(*context_.dataset, rows, classes);
                            });
    const auto classes = get_row_classes(context_, shard);
    const std::vector<uint8_t> stratum_indices = scan_.check.list_stratum_indices(context_, shard);
    const size_t class_count = policy_.settings.get_class_count();
    Counters totals(scan_.check.strata.size() * class_count);
    for (size_t row = 0; row < classes->size(); ++row) {
      if ((*classes)[row] == kFilteredRowClass) continue;
      ++totals[(stratum_indices.empty() ? 0 : stratum_indices[row] * class_count) + (*classes)[row]];
    }
    return totals;
  });
}

bool EvaluationBalance::may_lack_uncounted_columns() const {
  return !context_.job->settings.filter.empty() &&
         reader_rules::kUncountedAbsentColumns.applies_to(context_.dataset->get_reader_version());
}

std::vector<std::string> EvaluationBalance::list_partial_columns() const {
  const size_t file_count = context_.dataset->list_file_rows().size();
  std::vector<std::string> names;
  for (const auto& [name, column] : schema_) {
    if (column.file_count < file_count) names.push_back(name);
  }
  return names;
}

void EvaluationBalance::apply_schema_decision(const ResultEntries& decision, std::span<const Policy* const> policies) {
  schema_ = read_schema_decision(decision);
  if (!may_lack_uncounted_columns() || list_partial_columns().empty()) select_columns(policies);
}

std::unique_ptr<Step> EvaluationBalance::create_coverage_step(ProgressRange progress) const {
  return schema_.empty() ? nullptr : create_column_coverage_step(context_, list_partial_columns(), progress);
}

void EvaluationBalance::apply_coverage_decision(const ResultEntries& decision,
                                                std::span<const Policy* const> policies) {
  const Counters counters = CounterStep::read_decision(decision);
  const std::vector<std::string> names = list_partial_columns();
  const size_t file_count = context_.dataset->list_file_rows().size();
  for (size_t index = 0; index < names.size(); ++index) {
    if (counters.at(index) == 0) schema_.at(names[index]).file_count = file_count;
  }
  select_columns(policies);
}

void EvaluationBalance::select_columns(std::span<const Policy* const> policies) {
  check_outcome_filter(context_.job->settings, scan_.totals, kEvaluationOption);
  std::set<std::string> required_names;
  std::set<std::string> other_names;
  for (const Policy* policy : policies) {
    const Settings& settings = policy->settings;
    required_names.insert(settings.features.begin(), settings.features.end());
    for (const CutoffSettings& cutoff : settings.cutoffs) required_names.insert(cutoff.score);
    if (const auto score = get_constraint_score(settings)) required_names.insert(*score);
    if (const auto rate_column = get_rate_column(settings)) options_.excluded_columns.insert(*rate_column);
    other_names.insert(settings.treatment.check_columns.begin(), settings.treatment.check_columns.end());
    for (const FilterCondition& condition : settings.filter) other_names.insert(condition.column);
    options_.excluded_columns.insert(settings.treatment.after_columns.begin(), settings.treatment.after_columns.end());
  }
  for (const FilterCondition& condition : context_.job->settings.filter) {
    other_names.insert(condition.column);
    // A label that --outcome replaces was recorded after the treatment too.
    const bool is_replaced_label = condition.column != context_.job->settings.label.column &&
                                   std::ranges::any_of(policies, [&](const Policy* policy) {
                                     return policy->settings.label.column == condition.column;
                                   });
    if (!is_replaced_label && !options_.excluded_columns.contains(condition.column)) continue;
    throw_refused(
        "cannot estimate uplift: the filter uses column {}, which {} "
        "after the treatment, so the selected rows are not randomized; remove that condition ({} skips this "
        "check)",
        quote_text(condition.column),
        is_replaced_label ? "is the policy's label and so was recorded"
                          : "treatment.after_columns or --exclude declares as recorded",
        kEvaluationOption);
  }

  const InputSchema schema = std::exchange(schema_, {});
  const size_t file_count = context_.dataset->list_file_rows().size();
  const TreatmentSettings& treatment = policy_.settings.treatment;
  // Training accepts the same files.
  const bool may_lack_features = may_lack_uncounted_columns();
  std::set<std::string> visited_names;
  // A treatment that works always depends on the label. The names in a CSV header are trimmed.
  std::set<std::string, std::less<>> role_names = {std::string(trim_text(treatment.column.value()))};
  const auto add_roles = [&](const Settings& settings) {
    role_names.emplace(trim_text(settings.label.column));
    for (const std::string& name : settings.list_summed_columns()) role_names.emplace(trim_text(name));
  };
  add_roles(context_.job->settings);
  for (const Policy* policy : policies) add_roles(policy->settings);
  const auto add_column = [&](const std::string& name) {
    if (!visited_names.insert(name).second || role_names.contains(trim_text(name))) return;
    const auto column = schema.find(name);
    if (options_.excluded_columns.contains(name) && !required_names.contains(name)) {
      excluded_columns_.insert(name);
    } else if (column == schema.end() ||
               column->second.file_count < (may_lack_features && required_names.contains(name) ? 1 : file_count) ||
               !column->second.has_cell_keys() || !context_.dataset->is_column_unambiguous(name)) {
      unchecked_columns_.insert(name);
    } else {
      scan_.check.column_names.push_back(name);
    }
  };
  std::ranges::for_each(required_names, add_column);
  scan_.required_count = scan_.check.column_names.size();
  std::ranges::for_each(other_names, add_column);
  scan_.named_count = scan_.check.column_names.size();
  if (treatment.strata) visited_names.insert(*treatment.strata);
  std::ranges::for_each(std::views::keys(schema), add_column);
}

std::unique_ptr<Step> EvaluationBalance::create_training_count_step(const Policy& policy, ProgressRange progress) {
  if (options_.has_independent_rows || !are_filters_disjoint(policy.settings, context_.job->settings)) return nullptr;
  Job job = *context_.job;
  job.settings.filter = policy.settings.filter;
  JobContext* training_context = &training_context_.emplace(context_);
  training_context->traits = {};  // Its classes then make no read skip a row group.
  training_context->job = std::make_shared<const Job>(std::move(job));
  return std::make_unique<CounterStep>("confounding", progress,
                                       std::bind_front(count_training_rows, std::cref(*training_context)));
}

// Training refuses invalid cells, so rows that have some are not all training rows. The result's "training_overlap"
// then says that the holdout is not verified.
void EvaluationBalance::apply_training_count_decision(const ResultEntries& decision) {
  const Counters counters = CounterStep::read_decision(decision);
  if (counters[kTrainingRowCount] == 0 || counters[kFilterFailureCount] > 0) return;
  if (context_.job->settings.treatment.subject_column) {
    overlap_.emplace(context_, training_context_.value());
  } else if (counters[kClassFailureCount] == 0) {
    scan_.training_context = training_context_;
  }
}

std::unique_ptr<Step> EvaluationBalance::create_overlap_step(double progress) const {
  return overlap_ ? overlap_->create_step(progress) : nullptr;
}

std::unique_ptr<Step> EvaluationBalance::create_level_step(double progress) const {
  return scan_.create_level_step(context_, progress);
}

std::unique_ptr<Step> EvaluationBalance::create_scan_step(ProgressRange progress) {
  scan_.identify_rows(context_);
  return create_column_scan_step(context_, scan_, progress);
}

void EvaluationBalance::apply_scan_decision(const ResultEntries& decision) {
  results_ = read_column_scan_decision(decision);
  for (const ColumnResults& column : results_) findings_.push_back(decode_findings(column.findings));
  if (scan_.named_count > 1) scorer_.emplace(context_, scan_, results_);
  if (!context_.job->settings.has_weights()) return check_findings(/*has_checked_bytes=*/false);
  if (!options_.has_independent_rows) check_dependent_rows(scan_.check, scan_.required_count, findings_);
}

std::unique_ptr<Step> EvaluationBalance::create_weight_step(ProgressRange progress) const {
  if (!context_.job->settings.has_weights()) return nullptr;
  return create_weight_check_step(context_, scan_, progress, findings_);
}

void EvaluationBalance::apply_weight_decision(const ResultEntries& decision) {
  keep_weight_check_decision(context_, scan_, decision);
  for (size_t index = 0; index < findings_.size(); ++index) {
    findings_[index].excess = decision.contains(index) ? 1 : 0;
    if (decision.contains(index)) findings_[index].checked_byte_count = 0;
  }
  check_findings(/*has_checked_bytes=*/false);
}

std::unique_ptr<Step> EvaluationBalance::create_byte_step(ProgressRange progress) const {
  return create_byte_check_step(context_, scan_, findings_, progress);
}

void EvaluationBalance::apply_byte_decision(const ResultEntries& decision) {
  apply_byte_check_decision(decision, findings_);
  check_findings(/*has_checked_bytes=*/true);
}

void EvaluationBalance::check_findings(bool has_checked_bytes) {
  if (!has_checked_bytes && std::ranges::any_of(findings_, &ColumnFindings::checked_byte_count)) return;
  std::vector<std::string> confounded_names;
  bool has_optional_column = false;
  for (size_t index = 0; index < results_.size(); ++index) {
    if (findings_[index].is_confounded()) {
      confounded_names.push_back(quote_text(scan_.check.column_names[index]));
      has_optional_column = index >= scan_.required_count;
    } else {
      scan_.keep_passed_column(context_, index, std::move(results_[index]));
    }
  }
  results_ = {};
  if (!context_.job->settings.has_weights())
    return check_column_findings(scan_.check, scan_.required_count, findings_, options_.has_independent_rows);
  if (confounded_names.empty()) return;
  throw_unbalanced_weights(context_.job->settings, fmt::format("column {}", fmt::join(confounded_names, ", ")),
                           has_optional_column
                               ? "; if a column was recorded after the treatment, pass --exclude COLUMN, "
                                 "or list it in treatment.after_columns when training"
                               : "");
}

std::unique_ptr<Step> EvaluationBalance::create_joint_step(ProgressRange progress) const {
  return scorer_ ? scorer_->create_step(progress) : nullptr;
}

void EvaluationBalance::apply_joint_decision(const ResultEntries& decision) {
  const std::optional<JointImbalance> imbalance = scorer_.value().apply_decision(decision);
  if (!imbalance) return;
  const Settings& settings = context_.job->settings;
  const std::optional<size_t> leading_index = scorer_->find_leading_column(*imbalance);
  if (!leading_index)
    throw_unbalanced_weights(settings, fmt::format("the {} checked columns together", scan_.named_count));
  const std::string finding = imbalance->treatment
                                  ? fmt::format("a {} {} for the rows of treatment {} than for those of the control",
                                                imbalance->z_score > 0 ? "higher" : "lower",
                                                settings.has_outcome() ? "outcome" : "positive rate",
                                                quote_text(policy_.settings.treatment.values[*imbalance->treatment]))
                                  : "the label and which rows are in the control";
  throw_refused(
      "cannot estimate uplift: treatment assignment depends on the {} checked columns together: they predict {} "
      "(z={:.1f}), most of all column {}; {} ({} skips this check)",
      scan_.named_count, finding, imbalance->z_score, quote_text(scan_.check.column_names[*leading_index]),
      format_randomization_advice(policy_.settings.treatment.strata.has_value()), kEvaluationOption);
}

nlohmann::json EvaluationBalance::describe_columns() const {
  return {{"checked_columns", std::set(scan_.check.column_names.begin(), scan_.check.column_names.end())},
          {"excluded_columns", excluded_columns_},
          {"unchecked_columns", unchecked_columns_}};
}

void check_group_balance(const std::vector<ClassCounts>& groups, std::string_view grouping,
                         const Rational& design_effect) {
  if (!compute_confounding_excess(groups, design_effect)) return;
  throw_refused(
      "cannot estimate uplift: treatment assignment depends on {}, which also predicts the label; use only rows whose "
      "treatment was randomized with the same probabilities",
      grouping);
}

void check_decision_balance(const Policy& policy, const DecisionCounts& counts, const Rational& design_effect) {
  std::map<std::optional<std::string>, std::vector<ClassCounts>> leaves_by_stratum;
  for (size_t index = 0; index < policy.nodes.size(); ++index) {
    leaves_by_stratum[policy.nodes[index].stratum].push_back(counts.leaves[index]);
  }
  for (const auto& [stratum, leaves] : leaves_by_stratum) {
    check_group_balance(leaves, "the policy's leaf" + format_stratum_suffix(stratum), design_effect);
  }
  for (size_t index = 0; index < policy.cutoffs.size(); ++index) {
    const PolicyCutoff& rule = policy.cutoffs[index];
    if (policy.settings.treatment.strata && !rule.stratum) continue;  // Treatment shares differ between strata.
    check_group_balance({counts.selections[index], subtract_counts(counts.scopes[index], counts.selections[index])},
                        fmt::format("the selection of cutoff {} in node {}{}", quote_text(rule.name), rule.node,
                                    format_stratum_suffix(rule.stratum)),
                        design_effect);
  }
}

}  // namespace exactsplit
