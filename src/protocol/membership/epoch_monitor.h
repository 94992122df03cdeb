#pragma once

#include <optional>
#include <string>

#include "protocol/membership/pace_monitor.h"
#include "protocol/membership/peer_links.h"
#include "protocol/membership/proposer.h"

namespace exactsplit {

// Watches one member's links and pace in one epoch, asks for a new plan when they need one, and gives polls the
// evidence. Not thread-safe.
class EpochMonitor {
 public:
  // The arguments must outlive the monitor.
  EpochMonitor(ParticipantState& state, PeerLinks& links, Proposer& proposer);

  // Notes that the epoch cannot finish, and asks for a new plan. `description` becomes a part of that plan's reason.
  // `peer` is the member that caused it, if any.
  void record_failure(std::string description, Incarnation peer = 0);
  void record_task_completion() { task_completion_time_ = state_.now; }
  // Notes that a tile or a step has been finished.
  void record_progress() { progress_time_ = state_.now; }
  // Asks the first unsuspected member for a plan. For a required plan, this member also proposes after a delay.
  void request_plan(bool is_required);
  void handle_replan_request(const wire::ReplanRequest& request);

  // Call both at each tick.
  void check_links(bool is_heartbeat_due);
  void check_speed(bool has_pending_task);
  // Call it before each heartbeat, which it completes.
  void check_progress(bool has_pending_task, wire::Heartbeat& heartbeat);

  [[nodiscard]] PaceMonitor& get_pace_monitor() { return pace_monitor_; }
  [[nodiscard]] wire::PollReply collect_evidence() const;
  // `tolerance` is subtracted from the stall timeout.
  [[nodiscard]] bool is_stalled(Seconds tolerance = 0) const;
  // Returns why the job does not advance, as far as its members' losses explain that, or "".
  [[nodiscard]] std::string describe_churn() const;

 private:
  void request_optional_plan();
  // Only this member knows of its own failure or stall, and the first member may be unable to store a plan. So while no
  // plan follows, this asks its peers in turn for one attempt each.
  void escalate_request();
  // Returns the number of unsuspected members before this one.
  size_t send_replan_request(bool is_required);
  [[nodiscard]] wire::Speed get_unshared_speed() const;
  [[nodiscard]] bool has_recovered() const;
  [[nodiscard]] bool is_blocked() const;

  ParticipantState& state_;
  PeerLinks& links_;
  Proposer& proposer_;
  PaceMonitor pace_monitor_;
  std::vector<wire::Failure> failures_;
  bool needs_plan_ = false;
  std::optional<Seconds> progress_time_;
  Seconds task_completion_time_;
  Seconds observed_task_seconds_ = 0;
  uint64_t observed_request_count_ = state_.options.collect_statistics().input_request_count();
  Seconds next_optional_request_time_ = 0;
  std::optional<Seconds> next_escalation_time_;  // Empty while this member has no failure and is not stalled.
  size_t escalation_count_ = 0;
  // Whether the most urgent request that was relayed since the last heartbeat was for a required plan.
  std::optional<bool> relayed_request_urgency_;
};

}  // namespace exactsplit
