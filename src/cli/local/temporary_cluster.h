#pragma once

#include <string>
#include <vector>

#include "cli/local/worker_process.h"

namespace exactsplit {

// Worker processes in a pool of their own, which exit with this object or with this process. Not thread-safe.
class TemporaryCluster {
 public:
  // `arguments` name the store and the credentials. Starts nothing.
  TemporaryCluster(const WorkerArguments& arguments, uint32_t worker_count);
  TemporaryCluster(const TemporaryCluster&) = delete;
  TemporaryCluster& operator=(const TemporaryCluster&) = delete;
  ~TemporaryCluster();

  // Starts all workers if none is running, and returns the addresses of those that became ready. New workers resume the
  // pool's jobs. Throws kRefused if a worker refuses its options, and kUnavailable after repeated restarts.
  const std::vector<std::string>& ensure_running();

 private:
  void start_workers();

  WorkerArguments arguments_;
  uint32_t worker_count_;
  uint32_t start_count_ = 0;
  std::vector<ProcessIdentity> processes_;
  std::vector<std::string> addresses_;
};

}  // namespace exactsplit
