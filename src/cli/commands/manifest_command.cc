#include "cli/client/job_client.h"
#include "cli/client/job_display.h"
#include "cli/client/output_check.h"
#include "cli/commands/commands.h"
#include "cli/files.h"
#include "model/manifest.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxImportBytes = size_t{512} << 20;

// Only one subcommand runs, so they share their variables.
struct ManifestOptions {
  ClusterOptions cluster;
  std::string digest;
  std::filesystem::path input_path;
  std::filesystem::path output_path;
  bool prints_json = false;
};

void print_digest(const ManifestOptions& options, const std::string& digest) {
  if (options.prints_json) return print_json({{"digest", digest}});
  print_line(digest);
}

void freeze_manifest(const ManifestOptions& options) {
  const JobRequest request{.kind = "freeze", .job = load_job_file(options.input_path)};
  check_output_path(options.output_path,
                    list_input_paths(options.cluster, {options.input_path}, request.job.at("input")));
  ClusterClient client(options.cluster);
  const nlohmann::json status = run_job(client, request);
  write_run_report(client, status, options.output_path);
  print_digest(options, status.at("details").at("manifest"));
}

void list_manifests(const ManifestOptions& options) {
  const nlohmann::json response = ClusterClient(options.cluster).request_json({.path = "/v1/manifests"});
  if (options.prints_json) return print_json(response);
  for (const nlohmann::json& manifest : response.at("manifests")) {
    print_line(fmt::format("{}  {}", manifest.value("digest", ""), format_unix_time(manifest.at("creation_time_ms"))));
  }
}

void show_manifest(const ManifestOptions& options) {
  const HttpRequest request{.path = "/v1/" + get_manifest_key(options.digest)};
  const nlohmann::json response = ClusterClient(options.cluster).request_json(request);
  if (options.prints_json) return print_json(response);
  static constexpr std::string_view kRowFormat = "{:<11}  {:>5}  {}";
  print_line(fmt::format(kRowFormat, "KIND", "EDGES", "COLUMN"));
  for (const nlohmann::json& column : response.at("columns")) {
    print_line(
        fmt::format(kRowFormat, column.value("kind", ""), column.value("edge_count", 0), column.at("name").dump()));
  }
}

void export_manifest(const ManifestOptions& options) {
  const HttpRequest request{.path = "/v1/" + get_manifest_key(options.digest) + "/export"};
  check_output_path(options.output_path, list_input_paths(options.cluster));
  write_output(options.output_path, ClusterClient(options.cluster).send_long_request(request));
}

void import_manifest(const ManifestOptions& options) {
  const HttpRequest request{
      .method = "POST", .path = "/v1/manifests", .body = read_user_file(options.input_path, kMaxImportBytes)};
  print_digest(options, nlohmann::json::parse(ClusterClient(options.cluster).send_long_request(request)).at("digest"));
}

}  // namespace

void add_manifest_command(CommandLine parent) {
  const auto options = std::make_shared<ManifestOptions>();
  CommandLine group = parent.add_command("manifest", "Freeze, inspect and copy bin edges", "manifest freeze job.json");

  CommandLine freeze = group.add_command("freeze", "Store the bin edges of a job's input and print their digest",
                                         "manifest freeze job.json --store store");
  freeze.add_option("JOB", options->input_path, "Job file", Presence::kRequired);
  freeze.add_option("--report", options->output_path, "Write the run report to this file, as JSON");
  options->cluster.add_job_options(freeze);
  freeze.set_action(freeze_manifest, options);

  CommandLine list = group.add_command("list", "List the stored manifests", "manifest list --store store");
  list.set_action(list_manifests, options);

  CommandLine show = group.add_command("show", "List a manifest's columns", "manifest show $DIGEST --store store");
  show.set_action(show_manifest, options);

  CommandLine exporter = group.add_command("export", "Write a manifest with all its edges as JSON",
                                           "manifest export $DIGEST --store store --output manifest.json");
  exporter.add_option("--output", options->output_path, "Write to this file instead of standard output");
  exporter.set_action(export_manifest, options);

  CommandLine importer = group.add_command("import", "Store an exported manifest and print its digest",
                                           "manifest import manifest.json --cluster worker-a:7400");
  importer.add_option("FILE", options->input_path, "Output of `manifest export`", Presence::kRequired);
  importer.set_action(import_manifest, options);

  for (CommandLine command : {show, exporter})
    command.add_option("DIGEST", options->digest, "Digest of a stored manifest", Presence::kRequired);
  for (CommandLine command : {list, show, exporter, importer}) options->cluster.add_connection_options(command);
  for (CommandLine command : {freeze, list, show, importer})
    command.add_flag("--json", options->prints_json, "Print JSON");
}

}  // namespace exactsplit
