#include "cli/client/job_client.h"
#include "cli/commands/commands.h"

namespace exactsplit {
namespace {

void show_status(const JobStatusOptions& options) { options.print_response("GET", ""); }

}  // namespace

void add_status_command(CommandLine parent) {
  CommandLine command = parent.add_command("status", "Show a job's state and progress",
                                           "status 3f1c9a0be2d47781c05a66d2 --cluster worker-a:7400");
  command.set_action(show_status, JobStatusOptions::declare_options(command));
}

}  // namespace exactsplit
