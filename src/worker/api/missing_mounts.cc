#include "worker/api/missing_mounts.h"

#include <mutex>

#include "common/canonical_json.h"
#include "common/io_task_runner.h"
#include "input/inventory/absent_paths.h"
#include "worker/process/log.h"

namespace exactsplit {

MissingMountError::MissingMountError(const WorkerIdentity& worker, PathSet missing_paths)
    : Error(ErrorKind::kRefused, fmt::format("cannot list input path {}: it has files on another worker, but none on "
                                             "worker={}; mount all of the input on one worker",
                                             quote_text(*missing_paths.begin()), worker.api_address)),
      paths(std::move(missing_paths)) {}

void check_absent_paths(const PathSet& absent_paths, WorkerDirectory& worker_directory,
                        const std::function<PathSet(const WorkerIdentity&)>& find_present_paths) {
  if (absent_paths.empty()) return;
  std::vector<WorkerIdentity> peers = worker_directory.list_workers(std::chrono::milliseconds(0));
  std::erase(peers, worker_directory.get_identity());
  PathSet missing_paths;
  std::mutex mutex;
  IoTaskRunner().run_parallel(peers.size(), [&](size_t index) {
    try {
      PathSet paths = find_present_paths(peers[index]);
      const std::scoped_lock lock(mutex);
      missing_paths.merge(paths);
    } catch (const Error& error) {
      log_info({}, "cannot ask worker={} about the input's empty directories: {}", peers[index].api_address,
               error.what());
    }
  });
  // A writer may have filled a directory since the listing.
  std::erase_if(missing_paths, [](const std::string& path) { return is_path_present(path); });
  if (!missing_paths.empty()) throw MissingMountError(worker_directory.get_identity(), std::move(missing_paths));
}

}  // namespace exactsplit
