#include "jobs/evaluate/labeled_program.h"

#include <fmt/ranges.h>

#include "jobs/evaluate/interval_estimate.h"
#include "jobs/evaluate/row_roles.h"
#include "jobs/evaluate/training_overlap.h"
#include "jobs/inspect/schema_step.h"
#include "jobs/validation/subject_step.h"
#include "model/job.h"
#include "model/json_field.h"

namespace exactsplit {

void LabeledProgram::adopt_policy_settings(const Settings& settings, const std::set<std::string>& numeric_columns,
                                           uint32_t max_bins) {
  Job job{
      .input = context_.job->input, .settings = add_job_types(settings, context_.job->settings), .max_bins = max_bins};
  job.settings.filter = context_.job->settings.filter;
  for (const std::string& name : numeric_columns) job.columns.push_back({.name = name});
  context_.job = std::make_shared<const Job>(std::move(job));
}

void LabeledProgram::add_validation_stages(const Policy& policy, Settings& settings) {
  adopt_policy_settings(settings, {}, context_.job->max_bins);
  EvaluationBalance* balance = &balance_.emplace(context_, policy);
  add_stage([this] { return create_validation_step(context_, kValidationProgress); },
            [this, balance](const ResultEntries& decision) {
              totals_ = read_validation_decision(context_, decision);
              balance->set_totals(totals_.class_counts);
            });
  add_stage([this] { return create_subject_step(context_, kValidationProgress); },
            [this, &settings](const ResultEntries& decision) {
              settings.treatment.design_effect = read_subject_decision(context_, decision);
              adopt_policy_settings(settings, {}, context_.job->max_bins);
            });
  weights_ = {.checks_propensities = parse_balance_options(JsonField(context_.parameters, "parameters")).checks_balance,
              .skip_option = "--no-balance-check"};
  for (const PolicyNode* root : policy.list_roots()) weights_.strata.push_back(root->stratum);
  add_repeated_stage([this] { return weights_.create_step(context_, kValidationProgress); },
                     [this](const ResultEntries& decision) { weights_.apply_decision(context_, decision); });
}

void LabeledProgram::add_balance_stages(SpellingVariants spelling_variants,
                                        const std::vector<const Policy*>& policies) {
  constexpr double kScanProgress = 0.5;
  constexpr double kByteCheckProgress = 0.6;
  EvaluationBalance* balance = &balance_.value();
  add_stage([=] { return balance->create_stratum_step(spelling_variants, {kValidationProgress, kValidationProgress}); },
            [=](const ResultEntries& decision) { balance->set_totals(CounterStep::read_decision(decision)); });
  add_stage([this] { return create_schema_step(context_); },
            [=](const ResultEntries& decision) { balance->apply_schema_decision(decision, policies); });
  add_stage([=] { return balance->create_coverage_step({kValidationProgress, kValidationProgress}); },
            [=](const ResultEntries& decision) { balance->apply_coverage_decision(decision, policies); });
  add_stage(
      [=] { return balance->create_training_count_step(*policies.back(), {kValidationProgress, kValidationProgress}); },
      std::bind_front(&EvaluationBalance::apply_training_count_decision, balance));
  add_repeated_stage([=] { return balance->create_overlap_step(kValidationProgress); },
                     std::bind_front(&EvaluationBalance::apply_overlap_decision, balance));
  add_repeated_stage([=] { return balance->create_level_step(kValidationProgress); },
                     std::bind_front(&EvaluationBalance::apply_level_decision, balance));
  add_stage([=] { return balance->create_scan_step({kValidationProgress, kScanProgress}); },
            std::bind_front(&EvaluationBalance::apply_scan_decision, balance));
  add_stage([=] { return balance->create_weight_step({kScanProgress, kScanProgress}); },
            std::bind_front(&EvaluationBalance::apply_weight_decision, balance));
  add_stage([=] { return balance->create_byte_step({kScanProgress, kByteCheckProgress}); },
            std::bind_front(&EvaluationBalance::apply_byte_decision, balance));
  add_repeated_stage([=] { return balance->create_joint_step({kByteCheckProgress, kBalanceProgress}); },
                     std::bind_front(&EvaluationBalance::apply_joint_decision, balance));
}

const char* LabeledProgram::check_training_overlap(const Policy& policy, const DecisionCounts& counts,
                                                   std::span<const GroupMoments> moments) const {
  if (counts.total != totals_.class_counts) {
    throw_internal("cannot evaluate the policy: the leaves have the counts {}, expected {}", counts.total,
                   totals_.class_counts);
  }
  return classify_training_overlap(policy, context_.job->settings, counts, moments);
}

nlohmann::json LabeledProgram::describe_checks(bool checks_balance) const {
  nlohmann::json members = balance_.value().describe_columns();
  weights_.write_omissions(members);
  members.update({{"confidence_level", kConfidenceLevel}, {"check_balance", checks_balance}});
  if (context_.job->settings.sums) members["roles"] = describe_row_roles(context_.job->settings);
  if (const TreatmentSettings& treatment = context_.job->settings.treatment; treatment.subject_column) {
    members.update(
        {{"subject_column", *treatment.subject_column}, {"design_effect", round_to_double(treatment.design_effect)}});
  }
  return members;
}

}  // namespace exactsplit
