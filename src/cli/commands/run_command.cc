#include "cli/client/job_client.h"
#include "cli/client/job_set.h"
#include "cli/client/output_check.h"
#include "cli/commands/commands.h"
#include "cli/files.h"
#include "render/randomization_text.h"

namespace exactsplit {
namespace {

struct RunOptions {
  std::vector<std::filesystem::path> job_paths;
  std::filesystem::path output_directory;
  ClusterOptions cluster;
  ResultFiles files;
  std::string request_id;
};

void print_summary(const nlohmann::json& status, std::chrono::duration<double> elapsed) {
  const nlohmann::json& details = status.at("details");
  if (const auto omission = describe_omitted_calibration(details)) fmt::println(stderr, "warning: {}", *omission);
  std::string rows = fmt::format("{} rows", details.value("row_count", uint64_t{0}));
  if (const auto count = details.value("filtered_row_count", uint64_t{0}); count > 0) {
    rows += fmt::format(" ({} more filtered out)", count);
  }
  fmt::print(stderr, "job {} counted {} in {:.2f} s\npolicy   {}\nmanifest {}\n", status.value("id", ""), rows,
             elapsed.count(), status.value("result_digest", ""), details.value("manifest", ""));
}

void compute_policy(const RunOptions& options, JobRequest request) {
  const auto start_time = std::chrono::steady_clock::now();
  request.job = load_job_file(options.job_paths.front());
  options.files.check_paths(list_input_paths(options.cluster, options.job_paths, request.job.at("input")));
  ClusterClient client(options.cluster);
  client.discover_workers();
  const std::string job_id = submit_job(client, request).at("id");
  // The job outlives this command, so `status`, `result` and `cancel` need its id.
  if (!options.cluster.addresses.empty()) fmt::println(stderr, "job {} submitted", job_id);
  const nlohmann::json status = wait_for_job(client, job_id);
  options.files.write_files(client, status);
  print_summary(status, std::chrono::steady_clock::now() - start_time);
}

void compute_policies(const RunOptions& options) {
  if (!options.request_id.empty() && options.cluster.addresses.empty())
    throw_refused("--request-id requires --cluster");
  const JobRequest request{.parameters = load_environment_parameters(), .request_id = options.request_id};
  if (options.output_directory.empty()) {
    if (options.job_paths.size() > 1)
      throw_refused("{} job files require --output-directory", options.job_paths.size());
    return compute_policy(options, request);
  }
  const ResultFiles& files = options.files;
  if (!files.output_path.empty() || !files.report_path.empty() || !files.trace_path.empty())
    throw_refused("--output-directory excludes --output, --report and --trace");
  run_job_set(options.cluster, request, options.job_paths, options.output_directory);
}

}  // namespace

void add_run_command(CommandLine parent) {
  const auto options = std::make_shared<RunOptions>();
  CommandLine command =
      parent.add_command("run", "Run jobs and write their policies", "run job.json --workers 4 --output policy.json");
  command.add_path_arguments("JOB", options->job_paths, "Job files. Several run at the same time");
  command.add_option("--output-directory", options->output_directory,
                     "Write each job's NAME.policy.json and NAME.report.json to this directory");
  options->files.add_options(command);
  options->cluster.add_job_options(command);
  command.add_option("--request-id", options->request_id,
                     "With --cluster: repeating the command waits for the same job");
  command.set_action(compute_policies, options);
}

}  // namespace exactsplit
