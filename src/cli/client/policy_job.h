#pragma once

#include "cli/client/job_client.h"
#include "cli/options/input_options.h"
#include "cli/options/training_filter_options.h"
#include "model/policy.h"

namespace exactsplit {

// A job that runs a saved policy on rows.
struct PolicyJob {
  Policy policy;
  std::vector<FilterCondition> filter;               // The arguments' conditions, then the policy's on other columns.
  std::vector<FilterCondition> training_conditions;  // Those of `filter` that are the policy's and not from --filter.
  JobRequest request;                                // Its parameters hold the policy.
};

// The arguments of every command that routes rows through saved policies.
struct RoutingOptions {
  InputOptions input;
  bool has_distinct_spellings = false;
  ClusterOptions cluster;

  void add_routing_options(CommandLine command);
  // `policies` are keyed by the names of their parameters. `text_columns` are read besides the policies' columns.
  [[nodiscard]] JobRequest create_request(const std::string& kind, const nlohmann::json& input_document,
                                          const std::map<std::string, const Policy*>& policies,
                                          const std::vector<std::string>& text_columns) const;
  // Runs the job and returns its result. Throws as run_job does.
  [[nodiscard]] nlohmann::json compute_result(const JobRequest& request) const;
};

// The arguments of such a command with one policy.
struct PolicyJobOptions : RoutingOptions {
  std::filesystem::path policy_path;
  TrainingFilterOptions training_filter;

  void add_options(CommandLine command);
  // Throws kRefused.
  [[nodiscard]] PolicyJob load_job(const std::string& kind, const std::vector<std::string>& text_columns) const;
};

// Appends those of `conditions` whose column the filter of `input` does not use.
void inherit_conditions(const std::vector<FilterCondition>& conditions, nlohmann::json& input);

// Throws kRefused, also for a policy that is too large for a request.
Policy load_policy_file(const std::filesystem::path& path);

// Runs a job whose result is JSON, and returns that. Throws as run_job does.
nlohmann::json compute_json_result(ClusterClient& client, const JobRequest& request);

}  // namespace exactsplit
