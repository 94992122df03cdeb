#include "worker/membership/lease_monitor.h"

namespace exactsplit {
namespace {

// Bounds the leases that a worker removes when it is on the small side of a partition.
constexpr size_t kMaxProbeCount = 6;

}  // namespace

LeaseMonitor::LeaseMonitor(WorkerDirectory& directory, std::function<bool(const WorkerIdentity&)> is_reachable,
                           std::chrono::milliseconds probe_interval)
    : directory_(directory),
      is_reachable_(std::move(is_reachable)),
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
  std::map<Incarnation, Clock::time_point> failure_times;
  auto first_reachable = successors.begin();
  for (; first_reachable != successors.end(); ++first_reachable) {
    const Clock::time_point start_time = Clock::now();
    if (is_reachable_(*first_reachable)) break;
    directory_.record_failed_probe();
    failure_times.insert(*failure_times_.try_emplace(first_reachable->incarnation, start_time).first);
  }
  failure_times_ = std::move(failure_times);
  if (first_reachable == successors.end()) return;  // This worker may be the one that is cut off.
  for (auto worker = successors.begin(); worker != first_reachable; ++worker) {
    if (Clock::now() - failure_times_.at(worker->incarnation) < 2 * probe_interval_) continue;
    failure_times_.erase(worker->incarnation);
    directory_.remove_idle_lease(*worker);
  }
}

}  // namespace exactsplit
