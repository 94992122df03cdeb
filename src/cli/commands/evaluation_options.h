#pragma once

#include "cli/client/policy_job.h"
#include "cli/options/role_options.h"

namespace exactsplit {

// The options --no-balance-check, --independent-rows, --subject and --exclude.
struct BalanceCheckOption {
  bool omits_check = false;
  bool has_independent_rows = false;
  std::string subject_column;
  std::vector<std::string> excluded_columns;

  void add_option(CommandLine command);
  // Adds their parameters, and the columns that the check of `policy` reads.
  void update_request(const Policy& policy, JobRequest& request) const;
};

// Returns whether the policy's own filter selects rows with the training counts from `input`, the `input` object of a
// job. If not, the filter's columns may have been redrawn, and a disjoint filter proves nothing. Runs one job.
bool contains_training_rows(ClusterClient& client, const RoutingOptions& options, const Policy& policy,
                            nlohmann::json input);

// Returns the "training_overlap" of `policy`, given the `job_overlap` in the result of the finished job with this
// `request` and `status`. It also reflects the input files of the policy's job if the store has that, and is "none" for
// a verified holdout. Throws as run_job does.
std::string refine_training_overlap(ClusterClient& client, const RoutingOptions& options, const JobRequest& request,
                                    const nlohmann::json& status, const Policy& policy, const std::string& job_overlap);

// The arguments that `evaluate` and `report` share.
struct EvaluationOptions {
  PolicyJobOptions policy_job;
  std::vector<std::string> group_columns;
  BalanceCheckOption balance_check;
  RoleOptions roles;

  void add_options(CommandLine command);
  // Throws kRefused.
  [[nodiscard]] PolicyJob load_job() const;
  // Runs the job and returns its result, after refine_training_overlap. Throws as run_job does.
  [[nodiscard]] nlohmann::json compute_evaluation(const PolicyJob& job) const;
};

}  // namespace exactsplit
