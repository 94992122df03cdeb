#include "cli/commands.h"
#include "cli/job_client.h"
#include "cli/job_display.h"

namespace exactsplit {
namespace {

struct StatusOptions : JobSelection {
  bool prints_json = false;
};

void show_status(const StatusOptions& options) {
  const HttpRequest request{.path = get_job_path(options.job_id)};
  print_job_status(ClusterClient(options.cluster).request_json(request), options.prints_json);
}

}  // namespace

void add_status_command(CommandLine parent) {
  const auto options = std::make_shared<StatusOptions>();
  CommandLine command = parent.add_command("status", "Show a job's state and progress",
                                           "status 3f1c9a0be2d47781c05a66d2 --cluster node0:7400");
  options->add_options(command);
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.set_action(show_status, options);
}

}  // namespace exactsplit
