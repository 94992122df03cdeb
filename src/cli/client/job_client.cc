#include "cli/client/job_client.h"

#include <fmt/chrono.h>

#include <cstdlib>

#include "cli/client/client_listing.h"
#include "cli/client/job_display.h"
#include "cli/client/output_check.h"
#include "cli/files.h"
#include "common/error_json.h"
#include "common/hash.h"
#include "common/job_id.h"
#include "common/mount.h"
#include "model/json_field.h"
#include "model/manifest.h"

namespace exactsplit {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kLongPollDuration{500};
// A job that is denied access from its start most likely has wrong permissions, so the client reports it early.
constexpr std::chrono::seconds kAccessDeniedTimeout{10};

// Returns whether the job has succeeded, and throws if it has any other outcome.
bool check_outcome(const nlohmann::json& status) {
  const std::string state = status.at("state");
  if (state == "refused") {
    throw Error(ErrorKind::kRefused, status.value("error", ""), status.value("cause", ErrorCause::kUnspecified));
  }
  if (state == "failed" || state == "cancelled") {
    throw_internal("job {} has state {}: {}", status.value("id", ""), state, status.value("error", ""));
  }
  return state == "succeeded";
}

// Returns a value that increases when the job advances. A further epoch or a change of state is no progress.
std::tuple<uint64_t, uint64_t, double, bool, uint64_t> get_position(const nlohmann::json& status) {
  const nlohmann::json progress = get_progress(status);
  return {progress.value("step_index", uint64_t{0}), progress.value("finished_tile_count", uint64_t{0}),
          progress.value("fraction", 0.0), progress.value("epoch", uint64_t{0}) > 0,
          progress.value("activity_count", uint64_t{0})};
}

bool has_job(ClusterClient& client, const std::string& request_id) {
  try {
    client.send_request({.path = get_job_path(compute_sha256(request_id).substr(0, kJobIdSize))});
    return true;
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kRefused) throw;
    return false;
  }
}

// Returns the query of the job's submission, which holds or names this machine's listing of its plain paths.
std::map<std::string, std::string> submit_listing(ClusterClient& client, const JobRequest& request) {
  if (client.get_credentials().is_token_file()) return {};  // The worker lists them, within the token's prefixes.
  std::optional<ClientListing> listing;
  try {
    listing = create_client_listing(request.job);
  } catch (const Error&) {
    // A repetition returns the earlier job, whatever has become of its files.
    if (request.request_id.empty() || !has_job(client, request.request_id)) throw;
  }
  if (!listing) return {};
  if (!listing->upload.empty())
    client.send_long_request({.method = "POST", .path = "/v1/listings", .body = std::move(listing->upload)});
  return {{"listing", listing->token}};
}

}  // namespace

std::string get_job_path(const std::string& job_id, std::string_view suffix) {
  if (job_id.empty() || job_id.find_first_not_of("0123456789abcdef") != std::string::npos) {
    throw_refused("invalid job id {:?}: expected the hexadecimal id that `submit` or `list` prints", job_id);
  }
  return fmt::format("/v1/jobs/{}{}", job_id, suffix);
}

nlohmann::json submit_job(ClusterClient& client, const JobRequest& request) {
  client.warn_of_missing_workers();
  nlohmann::json body = {{"kind", request.kind},
                         {"job", request.job},
                         {"parameters", request.parameters},
                         {"request_id", request.request_id.empty() ? std::string(request.random_id_prefix) +
                                                                         encode_hex(generate_random_bytes(12))
                                                                   : request.request_id},
                         {"worker_count", client.get_requested_worker_count()}};
  // Workers up to release 0.5.0 refuse the key.
  if (client.get_priority() != "normal") body["priority"] = client.get_priority();
  // The worker may search the store for the policy, and a retry at another worker would repeat that search.
  constexpr std::chrono::milliseconds kMaxSearchTime{60000};
  const auto search_time = request.parameters.contains("policy") ? std::min(client.get_timeout() / 4, kMaxSearchTime)
                                                                 : std::chrono::milliseconds(0);
  std::string body_text = body.dump();  // Refuses text that is not UTF-8, before any path is listed.
  std::map<std::string, std::string> query = submit_listing(client, request);
  // A worker that lacks the output's volume cannot tell its mount point from a local directory.
  if (const std::string output = request.parameters.value("output", ""); output.starts_with('/'))
    query["output_volume"] = nlohmann::json(find_volume(output)).dump();
  nlohmann::json status = client.request_json(
      {.method = "POST", .path = "/v1/jobs", .query = std::move(query), .body = std::move(body_text)}, search_time);
  client.confirm_job(get_job_path(status.at("id")));
  if (!request.request_id.empty() && status.value("is_repeated", false)) {
    const std::chrono::sys_seconds time(std::chrono::seconds(status.at("submission_time_ms").get<int64_t>() / 1000));
    fmt::println(stderr,
                 "warning: request id {:?} was submitted at {:%F %T} UTC, so this returns the earlier job {} and its "
                 "outcome; to read the input again, use a new request id",
                 request.request_id, time, status.value("id", ""));
  }
  return status;
}

