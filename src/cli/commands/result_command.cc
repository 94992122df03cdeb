#include "cli/client/job_client.h"
#include "cli/commands/commands.h"

namespace exactsplit {
namespace {

struct ResultOptions : JobSelection {
  ResultFiles files;
};

void write_result(const ResultOptions& options) {
  options.files.check_paths();
  ClusterClient client(options.cluster);
  client.discover_workers();
  options.files.write_files(client, wait_for_job(client, options.job_id));
}

}  // namespace

void add_result_command(CommandLine parent) {
  const auto options = std::make_shared<ResultOptions>();
  CommandLine command =
      parent.add_command("result", "Wait for a job and write its policy",
                         "result 3f1c9a0be2d47781c05a66d2 --cluster worker-a:7400 --output policy.json");
  options->add_options(command);
  options->files.add_options(command);
  command.set_action(write_result, options);
}

}  // namespace exactsplit
