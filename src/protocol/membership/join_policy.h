#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/membership/participant_state.h"

namespace exactsplit {

// Decides when workers outside the plan join it, by ReplanCostModel. Not thread-safe.
//
// Any epoch that begins anyway takes the waiting workers in. An epoch of their own must be repaid by the time that they
// have waited. The replacements of lost members need not wait: their epoch must be repaid before the next loss is due.
// A drain is no loss, because the next drain of a rolling restart follows soon.
class JoinPolicy {
 public:
  // `state` must outlive the policy, and have a plan during each call.
  explicit JoinPolicy(ParticipantState& state) : state_(state) {}

  // Call it after state.plan has changed.
  void record_plan();
  // Lists the workers now and then, if the job could use more. The root calls it at each tick.
  void look_for_workers();
  // Takes a listing of the leased workers.
  void record_workers(const std::vector<WorkerIdentity>& workers);
  // Starts the wait of `worker` again.
  void record_attempt(const WorkerIdentity& worker);

  // Returns whether some of the last listing's workers justify an epoch.
  [[nodiscard]] bool is_join_due() const;
  // Returns whether `worker` may join in an epoch that begins anyway.
  [[nodiscard]] bool may_join(const WorkerIdentity& worker) const;
  [[nodiscard]] bool has_failed_to_join(Incarnation worker) const;

 private:
  struct WaitingWorker {
    WorkerIdentity identity;
    Seconds appearance_time = 0;  // Of the last listing without it, or of the last attempt.
    bool has_failed_to_join = false;
  };

  [[nodiscard]] bool has_lost_members() const;
  // Returns the time of the last plan that a member has left, or 0.
  [[nodiscard]] Seconds get_departure_time() const;
  [[nodiscard]] uint32_t find_backoff_exponent(const WorkerIdentity& worker) const;
  [[nodiscard]] bool has_waited(const WaitingWorker& worker) const;

  ParticipantState& state_;
  std::map<Incarnation, WaitingWorker> waiting_workers_;
  size_t vacancy_count_ = 0;              // How many of them their hosts have cores for.
  Seconds request_time_ = 0;              // Of the last ListWorkers, or of the epoch's start.
  Seconds listing_time_ = 0;              // Of the last reply.
  uint32_t median_backoff_exponent_ = 0;  // Of the members' addresses.
};

}  // namespace exactsplit
