#include "cli/policy_job.h"

#include <map>

#include "cli/files.h"
#include "model/job.h"
#include "render/rule_text.h"

namespace exactsplit {
namespace {

// Returns a job that lists the columns to be read: the planner sizes the plan by them, and CSV is parsed once for all.
nlohmann::json create_job_document(const nlohmann::json& input, const Policy& policy,
                                   const std::vector<std::string>& text_columns) {
  const Settings& settings = policy.settings;
  std::map<std::string, bool> is_text_by_column;
  for (const std::string& name : text_columns) is_text_by_column[name] = true;
  if (settings.treatment.column) is_text_by_column[*settings.treatment.column] = true;
  for (const CutoffSettings& cutoff : settings.cutoffs) is_text_by_column[cutoff.score] = false;
  for (const PolicyNode& node : policy.nodes) {
    if (node.split) is_text_by_column[node.split->feature] = node.split->category.has_value();
  }
  is_text_by_column.erase(settings.label.column);
  nlohmann::json job = {{"input", input}, {"label", {{"column", settings.label.column}}}};
  for (const auto& [name, is_text] : is_text_by_column) {
    job["features"].push_back(name);
    if (is_text) job["categorical"].push_back(name);
  }
  return job;
}

}  // namespace

void PolicyJobOptions::add_options(CommandLine command) {
  command.add_option("POLICY", policy_path, "Policy file", Presence::kRequired);
  input.add_options(command);
  cluster.add_job_options(command);
}

PolicyJob PolicyJobOptions::load_job(const std::string& kind, const std::vector<std::string>& text_columns) const {
  PolicyJob job{.policy = parse_policy(read_user_file(policy_path, kMaxJobBytes))};
  job.request = {.kind = kind,
                 .job = create_job_document(input.build_input(), job.policy, text_columns),
                 .parameters = {{"policy", nlohmann::json::parse(encode_policy(job.policy))}}};
  job.filter = parse_job(job.request.job).settings.filter;
  if (job.filter.empty() && !job.policy.settings.filter.empty()) {
    fmt::println(stderr, "note: the policy was trained on rows with {}; without --filter, all rows are used",
                 describe_filter(job.policy.settings.filter));
  }
  return job;
}

nlohmann::json PolicyJobOptions::compute_result(const PolicyJob& job) const {
  ClusterClient client(cluster);
  return compute_json_result(client, job.request);
}

nlohmann::json compute_json_result(ClusterClient& client, const JobRequest& request) {
  return nlohmann::json::parse(fetch_job_result(client, run_job(client, request)));
}

}  // namespace exactsplit
