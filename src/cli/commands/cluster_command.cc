#include "cli/client/cluster_client.h"
#include "cli/commands/commands.h"
#include "cli/files.h"
#include "cli/local/cluster_registration.h"
#include "cli/local/local_cluster.h"
#include "common/file.h"
#include "input/listing/output_overlap.h"
#include "worker/process/worker_options.h"

namespace exactsplit {
namespace {

// Only one subcommand runs, so they share their variables.
struct ClusterCommandOptions : ClusterOptions {
  std::filesystem::path directory;
  std::filesystem::path output_path;
  std::string rotation_step;
  bool prints_json = false;
};

void start_cluster(const ClusterCommandOptions& options) {
  WorkerArguments arguments = options.resources.format_arguments();
  if (!options.store_uri.empty()) arguments["--store"] = options.store_uri;
  if (!options.credentials.is_default()) arguments["--credentials"] = options.credentials.get_path();
  LocalCluster::check_new_directory(options.directory, arguments);
  LocalCluster cluster(options.directory, /*may_create=*/true);
  // The cluster saves these options even if no worker starts with them.
  WorkerOptions worker_options;
  options.resources.apply_options(worker_options);
  check_resource_options(worker_options);
  cluster.start_workers(options.worker_count, arguments);
  print_line(cluster.format_addresses());
}

void stop_cluster(const ClusterCommandOptions& options) {
  LocalCluster(options.directory, /*may_create=*/false).stop_workers();
}

void show_cluster(const ClusterCommandOptions& options) {
  if (options.directory.empty() == options.addresses.empty()) throw_refused("expected either --directory or --cluster");
  const bool is_local = !options.directory.empty();
  const nlohmann::json state = is_local ? LocalCluster(options.directory, /*may_create=*/false).describe_state()
                                        : ClusterClient(options).request_json({.path = "/v1/workers"});
  if (options.prints_json) return print_json(state);
  for (const nlohmann::json& worker : state.at("workers")) {
    std::string line = worker.at("address");
    if (is_local)
      line +=
          fmt::format("  pid {}  {}", worker.value("pid", 0), worker.value("running", false) ? "running" : "stopped");
    print_line(line);
  }
}

void create_credentials(const ClusterCommandOptions& options) {
  const CredentialsOption credentials(options.output_path);
  check_output_outside_tables(credentials.get_path());
  abandon_stranded_jobs(options.store_uri,
                        register_credentials(credentials, options.store_uri, StoreCreation::kAlways));
  print_line(credentials.get_path().string());
}

void rotate_secrets(const ClusterCommandOptions& options) {
  const std::map<std::string, RotationStep> steps_by_name{
      {"add", RotationStep::kAdd}, {"switch", RotationStep::kSwitch}, {"finish", RotationStep::kFinish}};
  const auto step = steps_by_name.find(options.rotation_step);
  if (step == steps_by_name.end())
    throw_refused("invalid STEP {:?}: expected add, switch or finish", options.rotation_step);
  const std::filesystem::path path = options.credentials.get_path();
  const Credentials credentials = rotate_credentials(load_worker_credentials(path), step->second);
  replace_file_content(std::filesystem::canonical(path), encode_credentials(credentials));
  write_output({},
               (step->second == RotationStep::kAdd ? credentials.other_secrets.at(0) : credentials).ca_certificate_pem);
}

}  // namespace

void add_cluster_command(CommandLine parent) {
  const auto options = std::make_shared<ClusterCommandOptions>();
  CommandLine group = parent.add_command("cluster", "Start, inspect and stop a cluster, or create its credentials",
                                         "cluster up --workers 4 --directory cluster");

  CommandLine up =
      group.add_command("up", "Start workers on this machine, or restart stopped ones, and print the --cluster value",
                        "cluster up --workers 16 --directory cluster --memory-limit 1GiB");
  up.add_option("--directory", options->directory, "Directory for the cluster's state and logs", Presence::kRequired);
  up.add_count_option("--workers", options->worker_count, "Number of workers. Default: the previous number, or 1");
  up.add_option("--store", options->store_uri, "Directory or s3:// URI of the store. Default: DIRECTORY/store");
  options->credentials.add_option(up);
  options->resources.add_options(up);
  up.set_action(start_cluster, options);

  CommandLine down = group.add_command("down", "Stop the workers of `cluster up`, and keep the store",
                                       "cluster down --directory cluster");
  down.add_option("--directory", options->directory, "Directory given to `cluster up`", Presence::kRequired);
  down.set_action(stop_cluster, options);

  CommandLine status =
      group.add_command("status", "List the processes of `cluster up`, or the live workers of any cluster",
                        "cluster status --directory cluster --json");
  status.add_option("--directory", options->directory, "Directory given to `cluster up`");
  status.add_option("--cluster", options->addresses, "HOST:PORT[,...] of one or more running workers");
  options->credentials.add_option(status);
  status.add_duration_option("--timeout", options->timeout, "With --cluster: exit with code 3 after this time");
  status.add_flag("--json", options->prints_json, "Print JSON");
  status.set_action(show_cluster, options);

  CommandLine credentials =
      group.add_command("credentials", "Create a credentials file unless it exists, and register it in a store",
                        "cluster credentials --store s3://bucket/store --output credentials");
  credentials.add_option("--store", options->store_uri, "Directory or s3:// URI of the store", Presence::kRequired);
  credentials.add_option("--output", options->output_path, "Credentials file. Default: as for --credentials");
  credentials.set_action(create_credentials, options);

  CommandLine rotate = group.add_command(
      "rotate",
      "Rewrite the workers' credentials for one step of replacing their secrets, and print the new CA certificate",
      "cluster rotate add --credentials credentials > ca.pem");
  rotate.add_option("STEP", options->rotation_step,
                    "add, switch or finish. Restart all workers with the file after each", Presence::kRequired);
  options->credentials.add_option(rotate);
  rotate.set_action(rotate_secrets, options);
}

}  // namespace exactsplit
