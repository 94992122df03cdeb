#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/membership/plan.h"
#include "protocol/timeouts.h"

namespace exactsplit {

// Decides when workers outside a plan join it: once the job time that they would have saved since they appeared exceeds
// what their epoch costs. Whatever time the job has left, that loses at most twice as much as the best choice would.
// Not thread-safe.
class JoinPolicy {
 public:
  // Takes a listing of the leased workers.
  void record_workers(const Plan& plan, const std::vector<WorkerIdentity>& workers, Seconds now);
  // Starts the wait of `worker` again.
  void record_attempt(Incarnation worker) { waiting_workers_.erase(worker); }

  // Returns whether some of the last listing's workers justify an epoch.
  [[nodiscard]] bool is_join_due(const Plan& plan, const Timeouts& timeouts) const;
  // Returns whether `worker` may join in an epoch that begins anyway.
  [[nodiscard]] bool may_join(const Plan& plan, const Timeouts& timeouts, const WorkerIdentity& worker) const;

 private:
  struct WaitingWorker {
    std::string api_address;
    Seconds appearance_time = 0;  // Of the last listing without it.
  };

  [[nodiscard]] bool has_waited(const Plan& plan, const Timeouts& timeouts, const WaitingWorker& worker) const;

  std::map<Incarnation, WaitingWorker> waiting_workers_;
  std::optional<Seconds> listing_time_;
};

}  // namespace exactsplit
