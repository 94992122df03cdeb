#include "cli/client/job_client.h"
#include "cli/client/output_check.h"
#include "cli/commands/commands.h"
#include "cli/files.h"

namespace exactsplit {
namespace {

struct RunOptions {
  std::filesystem::path job_path;
  ClusterOptions cluster;
  ResultFiles files;
  std::string request_id;
};

void print_summary(const nlohmann::json& status, std::chrono::duration<double> elapsed) {
  const nlohmann::json& details = status.at("details");
  std::string rows = fmt::format("{} rows", details.value("row_count", uint64_t{0}));
  if (const auto count = details.value("filtered_row_count", uint64_t{0}); count > 0) {
    rows += fmt::format(" ({} more filtered out)", count);
  }
  fmt::print(stderr, "job {} counted {} in {:.2f} s\npolicy   {}\nmanifest {}\n", status.value("id", ""), rows,
             elapsed.count(), status.value("result_digest", ""), details.value("manifest", ""));
}

void compute_policy(const RunOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  if (!options.request_id.empty() && options.cluster.addresses.empty())
    throw_refused("--request-id requires --cluster");
  JobRequest request{.job = load_job_file(options.job_path), .request_id = options.request_id};
  request.parameters = load_environment_parameters();
  options.files.check_paths(list_input_paths(options.cluster, {options.job_path}, request.job.at("input")));
  ClusterClient client(options.cluster);
  client.discover_workers();
  const std::string job_id = submit_job(client, request).at("id");
  // The job outlives this command, so `status`, `result` and `cancel` need its id.
  if (!options.cluster.addresses.empty()) fmt::println(stderr, "job {} submitted", job_id);
  const nlohmann::json status = wait_for_job(client, job_id);
  options.files.write_files(client, status);
  print_summary(status, std::chrono::steady_clock::now() - start_time);
}

}  // namespace

void add_run_command(CommandLine parent) {
  const auto options = std::make_shared<RunOptions>();
  CommandLine command =
      parent.add_command("run", "Run a job and write its policy", "run job.json --workers 4 --output policy.json");
  command.add_option("JOB", options->job_path, "Job file", Presence::kRequired);
  options->files.add_options(command);
  options->cluster.add_job_options(command);
  command.add_option("--request-id", options->request_id,
                     "With --cluster: repeating the command waits for the same job");
  command.set_action(compute_policy, options);
}

}  // namespace exactsplit
