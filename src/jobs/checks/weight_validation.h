#pragma once

#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/job.h"
#include "step/job_context.h"
#include "step/step.h"

namespace exactsplit {

// Returns the conditions of the job's filter that may prune files. The calibration test counts the rows that those on
// the treatment remove. `policy_settings` are those of an evaluation or a comparison, and else null. Thread-safe.
std::vector<FilterCondition> list_pruning_conditions(const Job& job, const nlohmann::json& parameters,
                                                     const Settings* policy_settings);

// The checks of docs/amounts.md that need only the weights, the propensities and the treatments. They are a
// repeated stage: if some strata lack a logged treatment, a second step counts the others. Not thread-safe.
struct WeightValidation {
  std::vector<std::optional<std::string>> strata;  // In byte order. Rows of other strata are refused elsewhere.
  bool checks_propensities = true;
  std::string_view skip_option;     // How the user clears checks_propensities.
  bool may_lack_treatment = false;  // Whether an omitted stratum with several treatments lacked one.
  bool is_complete = false;
  size_t uncalibrated_stratum_count = 0;  // Those whose sums were not compared, because they lack a treatment.

  // Returns null if the job has nothing left to check. Follows the validation step. `context` must outlive the step.
  [[nodiscard]] std::unique_ptr<Step> create_step(const JobContext& context, double progress) const;

  // Throws kRefused if rounding changes a weight by over 1%, if a propensity excludes the other treatments, or if the
  // treatments contradict the propensities. The job's settings must have their design effect.
  void apply_decision(const JobContext& context, const ResultEntries& decision);

  // Sets the member "uncalibrated_stratum_count" of `document`, unless that count is 0.
  void write_omissions(nlohmann::json& document) const;
};

}  // namespace exactsplit
