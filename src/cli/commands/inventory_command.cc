#include "cli/client/job_client.h"
#include "cli/commands/commands.h"
#include "cli/files.h"

namespace exactsplit {
namespace {

struct InventoryOptions {
  std::filesystem::path job_path;
  ClusterOptions cluster;
  bool prints_json = false;
};

void store_inventory(const InventoryOptions& options) {
  const nlohmann::json job = load_job_file(options.job_path);
  ClusterClient client(options.cluster);
  const nlohmann::json response = request_inventory(client, job);
  if (options.prints_json) return print_json(response);
  fmt::println(stderr, "stored an inventory of {} files and {} rows", response.at("file_count").dump(),
               response.at("row_count").dump());
  print_line(response.at("digest").get<std::string>());
}

}  // namespace

void add_inventory_command(CommandLine parent) {
  const auto options = std::make_shared<InventoryOptions>();
  CommandLine command = parent.add_command("inventory", "Store the list of a job's files and print its digest",
                                           "inventory job.json --cluster worker-a:7400");
  command.add_option("JOB", options->job_path, "Job file with input.expected_row_count", Presence::kRequired);
  options->cluster.add_connection_options(command);
  command.add_option("--data-directory", options->cluster.resources.data_directory,
                     "Without --cluster: root of local:// paths");
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.set_action(store_inventory, options);
}

}  // namespace exactsplit
