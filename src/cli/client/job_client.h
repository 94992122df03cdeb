#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

#include "cli/client/cluster_client.h"
#include "cli/client/output_check.h"

namespace exactsplit {

// Begins the request id of each job that `verify` submits.
inline constexpr std::string_view kRerunRequestPrefix = "exactsplit-verify-";

struct JobRequest {
  std::string kind = "train";
  nlohmann::json job;  // From load_job_file.
  nlohmann::json parameters = nlohmann::json::object();
  std::string request_id;  // Empty: a random one.
  std::string_view random_id_prefix;
};

// Returns the object in EXACTSPLIT_PARAMETERS, or an empty one. It serves comparisons, and changes no result.
nlohmann::json load_environment_parameters();

// Returns "/v1/jobs/JOB_ID" followed by `suffix`. Throws kRefused for a malformed id.
std::string get_job_path(const std::string& job_id, std::string_view suffix = "");

// Returns the job's status once the job is durable, with this machine's listing of its plain paths.
nlohmann::json submit_job(ClusterClient& client, const JobRequest& request);

// Returns the status of the job once it has succeeded, showing progress on a terminal until then. Throws kRefused for a
// refused job, kInternal for a failed or cancelled one, and kUnavailable after the client's timeout without progress.
nlohmann::json wait_for_job(ClusterClient& client, const std::string& job_id);

// Submits the job and waits for it.
nlohmann::json run_job(ClusterClient& client, const JobRequest& request);

// Returns the result bytes of the succeeded job that has this `status`, after checking their digest.
Bytes fetch_job_result(ClusterClient& client, const nlohmann::json& status);

// Returns the stored outcome, as JSON, of the finished job that has this `status`.
Bytes fetch_job_outcome(ClusterClient& client, const nlohmann::json& status);
// Returns the `input` object of the finished job.
nlohmann::json fetch_job_input(ClusterClient& client, const nlohmann::json& status);

// Returns a stored manifest in the form of encode_manifest.
Bytes fetch_encoded_manifest(ClusterClient& client, const std::string& digest);

// Stores the list of the files of `job`, and returns {digest, file_count, row_count}.
nlohmann::json request_inventory(ClusterClient& client, const nlohmann::json& job);

// Writes the run report of the succeeded job that has this `status`, unless `path` is empty.
void write_run_report(ClusterClient& client, const nlohmann::json& status, const std::filesystem::path& path);

// The options --output, --report and --trace.
struct ResultFiles {
  std::filesystem::path output_path;  // Empty: standard output.
  std::filesystem::path report_path;  // Empty: no report.
  std::filesystem::path trace_path;   // Empty: no trace.

  void add_options(CommandLine command);
  // Throws kRefused if a file cannot be written, or would overwrite another or one of `input_paths`.
  void check_paths(const InputPaths& input_paths) const;
  // Writes the result, the run report and the trace of the succeeded job that has this `status`.
  void write_files(ClusterClient& client, const nlohmann::json& status) const;
};

// The arguments of a command that refers to an existing job.
struct JobSelection {
  std::string job_id;
  ClusterOptions cluster;

  void add_options(CommandLine command);
};

// The arguments of a command that prints the status of an existing job.
struct JobStatusOptions {
  JobSelection job;
  bool prints_json = false;

  // Declares the arguments, and returns their variables.
  static std::shared_ptr<JobStatusOptions> declare_options(CommandLine command);
};

}  // namespace exactsplit
