#include "worker/replication/holder_routes.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <mutex>
#include <set>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "input/inventory/content_digest.h"
#include "input/io/file_operation.h"
#include "input/io/sequential_read.h"
#include "input/paths/file_uri.h"
#include "model/json_field.h"
#include "worker/replication/pending_file.h"
#include "worker/replication/replication_requests.h"

namespace exactsplit {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDownloadRoute = "/internal/local-file";
constexpr size_t kThreadCount = 4;
// The buffers of one hash, download or upload.
constexpr uint64_t kStreamBytes = 4 * kSequentialPartBytes;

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
  std::error_code error;
  description.free_bytes = fs::space(storage.data_directory, error).available;
  return description;
}

// Returns an empty digest unless this worker can read the pinned file.
SurveyedPath survey_path(const PinnedVersion& file, const InputStorage& storage) {
  try {
    const FileStatus status = fetch_file_status(file.uri, storage);
    if (status.size_bytes != file.size_bytes || !has_pinned_content(file.version, file.uri, status, storage)) return {};
    if (!try_sync_file(resolve_file_path(file.uri, storage.data_directory))) return {};
    return {.digest = compute_content_digest(file.uri, status, storage), .status = status.version};
  } catch (const Error&) {
    return {};
  }
}

Survey survey_files(const SurveyRequest& request, const InputStorage& storage, FileListMemory& memory) {
  memory.reserve_bytes(kStreamBytes);
  Survey survey{.directory = describe_directory(storage)};
  if (survey.directory.inode == 0) return survey;
  std::mutex mutex;
  IoTaskRunner(kThreadCount, kStreamBytes).run_parallel(request.files.size(), [&](size_t index) {
    if (is_path_free(request.files[index].uri, storage.data_directory)) return;
    SurveyedPath path = survey_path(request.files[index], storage);
    path.file_index = index;
    const std::scoped_lock lock(mutex);
    survey.paths.push_back(std::move(path));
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
  memory.reserve_bytes(kStreamBytes);
  std::vector<TransferResult> results(request.transfers.size());
  std::mutex mutex;
  std::set<std::string> failed_addresses;  // Each further attempt could take a timeout.
  IoTaskRunner(kThreadCount, kStreamBytes).run_parallel(results.size(), [&](size_t index) {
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
  memory->run_attempts(kHttpMemoryTimeout, [&] { memory->reserve_bytes(kStreamBytes); });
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
