#pragma once

#include <cmath>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "protocol/core/job_history.h"
#include "protocol/core/timeouts.h"
#include "protocol/membership/memory_survey.h"
#include "protocol/membership/replan_cost_model.h"

namespace exactsplit {

// What delays the requests between this member and others.
enum class ExchangeWait : uint8_t {
  kNone,
  kPeer,        // Its tasks wait for another member, so that one is stalled, and not this one.
  kOwnHandler,  // Other members wait for this one, even if it has no task.
};

struct ParticipantOptions {
  std::string job_id;
  WorkerIdentity identity;
  uint32_t radix = 32;
  uint32_t thread_count = 1;
  uint64_t shard_rows = UINT64_MAX;
  Timeouts timeouts;
  std::function<wire::MemberStatistics()> collect_statistics = [] { return wire::MemberStatistics(); };
  std::function<bool()> is_scan_busy = [] { return false; };  // As in MemberResources.
  std::function<wire::Speed()> get_speed = [] { return wire::Speed(); };
  uint64_t cache_bytes = 0;
  // Returns why this worker can never hold the job, as far as the summary shows that.
  std::function<std::optional<wire::MemoryRefusal>(const wire::JobSummary&)> find_memory_refusal =
      [](const wire::JobSummary&) { return std::nullopt; };
  std::function<bool()> is_store_available = [] { return true; };
  // Returns whether jobs of a higher priority keep the threads busy. Waiting for them is no stall.
  std::function<bool()> is_outranked = [] { return false; };
  std::function<ExchangeWait()> get_exchange_wait = [] { return ExchangeWait::kNone; };
  // Returns whether the job should yield its memory before the stall timeout, if no worker can process some rows.
  std::function<bool()> requests_suspension = [] { return false; };
  std::function<wire::QueueStatus()> get_queue_status = [] { return wire::QueueStatus(); };
  // Returns the leased workers of a recent listing, without blocking. Is called only after a snapshot has been loaded.
  std::function<std::vector<WorkerIdentity>()> list_cached_workers = [] { return std::vector<WorkerIdentity>(); };
  // Returns the most workers that the pool has had within a stall timeout, also before the job. Does not block.
  std::function<size_t()> count_recent_workers = [] { return size_t{0}; };
  // Returns text that names the rows and their files.
  std::function<std::string(const RangeSet&)> describe_rows = &RangeSet::to_string;
};

// The first and the last of consecutive attempts at a plan that have found no reader for some rows.
struct InputOutage {
  Seconds start_time = 0;
  Seconds last_time = 0;
  uint64_t start_epoch = 0;
};

// The state that a Participant shares with its parts.
struct ParticipantState {
  ParticipantOptions options;
  Seconds now = 0;
  // The part of `now` in which the store was available. Timeouts for a restarting worker use it, because a worker
  // cannot start without the store.
  Seconds store_uptime = 0;
  PlanPointer plan;       // The latest known plan, or null. This worker need not be a member.
  Seconds plan_time = 0;  // When this worker learned `plan`.
  JobHistory history;
  ReplanCostModel replan_cost_model;
  // Those that refused a connection, and when. A firewall can do that too, so a later lease removes the entry.
  std::map<Incarnation, Seconds> terminated_workers;
  std::vector<Incarnation> suspected_peers;  // Ascending. As in this member's reply to a poll.
  Seconds false_suspicion_time = -HUGE_VAL;  // Of the last message from a worker that was evicted for its silence.
  std::optional<wire::MemoryRefusal> memory_refusal;  // This worker's own.
  MemorySurvey memory_survey;
  std::optional<uint64_t> denied_state_bytes;  // See Participant::requeue_job.
  bool is_draining = false;
  bool is_faulty = false;
  bool needs_restart = false;               // See Participant::try_restart_job.
  std::optional<InputOutage> input_outage;  // Outlasts the epochs that retry the rows, until a tile is finished.
  ActionQueue actions;

  // Discards the history if it does not apply to `new_plan`.
  void set_plan(PlanPointer new_plan);
  // Forgets the earlier terminations of those workers that still hold a lease.
  void revoke_terminations(const std::vector<WorkerIdentity>& leased_workers);
  void announce_plan(const WorkerIdentity& peer, bool includes_decisions = false);

  [[nodiscard]] uint64_t get_epoch() const { return plan ? plan->get_epoch() : 0; }
  [[nodiscard]] uint64_t get_restart_epoch() const { return plan ? plan->get_content().job().restart_epoch() : 0; }
  [[nodiscard]] std::optional<Slot> find_own_slot() const {
    return plan && !plan->is_suspended() ? plan->find_slot(options.identity.incarnation) : std::nullopt;
  }
  [[nodiscard]] bool is_current(StepToken token) const { return token == history.get_token(get_epoch()); }
  [[nodiscard]] bool is_member() const { return find_own_slot().has_value(); }
  [[nodiscard]] bool is_suspended() const { return plan && plan->is_suspended(); }
  // Returns whether the plan is suspended, and this worker must write the next one. Others may write it too.
  [[nodiscard]] bool must_resume_job() const { return is_suspended() && plan->find_slot(options.identity.incarnation); }
  [[nodiscard]] bool is_root() const { return plan && find_own_slot() == plan->get_topology().get_members().front(); }
  [[nodiscard]] Timeouts get_timeouts() const;
  // Requires a plan.
  [[nodiscard]] Seconds get_heartbeat_send_interval() const;
  // Returns whether silent members have recently turned out to be alive, so that short timeouts would be wrong.
  [[nodiscard]] bool has_false_suspicion() const {
    return now - false_suspicion_time < options.timeouts.get_silent_loss_window();
  }
  // Returns whether a poll at `time` still describes the members. A stalled one requests polls more often.
  [[nodiscard]] bool is_recent_poll(Seconds time) const {
    return plan && now - time < 2 * get_timeouts().get_poll_timeout(plan->get_member_count());
  }
  // Requires a plan.
  [[nodiscard]] bool is_worth_epoch(ReplanCostModel::Change change) const {
    return replan_cost_model.is_worthwhile(change, get_timeouts(), plan->get_member_count());
  }
};

}  // namespace exactsplit