nlohmann::json wait_for_job(ClusterClient& client, const std::string& job_id) {
  const HttpRequest request{.path = get_job_path(job_id),
                            .query = {{"wait_ms", std::to_string(kLongPollDuration.count())}}};
  ProgressLine progress_line;
  auto max_position = get_position(nlohmann::json::object());
  Clock::time_point progress_time = Clock::now();
  uint64_t queue_position = 0;
  Clock::time_point access_time = progress_time;
  while (true) {
    nlohmann::json status = client.request_json(request, kLongPollDuration);
    client.confirm_job(request.path);
    if (check_outcome(status)) return status;
    progress_line.show_status(status);
    const nlohmann::json progress = get_progress(status);
    if (progress.value("cause", ErrorCause::kUnspecified) != ErrorCause::kAccessDenied ||
        progress.value("step_index", 0) != 0) {
      access_time = Clock::now();
    } else if (Clock::now() - access_time >= kAccessDeniedTimeout) {
      throw_unavailable("job {} has been denied access for {} s: {}", job_id, kAccessDeniedTimeout.count(),
                        progress.value("detail", ""));
    }
    const uint64_t previous_queue_position = std::exchange(queue_position, progress.value("queue_position", 0U));
    if (queue_position != 0 && queue_position < previous_queue_position) progress_time = Clock::now();
    if (const auto position = get_position(status); position > max_position) {
      max_position = position;
      progress_time = Clock::now();
    } else if (Clock::now() - progress_time >= client.get_timeout()) {
      throw_unavailable("job {} made no progress for {} s: {}", job_id,
                        std::chrono::duration<double>(client.get_timeout()).count(), describe_job_state(status));
    }
  }
}

nlohmann::json run_job(ClusterClient& client, const JobRequest& request) {
  client.discover_workers();
  return wait_for_job(client, submit_job(client, request).at("id"));
}

Bytes fetch_job_result(ClusterClient& client, const nlohmann::json& status) {
  Bytes result = client.send_request({.path = get_job_path(status.at("id"), "/result")});
  const std::string expected_digest = status.at("result_digest");
  if (const std::string digest = compute_sha256(result); digest != expected_digest) {
    throw_unavailable("cannot download the result: digest={}, expected {}", digest, expected_digest);
  }
  return result;
}

Bytes fetch_job_outcome(ClusterClient& client, const nlohmann::json& status) {
  return client.send_request({.path = get_job_path(status.at("id"), "/outcome")});
}

nlohmann::json fetch_job_input(ClusterClient& client, const nlohmann::json& status) {
  return nlohmann::json::parse(fetch_job_outcome(client, status)).at("job").at("input");
}

Bytes fetch_encoded_manifest(ClusterClient& client, const std::string& digest) {
  return client.send_long_request({.path = "/v1/" + get_manifest_key(digest) + "/encoded"});
}

nlohmann::json request_inventory(ClusterClient& client, const nlohmann::json& job) {
  const nlohmann::json body = {{"job", job}};
  return nlohmann::json::parse(
      client.send_long_request({.method = "POST", .path = "/v1/inventories", .body = body.dump()}));
}

void write_run_report(ClusterClient& client, const nlohmann::json& status, const std::filesystem::path& path) {
  if (path.empty()) return;
  write_output(path, client.request_json({.path = get_job_path(status.at("id"), "/report")}).dump(2) + "\n");
}

void ResultFiles::add_options(CommandLine command) {
  command.add_option("--output", output_path, "Write the result to this file instead of standard output");
  command.add_option("--report", report_path, "Write the run report to this file, as JSON");
  command.add_option("--trace", trace_path, "Write each worker's tasks and waits to this file, which Perfetto opens");
}

void ResultFiles::check_paths(const InputPaths& input_paths) const {
  for (const std::filesystem::path& path : {output_path, report_path, trace_path}) check_output_path(path, input_paths);
  check_distinct_outputs(
      {output_path.empty() ? NamedOutput{"/proc/self/fd/1", "standard output"} : NamedOutput{output_path, "--output"},
       {report_path, "--report"},
       {trace_path, "--trace"}});
}

void ResultFiles::write_files(ClusterClient& client, const nlohmann::json& status) const {
  const Bytes result = fetch_job_result(client, status);
  write_run_report(client, status, report_path);
  write_output(output_path, result);
  if (trace_path.empty()) return;
  const Bytes trace = client.send_long_request({.path = get_job_path(status.at("id"), "/trace")});
  write_output(trace_path, trace);
  // The last member is parsed alone, because the events would take ten times their size.
  const auto last_member = nlohmann::json::parse("{" + trace.substr(trace.rfind(R"("otherData":)")));
  if (const auto& addresses = last_member.at("otherData").at("unreachable_workers"); !addresses.empty())
    fmt::println(stderr, "warning: the trace lacks {} unreachable workers, such as {}", addresses.size(),
                 addresses[0].dump());
}

void JobSelection::add_options(CommandLine command) {
  command.add_option("JOB_ID", job_id, "The id that `submit` or `list` prints", Presence::kRequired);
  cluster.add_connection_options(command);
}

std::shared_ptr<JobStatusOptions> JobStatusOptions::declare_options(CommandLine command) {
  auto options = std::make_shared<JobStatusOptions>();
  options->job.add_options(command);
  command.add_flag("--json", options->prints_json, "Print the job's status as JSON");
  return options;
}

nlohmann::json load_environment_parameters() {
  const char* parameters = std::getenv("EXACTSPLIT_PARAMETERS");
  return parameters != nullptr ? parse_strict_json(parameters, "EXACTSPLIT_PARAMETERS") : nlohmann::json::object();
}

}  // namespace exactsplit
