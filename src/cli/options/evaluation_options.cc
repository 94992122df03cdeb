#include "cli/options/evaluation_options.h"

#include <set>

#include "cli/client/training_job.h"
#include "cli/options/monitoring_options.h"
#include "render/rule_text.h"

namespace exactsplit {
namespace {

// Returns whether the policy's own filter selects rows with the training counts from the input of `job`. If not, the
// filter's columns may have been redrawn, and a disjoint filter proves nothing.
bool contains_training_rows(ClusterClient& client, const RoutingOptions& options, const PolicyJob& job) {
  nlohmann::json input = job.request.job.at("input");
  input.erase("filter");
  inherit_conditions(job.policy.settings.filter, input);
  JobRequest request = options.create_request("evaluate", input, {{"policy", &job.policy}}, {});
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

}  // namespace

void EvaluationOptions::add_options(CommandLine command) {
  policy_job.add_options(command);
  command.add_repeated_option("--group", group_columns,
                              "Compare the decision rates of this column's values. Repeatable");
  command.add_flag("--no-balance-check", omits_balance_check,
                   "Accept rows whose treatment depends on a column. Their uplift estimates are biased");
}

PolicyJob EvaluationOptions::load_job() const {
  PolicyJob job = policy_job.load_job("evaluate", group_columns);
  if (!job.training_conditions.empty() && !policy_job.training_filter.reuses_filter) {
    fmt::println(stderr, "note: the policy's filter keeps only rows with {}; override it with --filter or --no-filter",
                 describe_filter(job.training_conditions));
  }
  if (!group_columns.empty()) job.request.parameters["groups"] = group_columns;
  if (omits_balance_check) {
    job.request.parameters["check_balance"] = false;
  } else if (job.policy.settings.treatment.column) {
    // The check reads every feature, and CSV is parsed once for all columns of the job.
    auto names = job.request.job.at("features").get<std::set<std::string>>();
    names.insert(job.policy.settings.features.begin(), job.policy.settings.features.end());
    job.request.job["features"] = names;
  }
  return job;
}

nlohmann::json EvaluationOptions::compute_evaluation(const PolicyJob& job) const {
  ClusterClient client(policy_job.cluster);
  const nlohmann::json status = run_job(client, job.request);
  nlohmann::json evaluation = nlohmann::json::parse(fetch_job_result(client, status));
  if (evaluation.at("training_overlap") == "unknown" && shares_training_file(client, status, evaluation.at("policy"))) {
    evaluation["training_overlap"] = "shared_files";
  }
  if (evaluation.at("training_overlap") == "disjoint_filters" && contains_training_rows(client, policy_job, job))
    evaluation["training_overlap"] = "none";
  warn_of_drift(evaluation);
  return evaluation;
}

}  // namespace exactsplit
