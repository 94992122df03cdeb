#include "worker/membership/lease_monitor.h"

namespace exactsplit {
namespace {

// Bounds the leases that a worker removes when it is on the small side of a partition.
constexpr size_t kMaxProbeCount = 6;

}  // namespace

LeaseMonitor::LeaseMonitor(WorkerDirectory& directory, std::function<ProbeResult(const WorkerIdentity&)> probe_worker,
                           std::chrono::milliseconds probe_interval)
    : directory_(directory),
      probe_worker_(std::move(probe_worker)),
      probe_interval_(probe_interval),
      task_("monitor idle workers", [this] {
        probe_successors();
        return probe_interval_;
      }) {
  task_.start(probe_interval_);
}

void LeaseMonitor::probe_successors() {
  // After a pause or a partition, another worker may have removed this one's lease.
  if (Clock::now() - std::exchange(probe_time_, Clock::now()) > 2 * probe_interval_) directory_.mark_busy();
  std::vector<WorkerIdentity> successors = directory_.list_successors();
  successors.resize(std::min(successors.size(), kMaxProbeCount));
  // Only a busy worker reports a stale lease.
  if (!successors.empty() && !directory_.has_fresh_lease()) directory_.mark_busy();
  std::map<Incarnation, Clock::time_point> failure_times;
  bool has_reply = false;
  auto first_healthy = successors.begin();
  for (; first_healthy != successors.end(); ++first_healthy) {
    const Clock::time_point start_time = Clock::now();
    const ProbeResult result = probe_worker_(*first_healthy);
    has_reply |= result != ProbeResult::kUnreachable;
    if (result == ProbeResult::kHealthy) break;
    if (result == ProbeResult::kStaleLease) {
      directory_.mark_busy();  // Its renewals show whether this worker has lost the store too.
      if (directory_.has_recent_outage()) break;
    } else {
      directory_.record_failed_probe();
    }
    failure_times.insert(*failure_times_.try_emplace(first_healthy->incarnation, start_time).first);
  }
  failure_times_ = std::move(failure_times);
  if (!has_reply) return;  // This worker may be the one that is cut off.
  for (auto worker = successors.begin(); worker != first_healthy; ++worker) {
    if (Clock::now() - failure_times_.at(worker->incarnation) < 2 * probe_interval_) continue;
    failure_times_.erase(worker->incarnation);
    directory_.remove_idle_lease(*worker);
  }
}

}  // namespace exactsplit
