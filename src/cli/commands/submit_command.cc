#include "cli/client/job_client.h"
#include "cli/commands/commands.h"
#include "cli/files.h"

namespace exactsplit {
namespace {

struct SubmitOptions {
  std::filesystem::path job_path;
  ClusterOptions cluster;
  std::string request_id;
  bool prints_json = false;
};

void submit_job_file(const SubmitOptions& options) {
  const JobRequest request{.job = load_job_file(options.job_path), .request_id = options.request_id};
  ClusterClient client(options.cluster);
  const nlohmann::json status = submit_job(client, request);
  if (options.prints_json) return print_json(status);
  print_line(status.at("id").get<std::string>());
}

}  // namespace

void add_submit_command(CommandLine parent) {
  const auto options = std::make_shared<SubmitOptions>();
  CommandLine command = parent.add_command("submit", "Submit a job to a cluster and print its id",
                                           "submit job.json --cluster worker-a:7400 --request-id nightly-2027-01-07");
  command.add_option("JOB", options->job_path, "Job file", Presence::kRequired);
  options->cluster.add_connection_options(command, Presence::kRequired);
  command.add_count_option("--workers", options->cluster.worker_count,
                           "Number of workers in the plan. Default: as many as help the job");
  options->cluster.add_priority_option(command);
  command.add_option("--request-id", options->request_id, "Repeating the command with this id returns the same job");
  command.add_flag("--json", options->prints_json, "Print the job's status as JSON");
  command.set_action(submit_job_file, options);
}

}  // namespace exactsplit
