#include "cli/client/cluster_client.h"
#include "cli/client/job_display.h"
#include "cli/commands/commands.h"
#include "cli/files.h"
#include "worker/job_store/job_record.h"

namespace exactsplit {
namespace {

struct AuditLogOptions {
  ClusterOptions cluster;
  std::chrono::milliseconds max_age{0};
  bool prints_json = false;
};

// JSON escapes keep users' text from affecting the terminal.
std::string format_entry(nlohmann::json entry) {
  const std::string name = entry.value("name", "");
  const std::string columns = fmt::format("{}  {:<16}  {:<12}", format_unix_time(entry.value("time_ms", int64_t{0})),
                                          entry.value("event", ""), name.empty() ? "-" : name);
  for (const char* key : {"id", "time_ms", "event", "name"}) entry.erase(key);
  return columns + "  " + entry.dump(-1, ' ', /*ensure_ascii=*/true);
}

void print_audit_log(const AuditLogOptions& options) {
  ClusterClient client(options.cluster);
  const int64_t start_time_ms = options.max_age.count() != 0 ? get_unix_time_ms() - options.max_age.count() : 0;
  for (std::string last_id = fmt::format("{:013}", std::max<int64_t>(start_time_ms, 0));;) {
    const auto response =
        nlohmann::json::parse(client.send_long_request({.path = "/v1/audit-log", .query = {{"after", last_id}}}));
    if (response.at("entries").empty()) return;
    for (const nlohmann::json& entry : response.at("entries")) {
      print_line(options.prints_json ? entry.dump() : format_entry(entry));
      last_id = entry.at("id");
    }
  }
}

}  // namespace

void add_audit_log_command(CommandLine parent) {
  const auto options = std::make_shared<AuditLogOptions>();
  CommandLine command =
      parent.add_command("audit-log", "Print the store's submissions, cancellations, denials and token changes",
                         "audit-log --since 7d --cluster worker-a:7400");
  options->cluster.add_connection_options(command);
  command.add_duration_option("--since", options->max_age, "Omit older entries");
  command.add_flag("--json", options->prints_json, "Print one JSON object a line");
  command.set_action(print_audit_log, options);
}

}  // namespace exactsplit
