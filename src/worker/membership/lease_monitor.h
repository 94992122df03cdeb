#pragma once

#include <chrono>
#include <functional>
#include <map>

#include "worker/membership/worker_directory.h"

namespace exactsplit {

enum class ProbeResult {
  kHealthy,
  kUnreachable,
  kStaleLease,  // See WorkerDirectory::has_stale_lease.
};

// An idle worker's lease takes long to expire. So each worker probes its successor in a ring, which costs no store
// request, and removes that lease when a busy worker's would have expired.
class LeaseMonitor {
 public:
  // `probe_worker` blocks, and is called on the monitor's thread. `directory` must outlive the monitor.
  LeaseMonitor(WorkerDirectory& directory, std::function<ProbeResult(const WorkerIdentity&)> probe_worker,
               std::chrono::milliseconds probe_interval = std::chrono::seconds(2));

 private:
  using Clock = std::chrono::steady_clock;

  void probe_successors();

  WorkerDirectory& directory_;
  const std::function<ProbeResult(const WorkerIdentity&)> probe_worker_;
  const std::chrono::milliseconds probe_interval_;
  Clock::time_point probe_time_ = Clock::now();
  std::map<Incarnation, Clock::time_point> failure_times_;  // Of the first of consecutive failed probes.
  PeriodicTask task_;
};

}  // namespace exactsplit
