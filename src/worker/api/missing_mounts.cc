#include "worker/api/missing_mounts.h"

#include <mutex>
#include <thread>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "input/inventory/absent_paths.h"
#include "model/job.h"
#include "worker/process/log.h"

namespace exactsplit {
namespace {

[[noreturn]] void throw_missing_mount(PathSet paths, std::span<const InputFile> files, const WorkerIdentity& worker) {
  const std::string message = fmt::format(
      "cannot list input path {}: it has files on another worker, but none on worker={}; mount all of the input on one "
      "worker",
      quote_text(*paths.begin()), worker.api_address);
  constexpr size_t kMaxSampleSize = 1024;
  for (size_t index = 0; index < files.size(); index += files.size() / kMaxSampleSize + 1) {
    if (!is_uri(files[index].uri)) paths.insert(files[index].uri);
  }
  throw MissingMountError(message, std::move(paths));
}

}  // namespace

VolumesByPath find_present_paths(const PathSet& paths) {
  VolumesByPath volumes;
  for (const std::string& path : paths) {
    if (is_path_present(path)) volumes[path] = find_volume(path);
  }
  return volumes;
}

void check_absent_paths(const PathSet& absent_paths, std::span<const InputFile> files,
                        WorkerDirectory& worker_directory, std::chrono::milliseconds timeout,
                        const std::function<VolumesByPath(const WorkerIdentity&)>& ask_peer) {
  if (absent_paths.empty()) return;
  constexpr int kMaxAttemptCount = 20;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (;; std::this_thread::sleep_for(timeout / kMaxAttemptCount)) {
    std::vector<WorkerIdentity> peers = worker_directory.list_workers(std::chrono::milliseconds(0));
    std::erase(peers, worker_directory.get_identity());
    PathSet missing_paths;
    size_t answer_count = 1;
    std::mutex mutex;
    IoTaskRunner().run_parallel(peers.size(), [&](size_t index) {
      try {
        PathSet paths;
        for (const auto& [path, volume] : ask_peer(peers[index])) {
          // A writer may have filled the directory since the listing, or the peer sees files below a mount point.
          if (!is_path_present(path) && !is_mounted_below(find_volume(path), volume)) paths.insert(path);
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
    if (2 * answer_count > peers.size() + 1 || std::chrono::steady_clock::now() > deadline) return;
  }
}

}  // namespace exactsplit
