#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/membership/majority_rule.h"
#include "protocol/membership/memory_shortage.h"
#include "protocol/membership/poll_summary.h"
#include "protocol/membership/queued_poll.h"
#include "protocol/membership/takeover_requester.h"
#include "protocol/membership/worker_selector.h"

namespace exactsplit {

// In increasing urgency.
enum class ProposalPurpose {
  kAddWorkers,  // One attempt.
  kRebalance,   // One attempt.
  kRequired,    // Retried until there is a newer plan, or a poll shows that the current one is intact.
};

// Tries to write the plan that follows the latest known one. Each attempt passes through these phases:
//
//   Idle -> Scheduled -> LoadingSnapshot -> Polling -> Storing -> (a new plan, and with it a new proposer)
//
// It may end in any of them, and a required proposal then returns to Scheduled. A job that is queued behind others
// polls with its previous snapshot, and reads the store again once it is admitted. Any number of workers may propose at
// once, because the store keeps one plan for each epoch. Not thread-safe.
class Proposer {
 public:
  // The arguments must outlive the proposer.
  Proposer(ParticipantState& state, JoinPolicy& join_policy) : state_(state), selector_(state, join_policy) {}

  // Starts an attempt within `delay`, unless one is in progress.
  void schedule_proposal(Seconds delay, ProposalPurpose purpose);
  // Gives another proposer time to finish. Only the first call has an effect, so a faulty one cannot block the job.
  void defer_proposal();
  // Forgets a scheduled attempt that waits for other proposers.
  void cancel_delayed_proposal();
  void advance_time();
  // Tells the workers at which the job is queued that it has ended.
  void leave_admission_queues() const;

  // Proposes a plan without the members of `epoch`, despite their leases. Retries only while workers are busy.
  // With `requester`, it only probes its access to the plans, and then sends that member an offer.
  void start_takeover(uint64_t epoch, std::optional<WorkerIdentity> requester);
  [[nodiscard]] bool is_takeover() const {
    return proposal_.takeover && proposal_.takeover->epoch == state_.get_epoch();
  }
  [[nodiscard]] bool is_takeover_probe() const { return is_takeover() && proposal_.takeover->requester; }
  void send_takeover_offer();
  void handle_takeover_offer(const WorkerIdentity& sender) {
    takeover_requester_.handle_offer(sender, /*is_attempt_running=*/!is_in<Scheduled>());
  }
  [[nodiscard]] TakeoverRequester& get_takeover_requester() { return takeover_requester_; }

  [[nodiscard]] bool is_loading_snapshot() const { return is_in<LoadingSnapshot>(); }
  [[nodiscard]] bool is_idle() const { return is_in<Idle>(); }
  [[nodiscard]] const PlanBlocker& get_blocker() const { return proposal_.blocker; }
  // Returns whether a busy worker has declined to replace this faulty member. The proposer then ends the epoch anyway.
  [[nodiscard]] bool has_busy_replacement() const { return proposal_.has_busy_replacement; }

  // Requires is_loading_snapshot(), and a snapshot with no outcome and no newer plan.
  void handle_snapshot(const StoreSnapshot& snapshot);
  void handle_store_failure();
  void handle_poll_reply(Incarnation sender, const wire::PollReply& reply);
  void handle_termination(Incarnation worker);

  // Returns the members of the latest plan that renew a lease and are not known to be terminated, in rank order.
  // A suspended plan has none, and neither has the plan that a takeover replaces.
  [[nodiscard]] std::vector<WorkerIdentity> list_leased_members(const StoreSnapshot& snapshot) const;

 private:
  struct Idle {};
  struct Scheduled {
    Seconds start_time = 0;
    Seconds max_snapshot_age = 0;  // Up to which the attempt reuses the last snapshot.
  };
  struct LoadingSnapshot {};
  struct Polling {
    WorkerPoll poll;
    bool is_memory_survey = false;
    bool adds_workers = false;
    bool is_snapshot_reused = false;
  };
  struct Storing {};

  struct Takeover {
    uint64_t epoch = 0;
    std::optional<WorkerIdentity> requester;
  };

  // What the attempts between two idle phases share.
  struct Proposal {
    ProposalPurpose purpose = ProposalPurpose::kAddWorkers;
    Seconds delay = 0;
    uint32_t failure_count = 0;
    PlanBlocker blocker;
    MajorityRule majority_rule;
    std::optional<Takeover> takeover;
    bool has_busy_replacement = false;
    bool has_lacked_rows = false;  // A poll since the job's last change of rank has found no holder of some rows.
    // The store uptime since which only workers that are too small have had the unreachable rows.
    std::optional<Seconds> small_holder_time;
  };

  // A stalled member that a poll has found. The next poll tells the others.
  struct StallReport {
    std::string address;
    Seconds time = 0;
  };

  template <typename Phase>
  [[nodiscard]] bool is_in() const {
    return std::holds_alternative<Phase>(phase_);
  }
  [[nodiscard]] bool is_required() const { return proposal_.purpose == ProposalPurpose::kRequired; }

  void become_idle();
  void load_snapshot(bool is_admitted = false);
  [[nodiscard]] wire::Poll::Mode select_poll_mode() const;
  // Continues the attempt with snapshot_.
  void start_poll(bool is_snapshot_reused);
  void finish_poll(Polling polling);
  // Leaves the phase Polling.
  void decide_attempt(const Polling& polling);
  // Gives a demoted job its priority again if `poll` shows that the holders of its local:// files have returned.
  void restore_rank(const WorkerPoll& poll);
  // Returns whether, for the stall timeout, each of the unreachable `rows` has been on a worker that is too small.
  bool record_small_holders(const WorkerPoll& poll, const RangeSet& rows);
  bool check_majority(const WorkerPoll& poll);
  void propose_plan(const WorkerPoll& poll, const PollSummary& summary);
  void handle_unreachable_rows(const WorkerPoll& poll, const PollSummary& summary, const RangeSet& rows);
  void store_plan(PlanPointer plan);
  void fail_attempt(PlanBlocker blocker, Seconds max_snapshot_age = 0);

  ParticipantState& state_;
  std::variant<Idle, Scheduled, LoadingSnapshot, Polling, Storing> phase_;
  Proposal proposal_;
  bool was_deferred_ = false;
  StoreSnapshot snapshot_;
  Seconds snapshot_time_ = 0;
  StallReport stall_report_;
  std::optional<QueuedPoll> queued_poll_;
  WorkerSelector selector_;
  MemoryShortage memory_shortage_{state_};
  TakeoverRequester takeover_requester_{state_};
};

}  // namespace exactsplit
