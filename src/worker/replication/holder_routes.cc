#include "worker/replication/holder_routes.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <mutex>
#include <set>
#include <span>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "input/inventory/content_digest.h"
#include "input/io/file_operation.h"
#include "input/io/read_statistics.h"
#include "input/io/sequential_read.h"
#include "input/paths/file_uri.h"
#include "model/json_field.h"
#include "worker/replication/pending_file.h"
#include "worker/replication/replication_requests.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDownloadRoute = "/internal/local-file";
constexpr size_t kThreadCount = 4;

DirectoryDescription describe_directory(const InputStorage& storage) {
  if (storage.data_directory.empty()) return {.error = "it has no --data-directory"};
  const std::string uri(kLocalScheme);
  const FileOperationScope scope(uri);
  DirectoryDescription description;
  // Containers on one machine share it, and cloned machines do not.
  std::ifstream("/proc/sys/kernel/random/boot_id") >> description.machine_id;
  struct stat status{};
  if (::stat(storage.data_directory.c_str(), &status) != 0 || ::access(storage.data_directory.c_str(), X_OK) != 0) {
    const std::string reason = std::generic_category().message(errno);
    description.error = fmt::format("cannot open its --data-directory: {}", reason);
    return description;
  }
  description.device = status.st_dev;
  description.inode = status.st_ino;
  return description;
}

// Returns an empty digest unless this worker can read the pinned file. A disk may corrupt a file without changing its
// status, so a digest that was computed before the replication proves nothing.
SurveyedPath survey_path(const PinnedVersion& file, std::span<const std::string> verified_statuses,
                         const InputStorage& storage) {
  try {
    const FileStatus status = fetch_file_status(file.uri, storage);
    if (std::ranges::count(verified_statuses, status.version) > 0 && is_content_digest(file.version))
      return {.digest = file.version, .status = status.version};
    const auto counters = std::make_shared<ReadCounters>();
    // The comparison with a copy version reads only a sample.
    const auto digest_counters = is_content_digest(file.version) ? counters : nullptr;
    if (status.size_bytes != file.size_bytes ||
        !has_pinned_content(file.version, file.uri, status, storage, digest_counters))
      return {.mismatch = fmt::format("its copy is not the pinned version {}", file.version)};
    const std::string pinned_digest = find_pinned_digest(file.version, file.uri, status, storage, counters);
    if (const bool is_just_hashed = counters->byte_count != 0; !is_just_hashed) {
      const std::unique_ptr<FileReader> reader = open_file(file.uri, status, storage);
      std::string digest;
      reader->run_with_version_check([&] { digest = hash_content(*reader); });
      if (digest != pinned_digest) {
        log_warning({}, "the copy of {} is corrupt, and should be deleted", quote_text(file.uri));
        return {.mismatch = fmt::format("its copy has {}, expected {}", digest, pinned_digest)};
      }
    }
    const FileOperationScope scope(file.uri);
    if (!try_sync_file(resolve_file_path(file.uri, storage.data_directory))) return {};
    return {.digest = pinned_digest, .status = status.version};
  } catch (const Error&) {
    return {};
  }
}

// A volume that cannot be measured has no free bytes.
SurveyedVolume survey_volume(size_t file_index, const std::string& uri, const fs::path& directory) {
  const FileOperationScope scope(uri);
  std::error_code error;
  const fs::space_info space = fs::space(directory, error);
  struct stat status{};
  if (error || ::stat(directory.c_str(), &status) != 0) return {file_index};
  return {file_index, status.st_dev, space.available};
}

Survey survey_files(const SurveyRequest& request, const InputStorage& storage, FileListMemory& memory) {
  memory.reserve_bytes(kReplicationStreamBytes);
  Survey survey{.directory = describe_directory(storage)};
  if (survey.directory.inode == 0) return survey;
  std::vector<size_t> occupied_indices;
  fs::path previous_directory;
  for (size_t index = 0; index < request.files.size(); ++index) {
    const std::string& uri = request.files[index].uri;
    const std::optional<fs::path> directory = find_receiving_directory(uri, storage.data_directory);
    if (!directory) {
      occupied_indices.push_back(index);
    } else if (std::exchange(previous_directory, *directory) != *directory) {
      const SurveyedVolume volume = survey_volume(index, uri, *directory);
      if (survey.volumes.empty() || survey.volumes.back().device != volume.device) survey.volumes.push_back(volume);
    }
  }
  survey.paths.resize(occupied_indices.size());
  IoTaskRunner(kThreadCount, kReplicationStreamBytes).run_parallel(occupied_indices.size(), [&](size_t position) {
    const size_t index = occupied_indices[position];
    survey.paths[position] = survey_path(request.files[index], request.verified_statuses.at(index), storage);
    survey.paths[position].file_index = index;
  });
  return survey;
}

