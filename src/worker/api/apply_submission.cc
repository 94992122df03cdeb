#include "worker/api/apply_submission.h"

#include <algorithm>
#include <atomic>
#include <random>

#include "common/io_task_runner.h"
#include "input/listing/output_overlap.h"
#include "input/paths/file_uri.h"
#include "input/paths/path_pattern.h"
#include "input/tables/table_root.h"
#include "jobs/apply/output_timeout.h"
#include "store/missing_bucket_error.h"
#include "store/s3_client.h"
#include "worker/api/handler.h"
#include "worker/membership/worker_directory.h"
#include "worker/relay/peer_client.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

const std::string kVolumeRoute = "/internal/volume";
constexpr std::chrono::seconds kLookupTimeout{5};
// For an output that shows no sign of a missing volume. A client tries another worker after 3 s.
constexpr std::chrono::seconds kShortLookupTimeout{2};
constexpr size_t kMaxAskedWorkerCount = 8;

// Returns an unknown volume if this worker lacks `required_volume`.
Volume find_output_volume(const std::string& output, const Volume& required_volume = {}) {
  const auto volume = std::make_shared<Volume>();
  try {
    run_output_operation("volume of " + output, kLookupTimeout, [volume, output, required_volume] {
      if (!is_volume_missing(required_volume, output)) *volume = find_volume(output);
    });
  } catch (const Error& error) {
    throw_unavailable("cannot find the volume of the output {:?}: {}", output, error.what());
  }
  return *volume;
}

// The check reads the status of each of `input_paths`, which blocks on a hung mount.
void check_output_overlap(const std::string& output, const std::vector<std::string>& input_paths) {
  try {
    run_output_operation("overlap of " + output, kLookupTimeout, [output, input_paths] {
      check_output_outside_inputs(output, input_paths, /*is_directory=*/true);
    });
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kUnavailable) throw;
    throw_unavailable("cannot compare the output {:?} with input.paths: {}", output, error.what());
  }
}

// An accepted job takes a missing bucket for an outage. If the server does not answer, the job waits for it.
void check_output_bucket(const InputStorage& storage, const std::string& output) {
  try {
    run_output_operation("bucket of " + output, kShortLookupTimeout, [storage, output] {
      storage.get_s3_client().check_bucket(parse_s3_uri(output.ends_with('/') ? output : output + '/'));
    });
  } catch (const MissingBucketError&) {
    throw;
  } catch (const Error& error) {
    log_debug({}, "cannot check the bucket of output={}: {}", output, error.what());
  }
}

// Probes the output and each of its ancestors. One that an input names must answer. The workers' credentials may not
// allow a listing of the others.
void check_output_outside_s3_tables(const InputStorage& storage, const std::string& output,
                                    const std::vector<std::string>& input_paths) {
  const std::string spelled_prefix = output.ends_with('/') ? output : output + '/';
  // `apply` keeps repeated slashes in its keys, and `prepare` merges them.
  const S3Location merged = merge_slashes(parse_s3_uri(spelled_prefix));
  std::vector<std::string> directories;
  for (const std::string& prefix : {spelled_prefix, fmt::format("{}{}/{}", kS3Scheme, merged.bucket, merged.key)}) {
    for (size_t end = prefix.find('/', kS3Scheme.size()); end != std::string::npos; end = prefix.find('/', end + 1)) {
      if (std::string directory = prefix.substr(0, end + 1); std::ranges::count(directories, directory) == 0)
        directories.push_back(std::move(directory));
    }
  }
  const auto is_input = [input_paths](const std::string& directory) {
    return std::ranges::any_of(input_paths, [&](const std::string& path) {
      return split_path(get_table_directory(path)) == split_path(directory);
    });
  };
  try {
    run_output_operation("tables of " + output, kShortLookupTimeout, [storage, output, directories, is_input] {
      IoTaskRunner().run_parallel(directories.size(), [&](size_t index) {
        std::optional<TableFormat> format;
        try {
          format = find_table_format(storage, directories[index]);
        } catch (const Error& error) {
          if (is_input(directories[index]) && error.get_kind() == ErrorKind::kUnavailable) throw;
        }
        if (format) throw_output_in_table(output);
      });
    });
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kUnavailable) throw;
    if (std::ranges::any_of(directories, is_input))
      throw_unavailable("cannot check whether the output {:?} is inside a table: {}", output, error.what());
    log_debug({}, "cannot look for tables above output={}: {}", output, error.what());
  }
}

// Returns whether the deepest existing directory of `output` is empty, as a mount point without its volume is.
bool may_lack_volume(const std::string& output, const Volume& volume) {
  std::error_code error;
  const fs::path path = find_existing_ancestor(output);
  return path != volume.mount_point && fs::is_empty(path, error);
}

std::vector<WorkerIdentity> list_shuffled_peers(ApiContext& context) {
  std::vector<WorkerIdentity> workers = context.services.worker_directory.list_workers(std::chrono::seconds(0));
  std::erase(workers, context.options.identity);
  std::ranges::shuffle(workers, std::minstd_rand(std::random_device()()));
  return workers;
}

