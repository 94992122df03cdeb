#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>

#include "jobs/checks/evaluation_balance.h"
#include "jobs/checks/weight_validation.h"
#include "jobs/evaluate/row_moments.h"
#include "jobs/validation/validation_step.h"
#include "step/staged_program.h"

namespace exactsplit {

// The stages that check labeled rows before a program estimates a policy's value on them.
class LabeledProgram : public StagedProgram {
 protected:
  static constexpr double kValidationProgress = 0.1;
  static constexpr double kBalanceProgress = 0.8;

  explicit LabeledProgram(const JobContext& context) : context_(context) {}

  // Replaces the job of context_ with one that has the roles of `settings`, and these numeric columns.
  void adopt_policy_settings(const Settings& settings, const std::set<std::string>& numeric_columns, uint32_t max_bins);

  // Adopts `settings`, which are those of `policy` with the roles of the rows. Both must outlive the program. The
  // stages refuse unknown labels and treatments, and set the design effect of the rows in `settings`.
  void add_validation_stages(const Policy& policy, Settings& settings);
  // These stages refuse confounded columns and dependent rows. They follow the validation stage. `policies` are all
  // whose value is estimated, with the newest last, and must outlive the program.
  void add_balance_stages(SpellingVariants spelling_variants, const std::vector<const Policy*>& policies);

  // Returns classify_training_overlap for the job's rows. Throws kInternal unless `counts` add up to totals_.
  [[nodiscard]] const char* check_training_overlap(const Policy& policy, const DecisionCounts& counts,
                                                   std::span<const GroupMoments> moments) const;
  // Returns the members "confidence_level" and "check_balance" of a result, its lists of columns, with sums its
  // "roles", and with subjects "subject_column" and "design_effect".
  [[nodiscard]] nlohmann::json describe_checks(bool checks_balance) const;

  JobContext context_;
  RowTotals totals_;

 private:
  std::optional<EvaluationBalance> balance_;
  WeightValidation weights_;
};

}  // namespace exactsplit
