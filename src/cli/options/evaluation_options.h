#pragma once

#include "cli/client/policy_job.h"

namespace exactsplit {

// The arguments that `evaluate` and `report` share.
struct EvaluationOptions {
  PolicyJobOptions policy_job;
  std::vector<std::string> group_columns;
  bool omits_balance_check = false;

  void add_options(CommandLine command);
  // Throws kRefused.
  [[nodiscard]] PolicyJob load_job() const;
  // Runs the job and returns its result, whose "training_overlap" also reflects the input files of the policy's job
  // if the store has that, and is "none" for a verified holdout. Throws as run_job does.
  [[nodiscard]] nlohmann::json compute_evaluation(const PolicyJob& job) const;
};

}  // namespace exactsplit
