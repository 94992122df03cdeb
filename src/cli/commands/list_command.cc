#include "cli/client/cluster_client.h"
#include "cli/client/job_display.h"
#include "cli/commands/commands.h"
#include "cli/files.h"

namespace exactsplit {
namespace {

struct ListOptions {
  ClusterOptions cluster;
  uint32_t limit = 100;
  bool prints_json = false;
};

void list_jobs(const ListOptions& options) {
  const nlohmann::json response =
      ClusterClient(options.cluster)
          .request_json({.path = "/v1/jobs", .query = {{"limit", std::to_string(options.limit)}}});
  if (options.prints_json) return print_json(response);
  static constexpr std::string_view kRowFormat = "{:<24}  {:<20}  {:<8}  {:<8}  {:<9}  {:>8}  {:>9}  {:<12}  {}";
  print_line(fmt::format(kRowFormat, "ID", "SUBMITTED", "KIND", "PRIORITY", "STATE", "POSITION", "TIME LEFT",
                         "SUBMITTER", "REQUEST ID"));
  for (const nlohmann::json& job : response.at("jobs")) {
    const std::string submitter = job.value("submitter", "");
    const uint64_t position = get_progress(job).value("queue_position", uint64_t{0});
    const std::string time_left = format_time_left(job);
    print_line(fmt::format(kRowFormat, job.value("id", ""), format_unix_time(job.at("submission_time_ms")),
                           job.value("kind", ""), job.value("priority", "normal"), job.value("state", ""),
                           position == 0 ? "-" : std::to_string(position), time_left.empty() ? "-" : time_left,
                           submitter.empty() ? "-" : submitter, job.value("request_id", nlohmann::json()).dump()));
  }
}

}  // namespace

void add_list_command(CommandLine parent) {
  const auto options = std::make_shared<ListOptions>();
  CommandLine command =
      parent.add_command("list", "List the jobs in the store, newest first", "list --cluster worker-a:7400 --json");
  options->cluster.add_connection_options(command);
  command.add_count_option("--limit", options->limit, "Maximum number of jobs");
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.set_action(list_jobs, options);
}

}  // namespace exactsplit
