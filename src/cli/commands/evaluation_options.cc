#include "cli/commands/evaluation_options.h"

#include <set>

#include "cli/client/training_job.h"
#include "cli/options/monitoring_options.h"
#include "render/rule_text.h"

namespace exactsplit {

bool contains_training_rows(ClusterClient& client, const RoutingOptions& options, const Policy& policy,
                            nlohmann::json input) {
  input.erase("filter");
  inherit_conditions(policy.settings.filter, input);
  JobRequest request = options.create_request("evaluate", input, {{"policy", &policy}}, {});
  request.parameters["check_balance"] = false;
  request.parameters["distinct_spellings"] = true;
  try {
    return compute_json_result(client, request).at("training_overlap") == "identical_counts";
  } catch (const Error& error) {
    // The training rows are valid, so an input without rows or with invalid ones under this filter differs from them.
    if (error.get_kind() != ErrorKind::kRefused) throw;
    return false;
  }
}

void BalanceCheckOption::add_option(CommandLine command) {
  command.add_flag("--no-balance-check", omits_check,
                   "Accept rows whose treatment depends on a column. Their uplift estimates are biased");
  command.add_flag("--independent-rows", has_independent_rows,
                   "Accept several rows for each identifier. If they are correlated, the intervals are too narrow");
  command.add_option("--subject", subject_column,
                     "Column that identifies a customer with several rows. Default: the policy's subject column");
  command.add_repeated_option("--exclude", excluded_columns,
                              "Column that the checks skip, like those of treatment.after_columns. Repeatable");
}

void BalanceCheckOption::update_request(const Policy& policy, JobRequest& request) const {
  check_utf8_values("--exclude", excluded_columns);
  check_utf8_values("--subject", std::vector{subject_column});
  if (!subject_column.empty()) request.parameters["subject_column"] = subject_column;
  if (has_independent_rows) request.parameters["independent_rows"] = true;
  if (!excluded_columns.empty())
    request.parameters["excluded_columns"] = std::set(excluded_columns.begin(), excluded_columns.end());
  if (omits_check) {
    request.parameters["check_balance"] = false;
  } else if (policy.settings.treatment.column) {
    // The check reads every feature, and CSV is parsed once for all columns of the job.
    auto names = request.job.at("features").get<std::set<std::string>>();
    names.insert(policy.settings.features.begin(), policy.settings.features.end());
    request.job["features"] = names;
  }
}

std::string refine_training_overlap(ClusterClient& client, const RoutingOptions& options, const JobRequest& request,
                                    const nlohmann::json& status, const Policy& policy,
                                    const std::string& job_overlap) {
  if (job_overlap == "unknown" || job_overlap == "similar_counts") {
    const std::string file_overlap = compare_training_files(client, status, policy);
    return file_overlap == "unknown" ? job_overlap : file_overlap;
  }
  if (job_overlap == "disjoint_filters" && contains_training_rows(client, options, policy, request.job.at("input"))) {
    return "none";
  }
  return job_overlap;
}

void EvaluationOptions::add_options(CommandLine command) {
  policy_job.add_options(command);
  command.add_repeated_option("--group", group_columns,
                              "Compare the decision rates of this column's values. Repeatable");
  balance_check.add_option(command);
  roles.add_options(command);
}

PolicyJob EvaluationOptions::load_job() const {
  check_utf8_values("--group", group_columns);
  PolicyJob job = policy_job.load_job("evaluate", group_columns);
  if (!job.training_conditions.empty() && !policy_job.training_filter.reuses_filter) {
    fmt::println(stderr, "note: the policy's filter keeps only rows with {}; override it with --filter or --no-filter",
                 describe_filter(job.training_conditions));
  }
  if (!group_columns.empty()) job.request.parameters["groups"] = group_columns;
  balance_check.update_request(job.policy, job.request);
  job.request.parameters.update(roles.build_parameters());
  return job;
}

nlohmann::json EvaluationOptions::compute_evaluation(const PolicyJob& job) const {
  ClusterClient client(policy_job.cluster);
  const nlohmann::json status = run_job(client, job.request);
  nlohmann::json evaluation = nlohmann::json::parse(fetch_job_result(client, status));
  evaluation["training_overlap"] =
      refine_training_overlap(client, policy_job, job.request, status, job.policy, evaluation.at("training_overlap"));
  warn_of_drift(evaluation);
  return evaluation;
}

}  // namespace exactsplit
