#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "protocol/job_saver.h"
#include "protocol/membership/epoch_monitor.h"
#include "protocol/membership/member_probe.h"
#include "protocol/membership/poll_relay.h"
#include "protocol/membership/poll_responder.h"
#include "protocol/outcome_monitor.h"
#include "protocol/reduction/step_sequencer.h"

namespace exactsplit {

// One worker's part in one job. Takes messages, ticks and replies, and returns actions (protocol/core/actions.h).
// Performs no I/O and reads no clock. Messages may be delayed, duplicated, reordered or lost. Not thread-safe.
class Participant {
 public:
  enum class Status {
    kActive,
    kDetached,  // Other workers run the job. The host discards the participant after taking its last actions.
    kFinished,  // The same, and the job has an outcome.
  };

  explicit Participant(ParticipantOptions options);
  Participant(const Participant&) = delete;
  Participant& operator=(const Participant&) = delete;

  // Returns the actions requested since the last call, in order.
  ActionQueue take_actions();

  // Makes sure that the job runs: writes a plan, unless a member of the latest one holds a lease. The host calls it for
  // a job that it accepted, and now and then for each unfinished job in the store for which it has no participant.
  void adopt_job();
  // Stops the job on all members. Call it when the store has an outcome.
  void finish_job();
  // Stores `error` as the outcome, unless another member stores one first.
  void fail_job(const Error& error) { saver_.schedule_error(error); }
  // Abandons the epoch's partial sums after a failed task, and asks for a new plan.
  void restart_epoch(const Error& error);
  // Asks for a plan without this member, whose machine may be the cause of `error`, and calls fail_job if none comes.
  // Suspends the job instead if only busy workers could replace the member.
  // Returns false, and does nothing, if this worker is no member, or if another one has withdrawn before and `error`
  // is not kUnavailable.
  bool try_withdraw(const Error& error);
  // Stores a suspended plan with JobSummary::restart_epoch, after which the hosts replace their participants. Returns
  // false, and does nothing, if the job has no plan or has restarted before.
  bool try_restart_job();
  // Asks for a plan without this worker, and declines later polls. See PlanBlocker if no worker can hold the job.
  void decline_job(const wire::MemoryRefusal& refusal);
  // Asks for a suspended plan, after which the job waits in the queue. This worker has no room for a state of
  // `denied_state_bytes`. If they are 0, an earlier job needs its memory.
  void requeue_job(uint64_t denied_state_bytes);
  // Asks for a plan without this worker, and declines later polls.
  void drain_worker();

  // Call it about every 50 ms. Time during which this process did not run is not counted against its peers.
  void handle_tick(Seconds elapsed);
  void handle_message(ReceivedMessage received);
  // Messages to `peer` may have been lost. `is_terminated` means that its address refuses connections to that
  // incarnation. The host then omits it from the leased workers until it renews its lease.
  void handle_connection_failure(Incarnation peer, bool is_terminated, std::string_view error = {});

  // Replies to actions. An empty argument means that the worker is busy, or that the store is unavailable.
  void handle_admission(const std::optional<Admission>& admission);
  void handle_snapshot(const std::optional<StoreSnapshot>& snapshot);
  void handle_plan_stored(const PlanPointer& winning_plan);
  void handle_checkpoints_stored() { saver_.handle_checkpoints_stored(); }
  void handle_absent_outcome() { outcome_monitor_.schedule_check(); }
  void handle_save_failure(StoreOutcome action, const Error& error) {
    saver_.handle_save_failure(std::move(action), error);
  }
  void handle_tile_checkpoint(StepToken token, wire::TileCheckpoint checkpoint);
  void handle_step_prepared(StepToken token, PreparedStep step);
  void handle_lookup_result(StepToken token, const TilesLookedUp& result);
  void handle_task_result(StepToken token, TaskResult result);
  void handle_worker_list(std::vector<WorkerIdentity> workers);

  [[nodiscard]] Status get_status() const { return status_; }
  // True while a worker that the latest plan omits waits for its proposer to become idle.
  [[nodiscard]] bool is_leaving() const { return is_leaving_; }
  [[nodiscard]] const ParticipantState& get_state() const { return state_; }
  [[nodiscard]] const Proposer& get_proposer() const { return *proposer_; }
  // Of the last failed attempt to store the outcome.
  [[nodiscard]] const std::optional<Error>& get_save_error() const { return saver_.get_save_error(); }
  // Returns null unless this worker is reducing a step's tiles.
  [[nodiscard]] const TileReducer* get_reducer() const { return sequencer_ ? sequencer_->get_reducer() : nullptr; }
  // Returns the address of a member that has pending tasks and has completed none within the stall timeout, or "".
  [[nodiscard]] std::string find_stalled_member() const;
  // Returns why this member's job does not advance although no proposal has failed, or "".
  [[nodiscard]] std::string describe_stall() const;
  // Returns a count that starts at 0 in each epoch, and grows while any member completes tasks.
  [[nodiscard]] uint64_t get_activity_count() const { return links_ ? links_->get_activity_count() : 0; }

 private:
  void learn_plan(const PlanPointer& plan);
  void begin_epoch(Slot slot, const PeerLinks* previous_links);
  // Refuses the job if no later attempt at a plan can succeed.
  void check_blocker();
  void advance_member_probe();
  void record_false_suspicion(Incarnation sender, const wire::Heartbeat& heartbeat);
  void handle_epoch_message(ReceivedMessage received);
  void answer_early_heartbeat(const WorkerIdentity& sender);
  void answer_late_heartbeat(const ReceivedMessage& received);
  void handle_poll_reply(Incarnation sender, const wire::PollReply& reply);
  void send_heartbeats();
  void observe_reducer();

  ParticipantState state_;
  Status status_ = Status::kActive;
  bool is_leaving_ = false;
  JoinPolicy join_policy_{state_};
  std::optional<Proposer> proposer_;         // Always set. Replaced with each plan.
  std::optional<MemberProbe> member_probe_;  // Set while this worker checks whether other workers run the job.
  bool has_probed_members_ = false;
  PollRelay poll_relay_{state_.actions};
  PollResponder poll_responder_{state_};
  JobSaver saver_{state_};
  OutcomeMonitor outcome_monitor_{state_};
  std::vector<ReceivedMessage> early_messages_;  // Of an epoch whose plan has not arrived.
  Seconds next_plan_request_time_ = 0;
  std::optional<Error> withdrawal_error_;
  Seconds withdrawal_deadline_ = 0;

  // Set while this worker is a member of the latest known plan.
  std::unique_ptr<PeerLinks> links_;
  std::optional<EpochMonitor> monitor_;
  std::unique_ptr<StepSequencer> sequencer_;
  std::optional<uint32_t> running_step_index_;  // Of the last reduction in this epoch.
  uint32_t running_round_ = 0;                  // Likewise.
  double max_progress_ = 0;  // A step index plus the fraction of that step's tiles that are finished.
  Seconds heartbeat_time_ = 0;
};

}  // namespace exactsplit
