#include "cli/client/policy_job.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "cli/files.h"
#include "model/constraint_settings.h"
#include "model/job.h"
#include "model/json_field.h"
#include "model/settings_json.h"
#include "render/rule_text.h"

namespace exactsplit {
namespace {

void add_policy_columns(const Policy& policy, std::map<std::string, bool>& is_text_by_column) {
  const Settings& settings = policy.settings;
  if (settings.treatment.column) is_text_by_column[*settings.treatment.column] = true;
  if (settings.treatment.strata) is_text_by_column[*settings.treatment.strata] = true;
  for (const CutoffSettings& cutoff : settings.cutoffs) is_text_by_column[cutoff.score] = false;
  if (const auto score = get_constraint_score(settings)) is_text_by_column[*score] = false;
  for (const PolicyNode& node : policy.nodes) {
    if (node.split) is_text_by_column[node.split->feature] = node.split->category.has_value();
  }
}

}  // namespace

void inherit_conditions(const std::vector<FilterCondition>& conditions, nlohmann::json& input) {
  std::set<std::string> overridden_columns;
  for (const nlohmann::json& condition : input.value("filter", nlohmann::json::array())) {
    overridden_columns.insert(JsonField(condition, "condition").get_member("column").get_string());
  }
  for (const FilterCondition& condition : conditions) {
    if (!overridden_columns.contains(condition.column))
      input["filter"].push_back(convert_condition_to_job_json(condition));
  }
}

void RoutingOptions::add_routing_options(CommandLine command) {
  input.add_options(command);
  command.add_flag("--distinct-spellings", has_distinct_spellings,
                   "Accept values that differ from a policy's category only in spelling");
  cluster.add_job_options(command);
}

// The job lists the columns to be read: the planner sizes the plan by them, and CSV is parsed once for all.
JobRequest RoutingOptions::create_request(const std::string& kind, const nlohmann::json& input_document,
                                          const std::map<std::string, const Policy*>& policies,
                                          const std::vector<std::string>& text_columns) const {
  const Settings& settings = policies.at("policy")->settings;
  JobRequest request{
      .kind = kind,
      .job = {{"format", settings.format}, {"input", input_document}, {"label", {{"column", settings.label.column}}}}};
  if (has_distinct_spellings) request.parameters["distinct_spellings"] = true;
  std::map<std::string, bool> is_text_by_column;
  for (const std::string& name : text_columns) is_text_by_column[name] = true;
  for (const auto& [parameter, policy] : policies) {
    add_policy_columns(*policy, is_text_by_column);
    request.parameters[parameter] = nlohmann::json::parse(encode_policy(*policy));
  }
  is_text_by_column.erase(settings.label.column);
  for (const auto& [name, is_text] : is_text_by_column) {
    request.job["features"].push_back(name);
    if (is_text) request.job["categorical"].push_back(name);
  }
  nlohmann::json types = input.build_types();
  // The job's parser validates a condition by its column's type.
  for (const nlohmann::json& condition : input_document.value("filter", nlohmann::json::array())) {
    const auto type = settings.types.find(JsonField(condition, "condition").get_member("column").get_string());
    if (type != settings.types.end()) types.emplace(type->first, convert_type_to_json(type->second));
  }
  if (!types.empty()) request.job["types"] = std::move(types);
  const Settings job_settings = parse_job(request.job).settings;
  for (const auto& [parameter, policy] : policies) std::ignore = add_job_types(policy->settings, job_settings);
  return request;
}

nlohmann::json RoutingOptions::compute_result(const JobRequest& request) const {
  ClusterClient client(cluster);
  return compute_json_result(client, request);
}

void PolicyJobOptions::add_options(CommandLine command) {
  command.add_option("POLICY", policy_path, "Policy file", Presence::kRequired);
  training_filter.add_options(command);
  add_routing_options(command);
}

PolicyJob PolicyJobOptions::load_job(const std::string& kind, const std::vector<std::string>& text_columns) const {
  training_filter.check_choice({});
  PolicyJob job{.policy = load_policy_file(policy_path)};
  nlohmann::json input_document = input.build_input();
  if (!training_filter.omits_filter) {
    inherit_conditions(job.policy.settings.filter, input_document);
  } else if (input.conditions.empty()) {
    input_document.erase("filter");
  }
  job.request = create_request(kind, input_document, {{"policy", &job.policy}}, text_columns);
  job.filter = parse_job(job.request.job).settings.filter;
  // The file of --job is usually the training job, so its conditions are no more deliberate than the policy's.
  for (const FilterCondition& condition : job.filter | std::views::drop(input.conditions.size())) {
    const auto describe_condition = [](const FilterCondition& other) { return describe_filter({other}); };
    if (std::ranges::count(job.policy.settings.filter, describe_condition(condition), describe_condition) > 0) {
      job.training_conditions.push_back(condition);
    }
  }
  return job;
}

Policy load_policy_file(const std::filesystem::path& path) { return parse_policy(read_user_file(path, kMaxJobBytes)); }

nlohmann::json compute_json_result(ClusterClient& client, const JobRequest& request) {
  return nlohmann::json::parse(fetch_job_result(client, run_job(client, request)));
}

}  // namespace exactsplit
