#pragma once

#include "cli/input_options.h"
#include "cli/job_client.h"
#include "cli/training_filter_options.h"
#include "model/policy.h"

namespace exactsplit {

// A job that runs a saved policy on rows.
struct PolicyJob {
  Policy policy;
  std::vector<FilterCondition> filter;               // The arguments' conditions, then the policy's on other columns.
  std::vector<FilterCondition> training_conditions;  // Those of `filter` that are the policy's and not from --filter.
  JobRequest request;                                // Its parameters hold the policy.
};

// The arguments that the commands of such jobs share.
struct PolicyJobOptions {
  std::filesystem::path policy_path;
  InputOptions input;
  TrainingFilterOptions training_filter;
  bool has_distinct_spellings = false;
  ClusterOptions cluster;

  void add_options(CommandLine command);
  // `text_columns` are read besides the policy's columns. Throws kRefused.
  [[nodiscard]] PolicyJob load_job(const std::string& kind, const std::vector<std::string>& text_columns = {}) const;
  // Runs the job and returns its result. Throws as run_job does.
  [[nodiscard]] nlohmann::json compute_result(const PolicyJob& job) const;
};

// Runs a job whose result is JSON, and returns that. Throws as run_job does.
nlohmann::json compute_json_result(ClusterClient& client, const JobRequest& request);

}  // namespace exactsplit
