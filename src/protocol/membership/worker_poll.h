#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/core/actions.h"
#include "protocol/core/timeouts.h"
#include "protocol/membership/plan_builder.h"

namespace exactsplit {

// Workers that are polled through one of them, the relay. The first is the preferred relay.
using PollGroup = std::vector<WorkerIdentity>;

// Divides `targets` by the rows of the grid of `plan`, and those that are not in it by the rows of the grid that they
// would form, so that a poll uses the connections that the job needs anyway. `plan` may be null.
std::vector<PollGroup> group_poll_targets(std::vector<WorkerIdentity> targets, const Plan* plan, Incarnation proposer,
                                          uint32_t radix);

struct PollOptions {
  Timeouts timeouts;
  size_t max_direct_count = 32;            // Up to this many unanswered targets are polled without relays.
  bool waits_for_slow_workers = true;      // For those that the replies name as slow_peers.
  std::set<Incarnation> optional_targets;  // The poll waits for them only as long as for suspects.
};

// One round of asking workers whether they can be members of the next plan. Not thread-safe.
class WorkerPoll {
 public:
  // `actions` must outlive the poll.
  WorkerPoll(wire::Poll request, std::vector<PollGroup> groups, PollOptions options, Seconds now, ActionQueue& actions);

  void record_reply(Incarnation sender, const wire::PollReply& reply, Seconds now);
  void add_suspects(const std::vector<Incarnation>& workers) { suspects_.insert(workers.begin(), workers.end()); }
  void remove_target(Incarnation target) { pending_.erase(target); }

  // Repeats unanswered requests when that is due. Returns true if there is no reply left that is worth waiting for.
  bool advance_time(Seconds now);

  // Tells workers that no plan with them follows: those that did not reply, and the others unless `is_plan_proposed`.
  void send_cancellations(bool is_plan_proposed) const;
  // Tells the workers that were ready, and that `plan` omits.
  void cancel_unused_admissions(const Plan& plan) const;
  // Tells all targets that the job has ended. The participant of `proposer` has ended too, so it relays nothing.
  void send_job_finished(Incarnation proposer) const;

  [[nodiscard]] const std::map<Incarnation, PlanCandidate>& get_replies() const { return replies_; }
  [[nodiscard]] const std::map<Incarnation, WorkerIdentity>& get_pending_targets() const { return pending_; }
  [[nodiscard]] bool has_replied(const WorkerIdentity& target) const { return replies_.contains(target.incarnation); }
  [[nodiscard]] bool is_optional(Incarnation target) const { return options_.optional_targets.contains(target); }

 private:
  struct Group {
    PollGroup workers;
    size_t relay_index = 0;
  };

  [[nodiscard]] bool is_finished(Seconds now) const;
  // Returns when the poll stops waiting for suspects.
  [[nodiscard]] Seconds get_suspect_deadline() const;
  [[nodiscard]] bool can_relay(const WorkerIdentity& worker) const;
  // Selects the next worker that can relay, and returns whether there is one.
  bool replace_relay(Group& group) const;
  // Returns the unanswered targets, and with `includes_responders` those that replied.
  [[nodiscard]] std::set<Incarnation> list_targets(bool includes_responders) const;
  // Sends `message` to those of `receivers` that are in the group.
  void send_to_group(const Group& group, wire::Message message, const std::set<Incarnation>& receivers,
                     bool may_use_relay = true) const;
  void send_cancellations(const std::set<Incarnation>& receivers) const;

  wire::Message request_;
  PollOptions options_;
  Seconds start_time_;
  Seconds reply_time_;
  std::vector<Seconds> reply_delays_;         // Ascending.
  std::vector<Seconds> suspect_reply_times_;  // Ascending.
  std::optional<Seconds> send_time_;
  uint32_t repeat_count_ = 0;
  ActionQueue& actions_;
  std::vector<Group> groups_;
  std::map<Incarnation, WorkerIdentity> pending_;
  std::map<Incarnation, PlanCandidate> replies_;
  std::set<Incarnation> suspects_;
  std::map<Incarnation, size_t> slow_report_counts_;
};

}  // namespace exactsplit
