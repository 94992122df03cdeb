#include "cli/commands.h"
#include "cli/job_client.h"
#include "cli/job_display.h"

namespace exactsplit {
namespace {

struct CancelOptions : JobSelection {
  bool prints_json = false;
};

void cancel_job(const CancelOptions& options) {
  const HttpRequest request{.method = "POST", .path = get_job_path(options.job_id, "/cancel")};
  print_job_status(ClusterClient(options.cluster).request_json(request), options.prints_json);
}

}  // namespace

void add_cancel_command(CommandLine parent) {
  const auto options = std::make_shared<CancelOptions>();
  CommandLine command = parent.add_command("cancel", "Cancel a job, unless it already has an outcome",
                                           "cancel 3f1c9a0be2d47781c05a66d2 --cluster node0:7400");
  options->add_options(command);
  command.add_flag("--json", options->prints_json, "Print the job's status as JSON");
  command.set_action(cancel_job, options);
}

}  // namespace exactsplit
