#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "step/job_context.h"
#include "step/step.h"

namespace exactsplit {

// The checks of docs/amounts.md that need only the weights, the propensities and the treatments. Thread-safe.
struct WeightValidation {
  std::vector<std::optional<std::string>> strata;  // In byte order. Rows of other strata are refused elsewhere.
  bool checks_propensities = true;
  std::string_view skip_option;  // How the user clears checks_propensities.

  // Returns null if the job has nothing to check. Follows the validation step. `context` must outlive the step.
  [[nodiscard]] std::unique_ptr<Step> create_step(const JobContext& context, double progress) const;

  // Throws kRefused if rounding changes a weight by over 1%, if a propensity excludes the other treatments, or if the
  // treatments contradict the propensities. The job's settings must have their design effect.
  void check_decision(const JobContext& context, const ResultEntries& decision) const;
};

}  // namespace exactsplit
