#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/actions.h"
#include "protocol/membership/plan_builder.h"

namespace exactsplit {

// One round of asking workers whether they can be members of the next plan. Not thread-safe.
class WorkerPoll {
 public:
  // `actions` must outlive the poll.
  WorkerPoll(wire::Poll request, const std::vector<WorkerIdentity>& targets, Timeouts timeouts, Seconds now,
             ActionQueue& actions);

  void record_reply(Incarnation sender, const wire::PollReply& reply);
  void remove_target(Incarnation target) { pending_.erase(target); }

  // Repeats unanswered requests when that is due. Returns true if there is no reply left that is worth waiting for.
  bool advance_time(Seconds now);

  // Tells workers that no plan with them follows: those that did not reply, and the others unless `is_plan_proposed`.
  void send_cancellations(bool is_plan_proposed) const;

  [[nodiscard]] const std::map<Incarnation, PlanCandidate>& get_replies() const { return replies_; }
  [[nodiscard]] const std::map<Incarnation, WorkerIdentity>& get_pending_targets() const { return pending_; }

 private:
  wire::Message request_;
  Timeouts timeouts_;
  Seconds send_time_;
  Seconds suspect_deadline_;
  Seconds deadline_;
  ActionQueue& actions_;
  std::map<Incarnation, WorkerIdentity> pending_;
  std::map<Incarnation, PlanCandidate> replies_;
  std::set<Incarnation> suspects_;
};

}  // namespace exactsplit
