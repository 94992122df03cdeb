#include <algorithm>
#include <thread>
#include <utility>

#include "cli/client/cluster_client.h"
#include "cli/client/job_display.h"
#include "cli/commands/commands.h"
#include "cli/files.h"
#include "common/hash.h"

namespace exactsplit {
namespace {

using Clock = std::chrono::steady_clock;

// How long the worker holds a request, at most.
constexpr std::chrono::seconds kProcessingTime{1};
constexpr std::chrono::seconds kRetryDelay{1};
// Of the progress lines if standard error is no terminal.
constexpr std::chrono::seconds kLogInterval{10};

struct ReplicateOptions {
  std::filesystem::path job_path;
  uint32_t copy_count = 2;
  ClusterOptions cluster;
  bool prints_json = false;
};

nlohmann::json wait_for_replication(const ReplicateOptions& options) {
  const nlohmann::json body = {{"job", load_job_file(options.job_path)},
                               {"copy_count", options.copy_count},
                               {"request_id", encode_hex(generate_random_bytes(16))}};
  ClusterClient client(options.cluster);
  ProgressLine progress_line;
  Clock::time_point log_time = Clock::now();
  Clock::time_point deadline = Clock::time_point::max();  // Set from the first failed attempt until a copy succeeds.
  std::string last_error;
  while (true) {
    nlohmann::json status =
        client.request_json({.method = "POST", .path = "/v1/replications", .body = body.dump()}, kProcessingTime);
    if (status.at("state") == "succeeded") return status;
    if (status.at("copied_file_count") != 0) deadline = Clock::time_point::max();
    if (status.at("state") == "interrupted") {
      const std::string error = status.at("error");
      deadline = std::min(deadline, Clock::now() + client.get_timeout());
      if (Clock::now() >= deadline) throw_unavailable("{}", error);
      if (!progress_line.show_text("waiting: " + error) && error != std::exchange(last_error, error))
        fmt::println(stderr, "waiting: {}", escape_control_characters(error));
      std::this_thread::sleep_for(kRetryDelay);
      continue;
    }
    const std::string text =
        fmt::format("{}, {} of {} MiB copied", status.at("state").get<std::string>(),
                    status.at("copied_bytes").get<uint64_t>() >> 20, status.at("total_bytes").get<uint64_t>() >> 20);
    if (progress_line.show_text(text) || Clock::now() < log_time + kLogInterval) continue;
    fmt::println(stderr, "{}", text);
    log_time = Clock::now();
  }
}

void replicate_files(const ReplicateOptions& options) {
  const nlohmann::json status = wait_for_replication(options);
  if (options.prints_json) return print_json(status);
  fmt::println(stderr, "created {} copies with {} bytes, and stored an inventory of {} files and {} rows",
               status.at("copied_file_count").dump(), status.at("copied_bytes").dump(), status.at("file_count").dump(),
               status.at("row_count").dump());
  print_line(status.at("digest").get<std::string>());
}

}  // namespace

void add_replicate_command(CommandLine parent) {
  const auto options = std::make_shared<ReplicateOptions>();
  CommandLine command = parent.add_command(
      "replicate", "Copy a job's local:// files to several workers and print their inventory's digest",
      "replicate job.json --copies 2 --cluster worker-a:7400");
  command.add_option("JOB", options->job_path, "Job file with input.expected_row_count", Presence::kRequired);
  command.add_count_option("--copies", options->copy_count, "Number of data directories that hold each file");
  options->cluster.add_connection_options(command, Presence::kRequired);
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.set_action(replicate_files, options);
}

}  // namespace exactsplit
