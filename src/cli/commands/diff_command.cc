#include "cli/client/policy_job.h"
#include "cli/commands/commands.h"
#include "cli/files.h"
#include "render/diff_text.h"

namespace exactsplit {
namespace {

struct DiffOptions : RoutingOptions {
  std::filesystem::path old_policy_path;
  std::filesystem::path new_policy_path;
  bool prints_json = false;
};

void compare_policies(const DiffOptions& options) {
  const Policy old_policy = load_policy_file(options.old_policy_path);
  const Policy new_policy = load_policy_file(options.new_policy_path);
  const nlohmann::json result = options.compute_result(options.create_request(
      "diff", options.input.build_input(), {{"old_policy", &old_policy}, {"policy", &new_policy}}, {}));
  if (options.prints_json) return print_json(result);
  write_output({}, render_diff_text(result));
}

}  // namespace

void add_diff_command(CommandLine parent) {
  const auto options = std::make_shared<DiffOptions>();
  CommandLine command = parent.add_command("diff", "Count the rows whose decisions differ between two policies",
                                           "diff january.json february.json applicants");
  command.add_option("OLD", options->old_policy_path, "Policy file", Presence::kRequired);
  command.add_option("NEW", options->new_policy_path, "Policy file", Presence::kRequired);
  options->add_routing_options(command);
  command.add_flag("--json", options->prints_json, "Print JSON, which also counts the unchanged decisions");
  command.set_action(compare_policies, options);
}

}  // namespace exactsplit
