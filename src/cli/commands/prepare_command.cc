#include <array>

#include "cli/client/job_client.h"
#include "cli/client/job_display.h"
#include "cli/commands/commands.h"
#include "cli/files.h"
#include "cli/options/input_options.h"
#include "input/listing/output_overlap.h"
#include "model/job.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

struct PrepareOptions {
  fs::path job_path;
  std::string output;
  fs::path report_path;
  std::string input_id;
  ClusterOptions cluster;
  bool prints_json = false;
};

std::string format_size(double size) {
  constexpr std::array kUnits{"bytes", "kB", "MB", "GB", "TB"};
  size_t index = 0;
  for (; size >= 999.5 && index + 1 < kUnits.size(); ++index) size /= 1000;
  return fmt::format("{:.3g} {}", size, kUnits.at(index));
}

void print_summary(const nlohmann::json& summary, const JobRequest& request, double seconds) {
  const auto get_size = [&](const char* key) { return format_size(summary.at(key)); };
  const double cell_count = summary.at("row_count").get<double>() * summary.at("column_count").get<double>();
  print_line(fmt::format("prepared {} rows of {} columns in {:.2f} s: {}, {:.2f} bytes a cell",
                         summary.at("row_count").dump(), summary.at("column_count").dump(), seconds,
                         get_size("size_bytes"), summary.at("size_bytes").get<double>() / std::max(cell_count, 1.0)));
  print_line(
      fmt::format("new      {}, and {} moved between workers", get_size("new_bytes"), get_size("block_bytes_sent")));
  if (summary.at("output").is_string())
    print_line(fmt::format("uploaded {} to {}", get_size("uploaded_bytes"), summary.value("output", "")));
  print_line("manifest " + summary.value("manifest", ""));
  if (summary.at("unstored_bytes") != 0) {
    fmt::println(stderr,
                 "warning: {} did not fit on the workers' disks, so each search computes that part again; raise "
                 "--disk-limit, or free space in --cache-directory",
                 get_size("unstored_bytes"));
  }
  if (!request.job.contains("manifest")) {
    fmt::println(stderr, "add \"manifest\": {} to later jobs, or they read the input again to freeze their own edges",
                 summary.at("manifest").dump());
  }
}

void prepare_blocks(const PrepareOptions& options) {
  const auto start_time = std::chrono::steady_clock::now();
  JobRequest request{.kind = "prepare", .job = load_job_file(options.job_path)};
  const InputPaths input_paths = list_input_paths(options.cluster, {options.job_path}, request.job.at("input"));
  check_output_path(options.report_path, input_paths);
  const nlohmann::json parameters = load_environment_parameters();
  for (const char* key : {"row_group_width", "second_copy_percent"}) {
    if (parameters.contains(key)) request.parameters[key] = parameters[key];
  }
  if (!options.output.empty()) {
    const std::string output =
        is_uri(options.output) ? options.output : fs::weakly_canonical(fs::absolute(options.output)).string();
    check_output_outside_inputs(output, input_paths.resolve_for_output(output), /*is_directory=*/true);
    request.parameters["output"] = output;
  }
  ClusterClient client(options.cluster);
  const nlohmann::json status = run_job(client, request);
  write_run_report(client, status, options.report_path);
  nlohmann::json summary = nlohmann::json::parse(fetch_job_result(client, status));
  summary["block_bytes_sent"] =
      client.request_json({.path = get_job_path(status.at("id"), "/report")}).at("block_bytes_sent");
  if (options.prints_json) return print_json(summary);
  print_summary(summary, request, std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count());
}

// Returns the response.
nlohmann::json print_inputs(const PrepareOptions& options, const HttpRequest& request) {
  nlohmann::json response = nlohmann::json::parse(ClusterClient(options.cluster).send_long_request(request));
  for (const nlohmann::json& address : response.at("unreachable_workers"))
    fmt::println(stderr, "warning: worker {} does not answer, so its blocks are omitted", address.get<std::string>());
  if (options.prints_json) {
    print_json(response);
    return response;
  }
  static constexpr std::string_view kRowFormat = "{:<16}  {:>9}  {:>7}  {:<20}  {}";
  print_line(fmt::format(kRowFormat, "ID", "SIZE", "WORKERS", "LAST USED", "INPUT"));
  for (const nlohmann::json& input : response.at("inputs")) {
    const nlohmann::json& time = input.at("use_time_ms");
    print_line(fmt::format(kRowFormat, input.value("id", ""), format_size(input.at("size_bytes")),
                           input.value("worker_count", 0), time.is_null() ? "-" : format_unix_time(time.get<int64_t>()),
                           input.at("input").dump()));
    for (const nlohmann::json& output : input.at("outputs"))
      print_line(
          fmt::format(kRowFormat, "", format_size(output.at("size_bytes")), "", "", "at " + output.at("uri").dump()));
  }
  return response;
}

void list_inputs(const PrepareOptions& options) { print_inputs(options, {.path = "/v1/prepared"}); }

void drop_inputs(const PrepareOptions& options) {
  check_utf8_values("ID", {options.input_id});
  const nlohmann::json response = print_inputs(
      options,
      {.method = "POST", .path = "/v1/prepared/drop", .body = nlohmann::json{{"id", options.input_id}}.dump()});
  if (response.at("inputs").empty() && options.input_id != "all")
    fmt::println(stderr, "warning: no worker has prepared data with id={}", options.input_id);
  for (const nlohmann::json& input : response.at("inputs")) {
    for (const nlohmann::json& output : input.at("outputs"))
      fmt::println(stderr, "the objects at {} remain; delete them if no other input uses them",
                   escape_control_characters(output.at("uri").dump()));
  }
}

}  // namespace

void add_prepare_command(CommandLine parent) {
  const auto options = std::make_shared<PrepareOptions>();
  CommandLine command = parent.add_command("prepare", "Store a job's binned rows on the workers, for later searches",
                                           "prepare job.json --cluster worker-a:7400");
  command.add_option("JOB", options->job_path, "Job file", Presence::kRequired);
  command.add_option("--output", options->output, "Also keep them in this shared directory or s3:// prefix");
  command.add_option("--report", options->report_path, "Write the run report to this file, as JSON");
  options->cluster.add_job_options(command);
  command.set_action(prepare_blocks, options);

  CommandLine group = parent.add_command("prepared", "List and drop prepared data", "prepared list");
  CommandLine list =
      group.add_command("list", "List the prepared data by input", "prepared list --cluster worker-a:7400");
  list.set_action(list_inputs, options);
  CommandLine drop = group.add_command("drop", "Remove the prepared data of an input", "prepared drop all");
  drop.add_option("ID", options->input_id, "An id from `prepared list`, or all", Presence::kRequired);
  drop.set_action(drop_inputs, options);
  for (CommandLine subcommand : {list, drop}) {
    options->cluster.add_connection_options(subcommand);
    subcommand.add_option("--cache-directory", options->cluster.resources.cache_directory,
                          "Without --cluster: that of `prepare`");
  }
  for (CommandLine subcommand : {command, list, drop})
    subcommand.add_flag("--json", options->prints_json, "Print JSON");
}

}  // namespace exactsplit
