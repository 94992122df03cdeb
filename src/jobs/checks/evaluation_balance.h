#pragma once

#include <optional>
#include <set>

#include "jobs/checks/column_scan_step.h"
#include "jobs/checks/joint_scorer.h"
#include "jobs/checks/subject_overlap.h"
#include "jobs/inspect/schema_step.h"
#include "jobs/policy/decision_counts.h"
#include "model/json_field.h"

namespace exactsplit {

// The parameters "check_balance", "independent_rows" and "excluded_columns" of a job.
struct BalanceOptions {
  bool checks_balance = true;
  bool has_independent_rows = false;
  std::set<std::string> excluded_columns;
};

// Throws kRefused.
BalanceOptions parse_balance_options(const JsonField& parameters);

// Returns false only if the checks of a job with these valid `parameters` do not look for the evaluated customers among
// the training rows, and so use no filtered row. It does not parse the policies.
bool may_link_training_rows(const nlohmann::json& parameters, const Job& job);

// The steps that check all columns of an evaluation's input for confounding and for dependent rows, in the order of
// their methods. Each create method returns null if its step is not needed. See journal/name-blind-checks.md.
// Not thread-safe.
class EvaluationBalance {
 public:
  // The arguments must outlive this object, and this object its steps.
  EvaluationBalance(const JobContext& context, const Policy& policy);

  // Returns the CounterStep that refuses a stratum that the policy lacks, and counts the rows by stratum and class.
  [[nodiscard]] std::unique_ptr<Step> create_stratum_step(SpellingVariants spelling_variants,
                                                          ProgressRange progress) const;
  // Takes the result of that step, or the class counts if there are no strata.
  void set_totals(Counters totals) { scan_.totals = std::move(totals); }

  // These select the columns that all files with a counted row have. The coverage step is needed only if some file
  // lacks one. They omit treatment.after_columns and "excluded_columns", unless they are features or scores, and throw
  // kRefused if the job's filter uses one, or a label or outcome. `policies` are all whose value is estimated.
  void apply_schema_decision(const ResultEntries& decision, std::span<const Policy* const> policies);
  [[nodiscard]] std::unique_ptr<Step> create_coverage_step(ProgressRange progress) const;
  void apply_coverage_decision(const ResultEntries& decision, std::span<const Policy* const> policies);

  // Counts the rows that the filter of `policy`, the newest one, selects from the input, unless evaluated rows may pass
  // it. They are taken for its training rows, also if their number has changed.
  std::unique_ptr<Step> create_training_count_step(const Policy& policy, ProgressRange progress);
  void apply_training_count_decision(const ResultEntries& decision);

  // These two repeat until they are null. The first refuses declared subjects that have training rows, and the second
  // finds the levels of an outcome.
  [[nodiscard]] std::unique_ptr<Step> create_overlap_step(double progress) const;
  void apply_overlap_decision(const ResultEntries& decision) { overlap_.value().apply_decision(decision); }
  [[nodiscard]] std::unique_ptr<Step> create_level_step(double progress) const;
  void apply_level_decision(const ResultEntries& decision) { scan_.apply_level_decision(context_, decision); }

  // These three steps check each column, and applying their decisions throws kRefused if any column fails. With
  // weights, the second replaces the first one's test for confounding.
  [[nodiscard]] std::unique_ptr<Step> create_scan_step(ProgressRange progress);
  void apply_scan_decision(const ResultEntries& decision);
  [[nodiscard]] std::unique_ptr<Step> create_weight_step(ProgressRange progress) const;
  void apply_weight_decision(const ResultEntries& decision);
  [[nodiscard]] std::unique_ptr<Step> create_byte_step(ProgressRange progress) const;
  void apply_byte_decision(const ResultEntries& decision);

  // The same for the columns that the job names, together. This step repeats until it is null.
  [[nodiscard]] std::unique_ptr<Step> create_joint_step(ProgressRange progress) const;
  void apply_joint_decision(const ResultEntries& decision);

  // Returns the members "checked_columns", "excluded_columns" and "unchecked_columns" of a result.
  [[nodiscard]] nlohmann::json describe_columns() const;

 private:
  [[nodiscard]] bool may_lack_uncounted_columns() const;
  // Returns the columns of schema_ that some file does not have exactly once.
  [[nodiscard]] std::vector<std::string> list_partial_columns() const;
  void select_columns(std::span<const Policy* const> policies);

  // Does nothing while the byte step is still to run.
  void check_findings(bool has_checked_bytes);

  const JobContext& context_;
  const Policy& policy_;
  BalanceOptions options_;
  InputSchema schema_;  // Until the columns are selected.
  ColumnScan scan_;
  std::set<std::string> excluded_columns_;
  std::set<std::string> unchecked_columns_;
  std::vector<ColumnResults> results_;  // Until the columns are checked.
  std::vector<ColumnFindings> findings_;
  std::optional<JointScorer> scorer_;
  std::optional<JobContext> training_context_;
  std::optional<SubjectOverlap> overlap_;
};

// Throws kRefused if the treatment is confounded with the `groups` of one stratum. `grouping` names them.
void check_group_balance(const std::vector<ClassCounts>& groups, std::string_view grouping,
                         const Rational& design_effect);

// Throws kRefused if the treatment is confounded with the leaves of a stratum, or with the selection of a cutoff within
// its scope.
void check_decision_balance(const Policy& policy, const DecisionCounts& counts, const Rational& design_effect);

}  // namespace exactsplit
