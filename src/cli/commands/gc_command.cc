#include <fmt/chrono.h>

#include "cli/client/cluster_client.h"
#include "cli/commands/commands.h"
#include "cli/files.h"
#include "worker/job_store/job_record.h"
#include "worker/retention/store_space.h"

namespace exactsplit {
namespace {

struct GcCommandOptions {
  ClusterOptions cluster;
  std::chrono::milliseconds min_age{0};
  std::vector<std::string> included_kinds;
  bool is_dry_run = false;
  bool prints_json = false;
};

// A temporary worker cannot start on a full store.
std::unique_ptr<ClusterClient> connect_to_workers(const GcCommandOptions& options) {
  const ClusterOptions& cluster = options.cluster;
  try {
    return std::make_unique<ClusterClient>(cluster);
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kUnavailable || !cluster.addresses.empty() || options.is_dry_run) throw;
    fmt::println(stderr, "warning: {}; freeing space in the store, and starting again", error.what());
  }
  free_space(*open_store(cluster.store_uri.empty() ? get_default_store().string() : cluster.store_uri),
             get_unix_time_ms() - options.min_age.count());
  return std::make_unique<ClusterClient>(cluster);
}

void run_gc(const GcCommandOptions& options) {
  if (options.min_age.count() == 0) throw_refused("--older-than is required, such as --older-than 30d");
  const std::unique_ptr<ClusterClient> client = connect_to_workers(options);
  const nlohmann::json body{
      {"older_than_ms", options.min_age.count()}, {"include", options.included_kinds}, {"dry_run", options.is_dry_run}};
  const auto report =
      nlohmann::json::parse(client->send_long_request({.method = "POST", .path = "/v1/gc", .body = body.dump()}));
  if (options.prints_json) return print_json(report);
  for (const nlohmann::json& warning : report.at("warnings"))
    fmt::print(stderr, "warning: {}\n", escape_control_characters(warning.get<std::string>()));
  if (report.contains("cutoff_time_ms")) {
    const std::chrono::sys_seconds cutoff(std::chrono::seconds(report.at("cutoff_time_ms").get<int64_t>() / 1000));
    print_line(fmt::format("Keeping everything since {:%FT%TZ}", cutoff));
  }
  static constexpr std::string_view kRowFormat = "{:<17}  {:>9}  {:>14}";
  print_line(fmt::format(kRowFormat, "KIND", "COUNT", "BYTES"));
  uint64_t total_bytes = 0;
  for (const auto& [kind, totals] : report.at("removed").items()) {
    const uint64_t size_bytes = totals.at("size_bytes");
    print_line(fmt::format(kRowFormat, kind, totals.at("count").get<uint64_t>(), size_bytes));
    total_bytes += size_bytes;
  }
  print_line(fmt::format("{} {} bytes", options.is_dry_run ? "Would remove" : "Removed", total_bytes));
}

}  // namespace

void add_gc_command(CommandLine parent) {
  const auto options = std::make_shared<GcCommandOptions>();
  CommandLine command = parent.add_command("gc", "Remove old unsuccessful jobs and leftovers from the store",
                                           "gc --older-than 30d --dry-run --cluster worker-a:7400");
  options->cluster.add_connection_options(command);
  command.add_duration_option("--older-than", options->min_age, "Keep everything newer (required)");
  command.add_repeated_option(
      "--include", options->included_kinds,
      "Also remove this kind: succeeded-jobs, manifests, inventories, audit-log or interrupted-runs");
  command.add_flag("--dry-run", options->is_dry_run, "Print what would be removed, and remove nothing");
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.set_action(run_gc, options);
}

}  // namespace exactsplit
