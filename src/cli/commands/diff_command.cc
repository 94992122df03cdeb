#include "cli/client/policy_job.h"
#include "cli/client/training_job.h"
#include "cli/commands/commands.h"
#include "cli/commands/evaluation_options.h"
#include "cli/files.h"
#include "render/diff_text.h"
#include "render/evaluation_text.h"

namespace exactsplit {
namespace {

struct DiffOptions : RoutingOptions {
  std::filesystem::path old_policy_path;
  std::filesystem::path new_policy_path;
  bool has_value = false;
  bool requires_improvement = false;
  bool has_stable_holdout = false;
  BalanceCheckOption balance_check;
  RoleOptions roles;
  bool prints_json = false;
};

bool may_have_training_rows(const nlohmann::json& result) {
  const nlohmann::json& overlap = result.at("training_overlap");
  return overlap != "none" && overlap != "disjoint_filters" && overlap != "unknown";
}

struct DiffResult {
  nlohmann::json result;
  bool has_disjoint_filters = false;  // No row can pass both the job's filter and the new policy's.
};

DiffResult compare_values(const DiffOptions& options, JobRequest request, const Policy& old_policy,
                          const Policy& new_policy) {
  request.parameters["value"] = true;
  request.parameters.update(options.roles.build_parameters());
  options.balance_check.update_request(old_policy, request);
  options.balance_check.update_request(new_policy, request);
  ClusterClient client(options.cluster);
  const nlohmann::json status = run_job(client, request);
  nlohmann::json result = nlohmann::json::parse(fetch_job_result(client, status));
  for (const auto& [key, policy] :
       {std::pair("old_training_overlap", &old_policy), {"training_overlap", &new_policy}}) {
    result[key] = refine_training_overlap(client, options, request, status, *policy, result.at(key));
  }
  // A copy of the training files, such as a DataFrame's, must not promote the policy either.
  if (result.at("training_overlap") == "unknown" && result.at("is_improvement") == true &&
      contains_training_rows(client, options, new_policy, request.job.at("input"))) {
    result["training_overlap"] = "shared_files";
  }
  // Disjoint filters exclude the training rows only if their cells are unchanged, which a rewritten file does not show.
  const bool has_disjoint_filters = result.at("training_overlap") == "disjoint_filters";
  if (has_disjoint_filters && !options.has_stable_holdout) {
    const std::string file_overlap = compare_training_files(client, status, new_policy);
    if (file_overlap == "replaced_files" || file_overlap == "hidden_files") result["training_overlap"] = file_overlap;
  }
  if (may_have_training_rows(result)) result["is_improvement"] = false;
  return {std::move(result), has_disjoint_filters};
}

const char* describe_overlap_remedy(const std::string& overlap, bool has_disjoint_filters) {
  if (has_disjoint_filters) {
    return "train the policy again on these files, or pass --stable-holdout if each training row still has its values "
           "in the filter's columns";
  }
  return overlap == "hidden_files" ? "train the policy again"
                                   : "select a holdout with --filter, or pass a path that has only new rows";
}

void require_improvement(const nlohmann::json& result, bool has_disjoint_filters) {
  if (may_have_training_rows(result)) {
    const std::string overlap = result.at("training_overlap");
    throw_refused("cannot test for an improvement: for the new policy, the rows {}; {}",
                  describe_training_overlap(overlap), describe_overlap_remedy(overlap, has_disjoint_filters));
  }
  if (result.at("is_improvement") == true) return;
  throw Error(ErrorKind::kMismatch,
              fmt::format("no improvement: the 95% interval of new - old is {}, expected it above 0",
                          format_bounds(result.at("value_difference"))));
}

void compare_policies(const DiffOptions& options) {
  const bool has_value = options.has_value || options.requires_improvement;
  if (options.balance_check.omits_check && !has_value) throw_refused("--no-balance-check needs --value");
  if (!options.balance_check.subject_column.empty() && !has_value) throw_refused("--subject needs --value");
  if (options.has_stable_holdout && !has_value) throw_refused("--stable-holdout needs --value");
  if (!options.roles.build_parameters().empty() && !has_value)
    throw_refused("--outcome, --cost, --propensity and --weight need --value");
  const Policy old_policy = load_policy_file(options.old_policy_path);
  const Policy new_policy = load_policy_file(options.new_policy_path);
  const JobRequest request = options.create_request("diff", options.input.build_input(),
                                                    {{"old_policy", &old_policy}, {"policy", &new_policy}}, {});
  const auto [result, has_disjoint_filters] = has_value ? compare_values(options, request, old_policy, new_policy)
                                                        : DiffResult{options.compute_result(request)};
  if (options.prints_json) {
    print_json(result);
  } else {
    write_output({},
                 render_diff_text(result) +
                     (has_value ? render_value_difference_text(result, old_policy.settings, new_policy.settings) : ""));
  }
  if (options.requires_improvement) require_improvement(result, has_disjoint_filters);
}

}  // namespace

void add_diff_command(CommandLine parent) {
  const auto options = std::make_shared<DiffOptions>();
  CommandLine command = parent.add_command("diff", "Count the rows whose decisions differ between two policies",
                                           "diff january.json february.json applicants");
  command.add_option("OLD", options->old_policy_path, "Policy file", Presence::kRequired);
  command.add_option("NEW", options->new_policy_path, "Policy file", Presence::kRequired);
  options->add_routing_options(command);
  command.add_flag("--value", options->has_value, "On labeled rows, also estimate the value of NEW minus that of OLD");
  command.add_flag("--require-improvement", options->requires_improvement,
                   "Implies --value. Exit with code 4 unless the 95% interval of that difference is above 0");
  command.add_flag("--stable-holdout", options->has_stable_holdout,
                   "Accept rewritten training files, because their rows kept their values in the filter's columns");
  options->balance_check.add_option(command);
  options->roles.add_options(command);
  command.add_flag("--json", options->prints_json, "Print JSON, which also counts the unchanged decisions");
  command.set_action(compare_policies, options);
}

}  // namespace exactsplit
