#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "common/task_runner.h"
#include "input/inventory/file_list_memory.h"
#include "input/inventory/inventory.h"
#include "input/io/input_storage.h"
#include "input/listing/path_viewer.h"
#include "worker/inventory/inspection_transport.h"

namespace exactsplit {

// Builds inventories with the help of the pool's other workers. Thread-safe. Methods throw kRefused for invalid input,
// and kUnavailable if a retry may succeed.
class FileInspector {
 public:
  // `worker_directory` must outlive the inspector.
  FileInspector(WorkerDirectory& worker_directory, PeerClient peer_client, InputStorage storage)
      : pool_(worker_directory, std::move(peer_client)), storage_(std::move(storage)) {}

  // Adds the routes of inspection_requests.h. The inspector must outlive the serving of requests.
  void add_routes(
      HttpServer& server, const FileListMemoryFactory& create_memory = [] { return FileListMemory(); }) const;

  [[nodiscard]] const InputStorage& get_storage() const { return storage_; }

  // Calls view_plain_paths with this worker as the viewer.
  [[nodiscard]] PathView view_paths(const JobInput& input, FileListMemory& memory) const;

  // Pins the files of `view`, once every worker has compared them with its own. Lists the S3 paths of `job_document`,
  // and asks every worker for its files under the local:// paths. Without a `view`, the viewer of the plain paths is
  // this worker, or else the first other one that can list them. Throws PeerMemoryRefusal if the only workers with the
  // files are too small. A table counts up to the commit that `view` has, or on S3 up to `s3_commit`.
  [[nodiscard]] Inventory build_inventory(const nlohmann::json& job_document, const PathView* view,
                                          TaskRunner& task_runner, FileListMemory& memory,
                                          const std::optional<TableCommit>& s3_commit = {}) const;

  // Returns an error if a system call of this worker on a path of the job, other than a local:// one, has been blocked
  // for the stall timeout. The two methods above throw that at their start, but not while their own call blocks.
  [[nodiscard]] std::optional<Error> find_blocked_job_error(const JobInput& input) const;

 private:
  // In these, `job_document` names its reader version.
  [[nodiscard]] Inventory build_viewed_inventory(const nlohmann::json& job_document, const PathView& view,
                                                 TaskRunner& task_runner, FileListMemory& memory) const;
  // `listing` is null if the job has no plain path. With `lacks_files`, other workers inspect what this one lacks.
  [[nodiscard]] Inventory build_own_inventory(const nlohmann::json& job_document, const PathListing* listing,
                                              TaskRunner& task_runner, FileListMemory& memory, bool lacks_files = false,
                                              const std::optional<TableCommit>& s3_commit = {}) const;
  // Returns an error if a system call on a path of the result of `get_input` has been blocked for `timeout`.
  [[nodiscard]] static std::optional<Error> find_blocked_error(std::chrono::milliseconds timeout,
                                                               const std::function<JobInput()>& get_input);
  // Returns the storage through which all of the job's files are listed and pinned.
  [[nodiscard]] InputStorage get_job_storage(const nlohmann::json& job_document) const;
  [[nodiscard]] std::chrono::milliseconds get_stall_timeout() const;

  const InspectionPool pool_;
  const InputStorage storage_;
};

}  // namespace exactsplit