// Returns nothing if `peer` is unavailable, and an unknown volume if it rejects the request, as earlier releases do.
std::optional<Volume> fetch_peer_volume(ApiContext& context, const WorkerIdentity& peer, const std::string& output,
                                        std::chrono::seconds timeout, const Volume& required_volume = {}) {
  try {
    const HttpRequest request{.path = kVolumeRoute,
                              .query = {{"path", output}, {"required_volume", nlohmann::json(required_volume).dump()}}};
    return nlohmann::json::parse(context.peer_client.send_request(peer, request, timeout)).get<Volume>();
  } catch (const std::exception& error) {
    log_debug({}, "cannot get the output's volume from worker={}: {}", peer.api_address, error.what());
    if (convert_to_error(error).get_kind() == ErrorKind::kUnavailable) return std::nullopt;
    return Volume();
  }
}

std::vector<Volume> fetch_peer_volumes(ApiContext& context, const std::string& output, std::chrono::seconds timeout) {
  const std::vector<WorkerIdentity> peers = list_shuffled_peers(context);
  std::vector<Volume> volumes(std::min(peers.size(), kMaxAskedWorkerCount));
  IoTaskRunner().run_parallel(volumes.size(), [&](size_t index) {
    volumes[index] = fetch_peer_volume(context, peers[index], output, timeout).value_or(Volume());
  });
  return volumes;
}

// Returns an unknown volume if the query parameter `name` is absent.
Volume parse_query_volume(const HttpRequest& request, const std::string& name) {
  const auto parameter = request.query.find(name);
  if (parameter == request.query.end()) return {};
  try {
    return nlohmann::json::parse(parameter->second).get<Volume>();
  } catch (const std::exception& error) {
    throw_refused("invalid query parameter {}: {}", name, error.what());
  }
}

HttpResponse get_volume(ApiContext& /*context*/, const HttpRequest& request) {
  const auto path = request.query.find("path");
  if (path == request.query.end()) throw_refused("cannot find a volume: the query parameter path is missing");
  return create_json_response(find_output_volume(path->second, parse_query_volume(request, "required_volume")));
}

// Returns whether the client has the output on `client_volume`, and this worker has it in that volume's mount point.
bool lacks_client_volume(const std::string& output, const Volume& client_volume) {
  return (output + '/').starts_with(client_volume.mount_point + '/') &&
         find_output_volume(output, client_volume).mount_point.empty();
}

// Returns whether a worker has `volume` writable under any mount point, as the machine that exports it may. Throws
// kUnavailable instead of returning false if a leased worker does not answer.
bool has_writable_worker(ApiContext& context, const std::string& output, const Volume& volume) {
  const auto is_writable = [](const Volume& other) { return !other.mount_point.empty() && !other.is_read_only; };
  if (is_writable(find_output_volume(output, volume))) return true;
  const std::vector<WorkerIdentity> peers = list_shuffled_peers(context);
  const auto deadline = std::chrono::steady_clock::now() + kLookupTimeout;
  std::atomic<bool> is_found = false;
  std::atomic<const WorkerIdentity*> unavailable_peer = nullptr;
  IoTaskRunner().run_parallel(peers.size(), [&](size_t index) {
    if (is_found || (unavailable_peer != nullptr && std::chrono::steady_clock::now() > deadline)) return;
    const auto peer_volume = fetch_peer_volume(context, peers[index], output, kShortLookupTimeout, volume);
    if (!peer_volume) unavailable_peer = &peers[index];
    if (peer_volume && is_writable(*peer_volume)) is_found = true;
  });
  if (is_found || unavailable_peer == nullptr) return is_found;
  throw_unavailable(
      "cannot submit the job: the output {:?} is read-only, and worker={}, which may have write access, does not "
      "answer; retry later",
      output, unavailable_peer.load()->api_address);
}

}  // namespace

Volume validate_apply_output(ApiContext& context, const HttpRequest& request, const Job& job,
                             const std::string& output) {
  Volume volume = is_uri(output) ? Volume() : find_output_volume(output);
  check_output_overlap(output, resolve_local_paths(job.input.paths, context.options.storage.data_directory));
  if (output.starts_with(kS3Scheme)) {
    auto bucket_check = std::async(std::launch::async | std::launch::deferred,
                                   [&] { check_output_bucket(context.options.storage, output); });
    check_output_outside_s3_tables(context.options.storage, output, job.input.paths);
    bucket_check.get();
  }
  if (is_uri(output)) return volume;
  // A mount point may also be absent or hold files, so only other workers can tell that this one lacks the volume.
  const auto timeout = may_lack_volume(output, volume) ? kLookupTimeout : kShortLookupTimeout;
  for (Volume& peer_volume : fetch_peer_volumes(context, output, timeout)) {
    if (peer_volume.mount_point == volume.mount_point && !peer_volume.is_read_only) volume.is_read_only = false;
    if (is_mounted_below(peer_volume, volume)) volume = std::move(peer_volume);
  }
  // Whether the client may write says nothing about the workers that will mount the volume.
  if (const Volume client_volume = parse_query_volume(request, "output_volume");
      is_mounted_below(client_volume, volume) && lacks_client_volume(output, client_volume)) {
    return {client_volume.mount_point, client_volume.inode};
  }
  if (volume.is_read_only && has_writable_worker(context, output, volume)) volume.is_read_only = false;
  return volume;
}

void add_volume_route(HttpServer& server, ApiContext& context) {
  server.add_route({"GET", kVolumeRoute, bind_handler(context, get_volume)});
}

}  // namespace exactsplit
