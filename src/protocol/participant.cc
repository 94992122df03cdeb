#include "protocol/participant.h"

#include <algorithm>

#include "protocol/membership/churn_record.h"
#include "protocol/reduction/coverage.h"

namespace exactsplit {
namespace {

// A thief would share the limit on the request rate, or read columns that this member must still read for its cache.
bool refuses_thieves(const wire::MemberStatistics& statistics) {
  return statistics.is_input_throttled() || statistics.is_filling_cache();
}

}  // namespace

Participant::Participant(ParticipantOptions options)
    : state_{.options = std::move(options)}, proposer_(std::in_place, state_, join_policy_) {}

ActionQueue Participant::take_actions() {
  if (status_ == Status::kActive && is_leaving_ && proposer_->is_idle()) status_ = Status::kDetached;
  check_blocker();
  observe_reducer();
  if (status_ == Status::kActive && sequencer_ && sequencer_->is_complete()) saver_.store_output_when_due();
  for (Action& action : state_.actions) {
    if (auto* send = std::get_if<SendMessage>(&action)) send->message.set_job_id(state_.options.job_id);
    // The members forget the job when they learn such a plan.
    if (auto* store = std::get_if<StorePlan>(&action); store != nullptr && store->plan->get_content().is_requeued())
      store->checkpoints = saver_.create_suspension_checkpoints();
  }
  return std::exchange(state_.actions, {});
}

void Participant::check_blocker() {
  const PlanBlocker& blocker = proposer_->get_blocker();
  if (saver_.has_scheduled_error()) return;
  if (blocker.is_final) fail_job({ErrorKind::kRefused, state_.memory_survey.get_refusal()->message()});
  if (blocker.changed_rows.empty()) return;
  fail_job(
      {ErrorKind::kRefused,
       fmt::format(
           "cannot read {}: the only copy changed or was deleted after it was pinned; run `exactsplit inventory` again",
           state_.options.describe_rows(blocker.changed_rows))});
}

void Participant::observe_reducer() {
  const TileReducer* reducer = get_reducer();
  if (reducer == nullptr) return;
  const StepLayout& layout = sequencer_->get_layout();
  const double step_fraction =
      1 - static_cast<double>(reducer->get_unacknowledged_count()) / static_cast<double>(layout.tiles.size());
  const bool is_new_step = running_step_index_ != state_.history.get_step_index();
  const bool is_new_round = std::exchange(running_round_, reducer->get_round()) != reducer->get_round();
  if (running_step_index_ && (is_new_step || is_new_round)) {
    monitor_->record_progress();
    saver_.advance_time();  // The root may be lost before its next tick.
  }
  if (is_new_step) {
    running_step_index_ = state_.history.get_step_index();
    state_.replan_cost_model.begin_step(layout, step_fraction, state_.now);
  }
  state_.replan_cost_model.record_progress(step_fraction, state_.now);
  if (const double progress = *running_step_index_ + step_fraction; progress > max_progress_) {
    max_progress_ = progress;
    state_.input_outage.reset();
  }
}

void Participant::adopt_job() {
  if (!links_ && !member_probe_) proposer_->schedule_proposal(0, ProposalPurpose::kRequired);
}

void Participant::finish_job() {
  if (std::exchange(status_, Status::kFinished) == Status::kFinished) return;
  if (!links_) return proposer_->leave_admission_queues();
  wire::Message message;
  message.mutable_job_finished();
  std::vector<Slot> neighbors = links_->get_decision_links().children;
  if (const auto parent = links_->get_decision_links().parent) neighbors.push_back(*parent);
  for (const Slot slot : neighbors) state_.actions.emplace_back(SendMessage{state_.plan->get_identity(slot), message});
}

void Participant::restart_epoch(const Error& error) {
  if (monitor_) monitor_->record_failure(error.what());
}

bool Participant::try_withdraw(const Error& error) {
  const auto is_other_faulty_worker = [this](const wire::Eviction& eviction) {
    return eviction.is_faulty() && eviction.api_address() != state_.options.identity.api_address;
  };
  if (state_.is_faulty) return true;
  if (!links_) return false;
  // An internal error of a second worker fails the job. Unavailability never does, so any number of workers may leave.
  if (error.get_kind() != ErrorKind::kUnavailable &&
      std::ranges::any_of(state_.plan->get_content().evictions(), is_other_faulty_worker)) {
    return false;
  }
  state_.is_faulty = true;
  withdrawal_error_ = error;
  withdrawal_deadline_ = state_.now + 3 * state_.get_timeouts().get_poll_timeout(state_.plan->get_member_count());
  restart_epoch(error);
  return true;
}

bool Participant::try_restart_job() {
  if (!state_.plan || state_.get_restart_epoch() != 0) return false;
  state_.needs_restart = true;
  proposer_->advance_time();
  return true;
}

std::string Participant::find_stalled_member() const {
  if (!monitor_) return {};
  if (monitor_->is_stalled()) return state_.options.identity.api_address;
  const Seconds poll_time = poll_responder_.get_last_poll_time();
  const bool is_current = poll_time > state_.plan_time && state_.is_recent_poll(poll_time);
  return is_current ? poll_responder_.get_stalled_address() : "";
}

std::string Participant::describe_stall() const {
  if (const std::string address = find_stalled_member(); !address.empty()) {
    return fmt::format("worker {} has completed no task for over {:g} s", address,
                       state_.get_timeouts().get_stall_timeout());
  }
  if (sequencer_ && sequencer_->awaits_other_job()) return "waiting for another job that counts the same rows";
  return monitor_ ? monitor_->describe_churn() : "";
}

void Participant::decline_job(const wire::MemoryRefusal& refusal) {
  if (!state_.memory_refusal) state_.memory_refusal = refusal;
  if (monitor_) monitor_->record_failure(refusal.message());
}

void Participant::requeue_job(uint64_t denied_state_bytes) {
  state_.denied_state_bytes = std::max(state_.denied_state_bytes.value_or(0), denied_state_bytes);
  if (monitor_) monitor_->record_failure("the worker needs the job's memory");
}

void Participant::drain_worker() {
  state_.is_draining = true;
  if (links_) {
    sequencer_->send_result_backup();
    monitor_->check_links(/*is_heartbeat_due=*/true);
  } else if (!is_leaving_) {
    status_ = Status::kDetached;
  }
}

void Participant::handle_tick(Seconds elapsed) {
  const Timeouts timeouts = state_.get_timeouts();
  elapsed = std::min(elapsed, timeouts.get_heartbeat_interval());
  state_.now += elapsed;
  if (state_.options.is_store_available()) state_.store_uptime += elapsed;
  proposer_->advance_time();
  advance_member_probe();
  saver_.advance_time();
  const bool has_no_successor = state_.is_draining && proposer_->get_blocker().kind != PlanBlocker::Kind::kNone;
  const bool is_unused = !links_ && !is_leaving_ && proposer_->is_idle() && !member_probe_ &&
                         state_.now - poll_responder_.get_last_poll_time() > timeouts.get_standby_timeout();
  if (has_no_successor || is_unused) status_ = Status::kDetached;
  if (!links_) return;
  outcome_monitor_.advance_time();
  if (withdrawal_error_ && state_.now >= withdrawal_deadline_ && !proposer_->has_busy_replacement())
    fail_job(*withdrawal_error_);
  if (state_.is_root() && !sequencer_->is_complete()) join_policy_.look_for_workers();
  sequencer_->advance_time(elapsed);
  const bool is_heartbeat_due = state_.now - heartbeat_time_ >= state_.get_heartbeat_send_interval();
  if (is_heartbeat_due) send_heartbeats();
  if (expects_departure(*state_.plan, state_.now - state_.plan_time)) sequencer_->send_result_backup();
  monitor_->check_links(is_heartbeat_due);
  monitor_->check_speed(sequencer_->has_pending_task());
}

void Participant::send_heartbeats() {
  heartbeat_time_ = state_.now;
  sequencer_->send_result_backup();
  wire::Heartbeat heartbeat;
  monitor_->check_progress(sequencer_->has_pending_task() || saver_.is_storing_output(), heartbeat);
  if (state_.has_false_suspicion())
    heartbeat.set_seconds_since_false_suspicion(static_cast<float>(state_.now - state_.false_suspicion_time));
  if (const TileReducer* reducer = get_reducer()) {
    const bool hides_backlog = refuses_thieves(state_.options.collect_statistics());
    heartbeat.set_backlog_seconds(hides_backlog ? 0 : static_cast<float>(reducer->estimate_backlog()));
  }
  links_->send_heartbeats(state_.history.get_step_index(), std::move(heartbeat), state_.now);
}

void Participant::handle_connection_failure(Incarnation peer, bool is_terminated, std::string_view error) {
  const bool is_new_termination = is_terminated && state_.terminated_workers.try_emplace(peer, state_.now).second;
  if (is_new_termination) proposer_->handle_termination(peer);
  advance_member_probe();
  if (!links_) return;
  if (const auto slot = state_.plan->find_slot(peer); slot && is_new_termination) {
    monitor_->record_failure(fmt::format("{} refuses connections", state_.plan->get_member(*slot).api_address()), peer);
  }
  if (links_->record_connection_failure(peer, is_terminated, error)) monitor_->request_plan(true);
}

void Participant::learn_plan(const PlanPointer& plan) {
  if (plan->get_epoch() <= state_.get_epoch()) return;
  state_.set_plan(plan);
  join_policy_.record_plan();
  member_probe_.reset();
  monitor_.reset();
  sequencer_.reset();
  proposer_.emplace(state_, join_policy_);
  const std::unique_ptr<PeerLinks> previous_links = std::move(links_);
  const std::optional<Slot> slot = state_.find_own_slot();
  is_leaving_ = !slot;
  if (slot) {
    begin_epoch(*slot, previous_links.get());
  } else if (previous_links) {
    state_.actions.emplace_back(CancelTasks{});
  }
  // A former member detaches first, because only a new participant has none of the job's memory.
  if (state_.must_resume_job() && !previous_links) {
    is_leaving_ = false;
    adopt_job();
  }
  for (ReceivedMessage& received : std::exchange(early_messages_, {})) handle_epoch_message(std::move(received));
}

void Participant::begin_epoch(Slot slot, const PeerLinks* previous_links) {
  running_step_index_.reset();
  const ParticipantOptions& options = state_.options;
  // Every tile would wait for a slow thief.
  MemberResources resources{state_.plan->list_shards(slot, options.shard_rows),
                            state_.plan->get_member(slot).is_slow() ? RangeSet() : poll_responder_.get_readable_rows(),
                            options.shard_rows, options.thread_count};
  resources.is_scan_busy = options.is_scan_busy;
  state_.actions.emplace_back(
      BeginEpoch{state_.plan, slot, resources.shards, estimate_streaming_duration(*state_.plan)});
  links_ =
      std::make_unique<PeerLinks>(state_.plan, slot, state_.get_timeouts(), state_.now, previous_links, state_.actions);
  monitor_.emplace(state_, *links_, *proposer_);
  sequencer_ = std::make_unique<StepSequencer>(*links_, state_.history, state_.actions, std::move(resources),
                                               options.collect_statistics);
}

void Participant::advance_member_probe() {
  const MemberProbe::Result result = member_probe_ ? member_probe_->advance_time() : MemberProbe::Result::kPending;
  if (result == MemberProbe::Result::kPending) return;
  const bool is_polled = poll_responder_.get_last_poll_time() > member_probe_->get_start_time();
  member_probe_.reset();
  if (result == MemberProbe::Result::kAllTerminated) return adopt_job();
  has_probed_members_ = false;
  if (!is_polled && proposer_->is_idle()) status_ = Status::kDetached;
}

// The evicted worker may reach only one member before it learns the plan, so heartbeats spread the news.
void Participant::record_false_suspicion(Incarnation sender, const wire::Heartbeat& heartbeat) {
  // Each hop makes the time later by its delay, so a known one is never updated.
  if (heartbeat.has_seconds_since_false_suspicion() && !state_.has_false_suspicion())
    state_.false_suspicion_time = state_.now - heartbeat.seconds_since_false_suspicion();
  if (!links_ || state_.plan->find_slot(sender)) return;
  for (const wire::Eviction& eviction : state_.plan->get_content().evictions()) {
    if (eviction.is_silent() && eviction.incarnation() == sender) state_.false_suspicion_time = state_.now;
  }
}

void Participant::handle_message(ReceivedMessage received) {
  const wire::Message& message = received.message;
  record_false_suspicion(received.sender.incarnation, message.heartbeat());
  if ((message.has_sync() || message.has_plan_announcement()) && message.epoch() > state_.get_epoch()) {
    if (!links_) {
      if (std::optional<DecisionLog> decisions = DecisionLog().apply_difference(message.inherited_decisions()))
        state_.history.adopt_longer_history(*std::move(decisions));
    }
    learn_plan(std::make_shared<const Plan>(std::exchange(received.payload, {})));
  }
  if (message.relay_targets_size() != 0) {
    poll_relay_.forward_request(received.sender, std::move(received.message));
  } else if (message.has_poll()) {
    if (received.sender != state_.options.identity) proposer_->defer_proposal();
    poll_responder_.handle_poll(received.sender, message.poll());
  } else if (message.has_poll_reply()) {
    handle_poll_reply(received.sender.incarnation, message.poll_reply());
  } else if (message.has_poll_cancellation()) {
    if (!links_) poll_responder_.handle_cancellation();
  } else if (message.has_adoption_request()) {
    adopt_job();
  } else if (message.has_takeover_request() || message.has_takeover_confirmation()) {
    if (message.epoch() < state_.get_epoch()) return state_.announce_plan(received.sender);
    if (links_ || is_leaving_ || !proposer_->is_idle()) return;
    proposer_->start_takeover(message.epoch(),
                              message.has_takeover_request() ? std::optional(received.sender) : std::nullopt);
  } else if (message.has_takeover_offer()) {
    if (links_ && message.epoch() == state_.get_epoch()) proposer_->handle_takeover_offer(received.sender);
  } else if (message.has_job_finished()) {
    finish_job();
  } else if (message.has_replan_request()) {
    if (links_ && message.epoch() == state_.get_epoch()) monitor_->handle_replan_request(message.replan_request());
  } else if (!message.has_plan_announcement() && !message.has_bulk_connection_request()) {
    handle_epoch_message(std::move(received));
  }
}

void Participant::handle_epoch_message(ReceivedMessage received) {
  const wire::Message& message = received.message;
  if (message.epoch() > state_.get_epoch()) {
    return message.has_heartbeat() ? answer_early_heartbeat(received.sender)
                                   : early_messages_.push_back(std::move(received));
  }
  if (!links_) return;
  links_->record_message(received.sender.incarnation, message, state_.now);
  if (is_from_plan(message, *state_.plan)) {
    if (const auto sender = state_.plan->find_slot(received.sender.incarnation); sender && message.has_heartbeat()) {
      monitor_->get_pace_monitor().record_peer_speed(*sender, message.heartbeat());
    }
    // Members of a row group also ask without a backlog in a heartbeat. On S3, a thief's requests would be small.
    if (message.has_steal_request() && state_.plan->get_content().job().request_seconds() > 0 &&
        refuses_thieves(state_.options.collect_statistics())) {
      received.message.mutable_steal_request()->set_max_task_count(0);
    }
    sequencer_->handle_message(std::move(received));
  } else if (message.epoch() == state_.get_epoch() && message.plan_digest() != 0 &&
             state_.plan->find_slot(received.sender.incarnation)) {
    // The store has lost the first plan of this epoch, and accepted a second one.
    monitor_->record_failure(fmt::format("{} has another plan of this epoch", received.sender.api_address));
  } else if (message.has_heartbeat() && message.epoch() < state_.get_epoch()) {
    answer_late_heartbeat(received);
  }
}

// The sender was evicted, or the plan did not reach it. If all of its peers sent the plan, parsing the copies would
// overload its machine. So they send only their epoch, and it asks one of them in each heartbeat interval.
void Participant::answer_late_heartbeat(const ReceivedMessage& received) {
  if (received.message.heartbeat().needs_plan()) return state_.announce_plan(received.sender);
  const bool is_answer = received.message.plan_digest() == 0;
  if (is_answer || state_.now - state_.plan_time <= state_.get_timeouts().failure / 2) return;
  wire::Message reply;
  reply.set_epoch(state_.get_epoch());
  reply.mutable_heartbeat();
  state_.actions.emplace_back(SendMessage{received.sender, std::move(reply)});
}

// Shows that this worker is alive, and gets the plan if a member above it in the decision tree has failed.
void Participant::answer_early_heartbeat(const WorkerIdentity& sender) {
  wire::Message reply;
  reply.set_epoch(state_.get_epoch());
  reply.mutable_heartbeat()->set_needs_plan(state_.now >= next_plan_request_time_);
  if (reply.heartbeat().needs_plan())
    next_plan_request_time_ = state_.now + state_.get_timeouts().get_heartbeat_interval();
  state_.actions.emplace_back(SendMessage{sender, std::move(reply)});
}

void Participant::handle_poll_reply(Incarnation sender, const wire::PollReply& reply) {
  if (reply.responder() == 0) poll_relay_.forward_reply(sender, reply);
  proposer_->handle_poll_reply(reply.responder() == 0 ? sender : reply.responder(), reply);
}

void Participant::handle_admission(const std::optional<Admission>& admission) {
  wire::PollReply reply = monitor_ ? monitor_->collect_evidence() : wire::PollReply();
  *reply.mutable_speed() = state_.options.get_speed();
  if (state_.denied_state_bytes) reply.set_denied_state_bytes(*state_.denied_state_bytes);
  reply.set_requests_suspension(state_.options.requests_suspension());
  *reply.mutable_queue() = state_.options.get_queue_status();
  poll_responder_.send_replies(admission, std::move(reply));
}

void Participant::handle_snapshot(const std::optional<StoreSnapshot>& snapshot) {
  if (snapshot && snapshot->has_outcome) return finish_job();
  if (!proposer_->is_loading_snapshot()) return;
  if (!snapshot) return proposer_->handle_store_failure();
  state_.revoke_terminations(snapshot->leased_workers);
  if (const PlanPointer& plan = snapshot->latest_plan; plan && plan->get_epoch() > state_.get_epoch()) {
    if (links_ || plan->find_slot(state_.options.identity.incarnation)) return learn_plan(plan);
    state_.set_plan(plan);
  }
  if (!links_) {
    if (const std::vector<WorkerIdentity> members = proposer_->list_leased_members(*snapshot); !members.empty()) {
      proposer_.emplace(state_, join_policy_);
      member_probe_.emplace(state_, members);
      if (std::exchange(has_probed_members_, true)) status_ = Status::kDetached;
      return;
    }
    if (snapshot->latest_plan && format_lineage(*snapshot->latest_plan) == format_lineage(*state_.plan))
      state_.history.adopt_longer_history(snapshot->checkpoints);
  }
  proposer_->handle_snapshot(*snapshot);
}

void Participant::handle_worker_list(std::vector<WorkerIdentity> workers) {
  if (!links_) return;
  state_.revoke_terminations(workers);
  std::erase_if(workers, [this](const auto& worker) {
    return state_.terminated_workers.contains(worker.incarnation) ||
           state_.memory_survey.is_too_small(worker.incarnation);
  });
  TakeoverRequester& takeover_requester = proposer_->get_takeover_requester();
  if (takeover_requester.is_listing()) return takeover_requester.send_request(std::move(workers));
  join_policy_.record_workers(workers);
  if (join_policy_.is_join_due()) proposer_->schedule_proposal(0, ProposalPurpose::kAddWorkers);
}

void Participant::handle_plan_stored(const PlanPointer& winning_plan) {
  if (!winning_plan) return proposer_->handle_store_failure();
  if (proposer_->is_takeover_probe() && winning_plan->get_epoch() == state_.get_epoch())
    return proposer_->send_takeover_offer();
  const std::vector<WorkerIdentity> previous_members =
      links_ || proposer_->is_takeover() ? state_.plan->list_members() : std::vector<WorkerIdentity>();
  learn_plan(winning_plan);
  const bool has_survivor = std::ranges::any_of(previous_members, [this](const WorkerIdentity& worker) {
    return state_.plan->find_slot(worker.incarnation).has_value();
  });
  state_.announce_plan(state_.plan->get_identity(state_.plan->get_topology().get_members().front()),
                       /*includes_decisions=*/!state_.is_member() && !has_survivor);
  // The decision tree does not reach the members that leave.
  for (const WorkerIdentity& worker : previous_members) {
    const Incarnation incarnation = worker.incarnation;
    if (worker != state_.options.identity && !state_.plan->find_slot(incarnation) &&
        !state_.terminated_workers.contains(incarnation))
      state_.announce_plan(worker);
  }
}

void Participant::handle_tile_checkpoint(StepToken token, wire::TileCheckpoint checkpoint) {
  if (links_) sequencer_->handle_tile_checkpoint(token, std::move(checkpoint));
}

void Participant::handle_step_prepared(StepToken token, PreparedStep step) {
  if (!links_ || !state_.is_current(token)) return;
  monitor_->record_task_completion();
  sequencer_->handle_step_prepared(token, std::move(step));
}

void Participant::handle_lookup_result(StepToken token, const TilesLookedUp& result) {
  if (!links_ || !state_.is_current(token)) return;
  monitor_->record_task_completion();
  sequencer_->handle_lookup_result(token, result);
}

void Participant::handle_task_result(StepToken token, TaskResult result) {
  if (!links_) return;
  monitor_->record_task_completion();
  if (std::holds_alternative<TileFinalized>(result) && token.epoch == state_.get_epoch()) monitor_->record_progress();
  sequencer_->handle_task_result(token, std::move(result));
  if (state_.is_draining) sequencer_->send_result_backup();
}

}  // namespace exactsplit
