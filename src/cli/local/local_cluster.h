#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "cli/local/worker_process.h"

namespace exactsplit {

// The long-running workers that `cluster up` starts on this machine. Their directory holds cluster.json, a log for each
// worker and, by default, the store. An object holds a lock on the directory, so concurrent commands run in turn.
// A directory that was moved or copied uses its own store, and a copy does not own the original's workers.
class LocalCluster {
 public:
  // Throws kRefused if `directory` holds no cluster, unless `may_create` is set. Only then must it be writable.
  LocalCluster(const std::filesystem::path& directory, bool may_create);

  // Throws kRefused if `directory` holds no cluster and the volume of its store appears to be unmounted. Call it before
  // the constructor, whose files would make an empty mount point look used.
  static void check_new_directory(const std::filesystem::path& directory, WorkerArguments arguments);

  // Starts or stops workers until `worker_count` run; 0 keeps the previous number. A restarted worker keeps its address
  // if that is free. `arguments` override those of earlier calls, for workers that start from now on.
  void start_workers(uint32_t worker_count, const WorkerArguments& arguments);

  // Stops the workers from `first_index` on, and those that a restored cluster.json does not list.
  void stop_workers(size_t first_index = 0) const;

  // Returns the value of --cluster.
  [[nodiscard]] std::string format_addresses() const;

  // Returns {cluster, store, credentials, workers: [{address, pid, running, log}]}.
  [[nodiscard]] nlohmann::json describe_state() const;

 private:
  struct Worker {
    std::string address;  // Empty until the worker has been ready.
    ProcessIdentity process;
  };

  void load_state();
  // Moves the arguments that are paths in `previous_directory` to this directory.
  void relocate_state(const std::filesystem::path& previous_directory);
  void infer_relocation();
  void save_state() const;
  void merge_arguments(const WorkerArguments& arguments);
  void start_stopped_workers(WorkerArguments arguments);
  [[nodiscard]] bool has_external_store() const;
  [[nodiscard]] std::vector<ProcessIdentity> find_unlisted_workers() const;
  [[nodiscard]] std::filesystem::path get_log_path(size_t index) const;

  std::filesystem::path directory_;
  std::unique_ptr<FILE, int (*)(FILE*)> lock_file_{nullptr, std::fclose};
  WorkerArguments arguments_;
  std::vector<Worker> workers_;
  // Those that an earlier cluster at this path had started on the same external store when this one was created.
  std::vector<ProcessIdentity> foreign_workers_;
  std::string cluster_id_;            // Of the workers' credentials. Empty if it is unknown.
  bool has_started_ = false;          // Whether a worker has been ready, so that the store must exist.
  bool has_relocated_paths_ = false;  // Whether running workers have the paths of another directory.
  bool has_relocated_store_ = false;
  // Set if the state of release 0.4.1 or earlier does not show whether this directory was moved from there.
  std::filesystem::path possible_previous_directory_;
};

}  // namespace exactsplit
