#include "worker/api/missing_mounts.h"

#include <atomic>
#include <mutex>
#include <thread>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "common/mount.h"
#include "input/io/file_reader.h"
#include "model/job.h"
#include "worker/process/log.h"

namespace exactsplit {
namespace {

using VolumesByPath = std::map<SelectedPath, Volume>;
using VersionFetcher = std::function<std::string(const std::string& path)>;

[[noreturn]] void throw_missing_mount(PathSet paths, std::span<const InputFile> files, const WorkerIdentity& worker) {
  const std::string message = fmt::format(
      "cannot list input path {}: it has files on another worker, but none on worker={}; mount all of the input on one "
      "worker",
      quote_text(paths.begin()->first), worker.api_address);
  constexpr size_t kMaxSampleSize = 1024;
  for (size_t index = 0; index < files.size(); index += files.size() / kMaxSampleSize + 1) {
    // An empty file may be a marker in a mount point.
    if (!is_uri(files[index].uri) && files[index].size_bytes != 0) paths.emplace(files[index].uri, PathSelection());
  }
  throw MissingMountError(message, std::move(paths));
}

// Returns those of `paths` that are present on this worker, and with an unknown volume those that give an I/O error.
VolumesByPath find_present_paths(const PathSet& paths) {
  VolumesByPath volumes;
  for (const SelectedPath& path : paths) {
    try {
      if (is_path_present(path)) volumes[path] = find_volume(path.first);
    } catch (const Error&) {
      volumes[path] = {};
    }
  }
  return volumes;
}

// Returns the first non-empty one of the sorted `files` below the deepest ancestor of `path` that has any, or null.
const InputFile* find_nearest_file(std::span<const InputFile> files, std::string path) {
  while (path.size() > 1) {
    path.resize(path.rfind('/', path.size() - 2) + 1);
    for (auto file = std::ranges::lower_bound(files, path, {}, &InputFile::uri);
         file != files.end() && file->uri.starts_with(path); ++file) {
      if (file->size_bytes != 0) return &*file;
    }
  }
  return nullptr;
}

// Returns false if the peer has another version of `directory` while this worker's version does not change.
bool may_share_directory(const std::string& directory, const VersionFetcher& fetch_peer_version) {
  const std::string version = find_path_version(directory);
  const std::string peer_version = fetch_peer_version(directory);
  return peer_version == version || find_path_version(directory) != version;
}

struct PeerComparison {
  PathSet missing_paths;
  bool has_io_error = false;
  std::optional<Error> error;  // Takes precedence over `missing_paths`.
};

PeerComparison compare_with_peer(const AbsentPaths& absent_paths, const PathSet& empty_paths,
                                 std::span<const InputFile> files, const WorkerIdentity& peer,
                                 const nlohmann::json& response, const VersionFetcher& fetch_peer_version) {
  PeerComparison comparison;
  std::map<const InputFile*, std::string> peer_versions;
  std::map<std::string, bool> is_shared_by_directory;
  const PathSet equal_inode_paths = response.value("equal_inode_paths", PathSet());
  const PathSet marker_paths = response.value("marker_paths", PathSet());
  for (const auto& [path, volume] : response.value("present_paths", VolumesByPath())) {
    const bool is_unlisted = absent_paths.is_unlisted_entry(path);
    if (!is_unlisted && !empty_paths.contains(path)) continue;
    if (is_unlisted && equal_inode_paths.contains(path)) {
      const auto [entry, is_new] = is_shared_by_directory.try_emplace(path.first.substr(0, path.first.rfind('/') + 1));
      if (is_new) entry->second = may_share_directory(entry->first, fetch_peer_version);
      if (entry->second) continue;
    }
    // A writer may have filled an empty directory since the listing. An automounter adds an entry at its first lookup.
    if (is_path_present(path)) {
      if (is_unlisted) {
        comparison.error =
            Error(ErrorKind::kUnavailable,
                  fmt::format("cannot pin the input: path {} appeared after the listing", quote_text(path.first)));
      }
      continue;
    }
    if (volume.mount_point.empty()) {
      comparison.has_io_error = true;
      continue;
    }
    if (const InputFile* file = find_nearest_file(files, path.first)) {
      if (!peer_versions.contains(file)) peer_versions[file] = fetch_peer_version(file->uri);
      if (!is_same_version(peer_versions[file], file->version)) {
        // The peer lacks this worker's volume, and has files below the mount point.
        if (is_mounted_below(find_volume(path.first), volume)) continue;
        // A text with the input's extension may be a table with another delimiter.
        if (is_unlisted && peer_versions[file].empty() && marker_paths.contains(path) &&
            std::filesystem::path(path.first).extension() != std::filesystem::path(file->uri).extension()) {
          continue;
        }
        if (is_unlisted && !peer_versions[file].empty()) {
          comparison.error =
              Error(ErrorKind::kRefused,
                    fmt::format("cannot list input path {}: only some workers have it, and worker={} has another "
                                "version of file {}; mount the same files on every worker, or use local:// for copies",
                                quote_text(path.first), peer.api_address, quote_text(file->uri)));
        }
      }
    }
    comparison.missing_paths.insert(path);
  }
  return comparison;
}

}  // namespace

nlohmann::json answer_mount_request(const nlohmann::json& request) {
  if (request.contains("pinned_uri")) return {{"version", find_path_version(request.at("pinned_uri"))}};
  UnlistedEntries entries;
  for (const auto& [directory, summary] : request.at("directories").get<DirectorySummaries>())
    collect_unlisted_entries(directory, summary, entries);
  entries.paths.insert(entries.equal_inode_paths.begin(), entries.equal_inode_paths.end());
  PathSet marker_paths = entries.paths;
  std::erase_if(marker_paths, [](const SelectedPath& path) { return !is_text_marker(path.first); });
  entries.paths.merge(request.at("absent_paths").get<PathSet>());
  return {{"present_paths", find_present_paths(entries.paths)},
          {"equal_inode_paths", entries.equal_inode_paths},
          {"marker_paths", marker_paths}};
}

std::vector<std::string> list_requested_paths(const nlohmann::json& request) {
  if (request.contains("pinned_uri")) return {request.at("pinned_uri").get<std::string>()};
  std::vector<std::string> paths;
  for (const SelectedPath& path : request.at("absent_paths").get<PathSet>()) paths.push_back(path.first);
  for (const auto& [directory, summary] : request.at("directories").get<DirectorySummaries>())
    paths.push_back(directory.first);
  return paths;
}

void check_absent_paths(const AbsentPaths& absent_paths, std::span<const InputFile> files,
                        WorkerDirectory& worker_directory, std::chrono::milliseconds timeout,
                        const std::function<nlohmann::json(const WorkerIdentity&, nlohmann::json request)>& ask_peer) {
  const PathSet empty_paths = absent_paths.list_paths();
  const nlohmann::json request{{"absent_paths", empty_paths}, {"directories", absent_paths.summarize_directories()}};
  if (empty_paths.empty() && request.at("directories").empty()) return;
  constexpr int kMaxAttemptCount = 20;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (;; std::this_thread::sleep_for(timeout / kMaxAttemptCount)) {
    std::vector<WorkerIdentity> peers = worker_directory.list_workers(std::chrono::milliseconds(0));
    std::erase(peers, worker_directory.get_identity());
    PeerComparison total;
    std::atomic<size_t> answer_count = 1;
    std::mutex mutex;
    IoTaskRunner().run_parallel(peers.size(), [&](size_t index) {
      const WorkerIdentity& peer = peers[index];
      try {
        PeerComparison comparison = compare_with_peer(
            absent_paths, empty_paths, files, peer, ask_peer(peer, request),
            [&](const std::string& uri) { return ask_peer(peer, {{"pinned_uri", uri}}).value("version", ""); });
        const std::scoped_lock lock(mutex);
        total.missing_paths.merge(comparison.missing_paths);
        total.has_io_error |= comparison.has_io_error;
        if (comparison.error) total.error = comparison.error;
        ++answer_count;
      } catch (const Error& error) {
        log_info({}, "cannot ask worker={} about the input's empty directories and mount points: {}", peer.api_address,
                 error.what());
        // An earlier release refuses the request, and would do so again.
        if (error.get_kind() == ErrorKind::kRefused) ++answer_count;
      }
    });
    if (total.error) throw Error(*total.error);
    if (!total.missing_paths.empty())
      throw_missing_mount(std::move(total.missing_paths), files, worker_directory.get_identity());
    if ((2 * answer_count > peers.size() + 1 && !total.has_io_error) || std::chrono::steady_clock::now() > deadline)
      return;
  }
}

}  // namespace exactsplit
