#include "worker/api/missing_mounts.h"

#include <atomic>
#include <mutex>
#include <thread>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "model/job.h"
#include "worker/process/log.h"

namespace exactsplit {
namespace {

[[noreturn]] void throw_missing_mount(PathSet paths, std::span<const InputFile> files, const WorkerIdentity& worker) {
  const std::string message = fmt::format(
      "cannot list input path {}: it has files on another worker, but none on worker={}; mount all of the input on one "
      "worker",
      quote_text(paths.begin()->first), worker.api_address);
  constexpr size_t kMaxSampleSize = 1024;
  for (size_t index = 0; index < files.size(); index += files.size() / kMaxSampleSize + 1) {
    if (!is_uri(files[index].uri)) paths.emplace(files[index].uri, "");
  }
  throw MissingMountError(message, std::move(paths));
}

}  // namespace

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

void check_absent_paths(const PathSet& absent_paths, std::span<const InputFile> files,
                        WorkerDirectory& worker_directory, std::chrono::milliseconds timeout,
                        const std::function<VolumesByPath(const WorkerIdentity&, const PathSet&)>& ask_peer) {
  if (absent_paths.empty()) return;
  const auto own_file = std::ranges::find_if(files, [](const InputFile& file) { return !is_uri(file.uri); });
  PathSet requested_paths = absent_paths;
  if (own_file != files.end()) requested_paths.emplace(own_file->uri, "");
  constexpr int kMaxAttemptCount = 20;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (;; std::this_thread::sleep_for(timeout / kMaxAttemptCount)) {
    std::vector<WorkerIdentity> peers = worker_directory.list_workers(std::chrono::milliseconds(0));
    std::erase(peers, worker_directory.get_identity());
    PathSet missing_paths;
    size_t answer_count = 1;
    std::atomic<bool> has_io_error = false;
    std::mutex mutex;
    IoTaskRunner().run_parallel(peers.size(), [&](size_t index) {
      try {
        PathSet paths;
        const VolumesByPath volumes = ask_peer(peers[index], requested_paths);
        const bool lacks_own_file = own_file != files.end() && !volumes.contains({own_file->uri, ""});
        for (const auto& [path, volume] : volumes) {
          // A writer may have filled the directory since the listing.
          if (!absent_paths.contains(path) || is_path_present(path)) continue;
          const bool is_below_mount_point = lacks_own_file && is_mounted_below(find_volume(path.first), volume);
          if (volume.mount_point.empty()) {
            has_io_error = true;
          } else if (!is_below_mount_point) {
            paths.insert(path);
          }
        }
        const std::scoped_lock lock(mutex);
        missing_paths.merge(paths);
        ++answer_count;
      } catch (const Error& error) {
        log_info({}, "cannot ask worker={} about the input's empty directories: {}", peers[index].api_address,
                 error.what());
      }
    });
    if (!missing_paths.empty()) throw_missing_mount(std::move(missing_paths), files, worker_directory.get_identity());
    if ((2 * answer_count > peers.size() + 1 && !has_io_error) || std::chrono::steady_clock::now() > deadline) return;
  }
}

}  // namespace exactsplit