TransferResult copy_file(const Transfer& transfer, const PeerClient& peer_client, const InputStorage& storage) {
  TransferState state = TransferState::kWriteFailed;  // What an error would mean.
  try {
    PendingFile file(transfer.uri, storage.data_directory);
    ContentHasher hasher;
    const auto append_chunk = [&](ByteView chunk) {
      state = TransferState::kWriteFailed;
      file.append_bytes(chunk);
      state = TransferState::kInterrupted;
      hasher.append_bytes(chunk);
    };
    const nlohmann::json body = {
        {"uri", transfer.uri}, {"status", transfer.source_status}, {"size_bytes", transfer.size_bytes}};
    state = TransferState::kInterrupted;
    peer_client.download_response({.api_address = transfer.source_address},
                                  {.method = "POST", .path = kDownloadRoute, .body = body.dump()}, append_chunk,
                                  kHttpMemoryTimeout);
    if (const std::string digest = hasher.finish_digest(); digest != transfer.digest) {
      return {TransferState::kWrongDigest,
              fmt::format("its copy of {} has {}, expected {}", quote_text(transfer.uri), digest, transfer.digest)};
    }
    state = TransferState::kWriteFailed;
    file.publish_file();
    return {TransferState::kCopied};
  } catch (const Error& error) {
    return {state, error.what()};
  }
}

std::vector<TransferResult> copy_files(const CopyRequest& request, const PeerClient& peer_client,
                                       const InputStorage& storage, FileListMemory& memory) {
  memory.reserve_bytes(kReplicationStreamBytes);
  std::vector<TransferResult> results(request.transfers.size());
  std::mutex mutex;
  std::set<std::string> failed_addresses;  // Each further attempt could take a timeout.
  IoTaskRunner(kThreadCount, kReplicationStreamBytes).run_parallel(results.size(), [&](size_t index) {
    const Transfer& transfer = request.transfers[index];
    if (const std::scoped_lock lock(mutex); failed_addresses.contains(transfer.source_address)) return;
    results[index] = copy_file(transfer, peer_client, storage);
    const std::scoped_lock lock(mutex);
    if (results[index].state == TransferState::kInterrupted) failed_addresses.insert(transfer.source_address);
  });
  return results;
}

HttpResponse upload_file(const HttpRequest& request, const InputStorage& storage,
                         const FileListMemoryFactory& create_memory) {
  const nlohmann::json body = parse_strict_json(request.body, "request");
  const std::string uri = body.at("uri");
  if (!is_local_uri(uri)) throw_refused("cannot send {}: expected a local:// URI", quote_text(uri));
  const std::shared_ptr<FileListMemory> memory(new FileListMemory(create_memory()));
  memory->run_attempts(kHttpMemoryTimeout, [&] { memory->reserve_bytes(kReplicationStreamBytes); });
  const std::shared_ptr<const FileReader> reader = open_file(uri, {body.at("status"), body.at("size_bytes")}, storage);
  reader->run_with_version_check([] {});
  const auto read_chunk = [reader, memory, offset = uint64_t{0}]() mutable -> std::optional<Bytes> {
    const size_t size = std::min<uint64_t>(kSequentialPartBytes, reader->get_size() - offset);
    if (size == 0) return std::nullopt;
    Bytes chunk;
    reader->run_with_version_check([&] { chunk = reader->read_bytes(offset, size); });
    offset += size;
    return chunk;
  };
  return {.content_type = "application/octet-stream", .read_chunk = read_chunk};
}

}  // namespace

void add_holder_routes(HttpServer& server, const PeerClient& peer_client, const InputStorage& storage,
                       const FileListMemoryFactory& create_memory) {
  const auto find_blocked_error = [timeout = compute_stall_timeout(peer_client.get_timeout())](
                                      const auto& /*request*/) { return find_blocked_local_error(timeout); };
  add_request_route<SurveyRequest>(
      server, create_memory,
      [=](const SurveyRequest& request, FileListMemory& memory) { return survey_files(request, storage, memory); },
      find_blocked_error);
  add_request_route<CopyRequest>(
      server, create_memory,
      [=](const CopyRequest& request, FileListMemory& memory) {
        return copy_files(request, peer_client, storage, memory);
      },
      find_blocked_error);
  server.add_route({"POST", kDownloadRoute,
                    [=](const HttpRequest& request) { return upload_file(request, storage, create_memory); }});
}

}  // namespace exactsplit
