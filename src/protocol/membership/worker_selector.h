#pragma once

#include <set>
#include <vector>

#include "protocol/membership/join_policy.h"
#include "protocol/membership/plan_blocker.h"
#include "protocol/membership/worker_poll.h"

namespace exactsplit {

struct PollTargets {
  std::vector<WorkerIdentity> workers;
  std::set<Incarnation> optional_workers;  // Those of them without which the members could go on.
  bool needs_other_workers = false;        // The last attempt has shown that the members alone cannot.
};

// Selects the workers that each of a proposer's attempts polls. Those that have failed a poll come last in the next
// ones. Not thread-safe.
class WorkerSelector {
 public:
  // The arguments must outlive the selector.
  WorkerSelector(const ParticipantState& state, JoinPolicy& join_policy) : state_(state), join_policy_(join_policy) {}

  struct Attempt {
    PlanBlocker::Kind previous_blocker = PlanBlocker::Kind::kNone;
    bool adds_workers = false;  // New workers are its only reason.
    bool is_takeover = false;
  };

  // Returns the members, and as many new workers as the job can use beside those that are probably alive.
  PollTargets select_targets(const StoreSnapshot& snapshot, Attempt attempt);
  void record_poll(const StoreSnapshot& snapshot, const WorkerPoll& poll);

  // Returns whether every worker has failed a poll.
  [[nodiscard]] bool is_exhausted(const StoreSnapshot& snapshot) const;
  // Starts the order of preference again if so.
  void restart_if_exhausted(const StoreSnapshot& snapshot);

 private:
  // Returns all workers that are eligible beside `members`, in order of preference.
  [[nodiscard]] std::vector<WorkerIdentity> list_new_workers(const StoreSnapshot& snapshot,
                                                             const std::vector<WorkerIdentity>& members,
                                                             bool is_optional, bool is_takeover) const;

  const ParticipantState& state_;
  JoinPolicy& join_policy_;
  std::set<Incarnation> unavailable_workers_;  // Were stalled, or did not offer to read all rows, in an earlier poll.
  bool has_blocked_member_ = false;            // In the last poll.
};

}  // namespace exactsplit
