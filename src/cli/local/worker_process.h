#pragma once

#include <sys/types.h>

#include <chrono>
#include <csignal>
#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/error.h"

namespace exactsplit {

// Options of `exactsplit worker`, by name: {"--threads", "4"}.
using WorkerArguments = std::map<std::string, std::string>;

// Returns the executable that has the `worker` command. Each executable's main file defines this function.
std::filesystem::path get_complete_program_path();

// Identifies a process even after its pid is reused or the machine restarts.
struct ProcessIdentity {
  pid_t pid = 0;
  std::string start_time;  // The boot id and the start time since boot.

  // Returns false for a zombie.
  [[nodiscard]] bool is_running() const;
  // Returns the current path of the process's standard error, which follows a rename. Empty if it is unknown.
  [[nodiscard]] std::filesystem::path find_log_path() const;

  bool operator==(const ProcessIdentity&) const = default;
};

// Returns the running workers of `store` that a WorkerProcess started with a log in `directory`, even if that directory
// has since been replaced. Workers that release 0.4.1 or earlier started are not found.
std::vector<ProcessIdentity> find_worker_processes(const std::filesystem::path& directory, const std::string& store);

// Sends `signal_number` to the running `processes`, and SIGKILL to those that still run after `grace_period`. Returns
// when all have exited. Reaps those that are children of this process. Throws kRefused if a signal is not permitted,
// and kUnavailable if a process survives SIGKILL.
void stop_processes(std::span<const ProcessIdentity> processes, std::chrono::milliseconds grace_period,
                    int signal_number = SIGTERM);

// A child process that runs `exactsplit worker` in its own session. It outlives this object. Not thread-safe.
class WorkerProcess {
 public:
  // The worker appends its log to `log_path`, or inherits standard error if that is empty. Throws kUnavailable.
  WorkerProcess(const WorkerArguments& arguments, const std::filesystem::path& log_path);
  WorkerProcess(const WorkerProcess&) = delete;
  WorkerProcess& operator=(const WorkerProcess&) = delete;
  ~WorkerProcess();

  [[nodiscard]] const ProcessIdentity& get_identity() const { return identity_; }

  // Returns the address that the worker prints when it is ready, or empty text if it exits or `deadline` passes.
  [[nodiscard]] std::string wait_for_address(std::chrono::steady_clock::time_point deadline) const;

  // Kills and reaps a worker that did not become ready. Returns kRefused or kUnavailable if it had exited with
  // the code of that error, and else kInternal.
  [[nodiscard]] ErrorKind reap_failed_worker() const;

 private:
  ProcessIdentity identity_;
  int output_descriptor_ = -1;
};

// The time in which all workers must become ready after the last one is started.
inline constexpr std::chrono::seconds kWorkerStartTimeout{120};

}  // namespace exactsplit
