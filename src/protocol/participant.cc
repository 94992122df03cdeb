#include "protocol/participant.h"

#include <algorithm>

#include "protocol/reduction/coverage.h"

namespace exactsplit {
namespace {

// Many members may find the same error. Each slot waits this much longer before it writes to the store.
constexpr Seconds kErrorDelayPerSlot = 0.005;

}  // namespace

Participant::Participant(ParticipantOptions options) : state_{.options = std::move(options)}, proposer_(state_) {}

ActionQueue Participant::take_actions() {
  monitor_completion();
  for (Action& action : state_.actions) {
    if (auto* send = std::get_if<SendMessage>(&action)) send->message.set_job_id(state_.options.job_id);
  }
  return std::exchange(state_.actions, {});
}

void Participant::adopt_job() {
  if (!links_) proposer_->schedule_proposal(0, ProposalPurpose::kRequired);
}

void Participant::finish_job() {
  if (std::exchange(status_, Status::kFinished) == Status::kFinished || !links_) return;
  wire::Message message;
  message.mutable_job_finished();
  std::vector<Slot> neighbors = links_->get_decision_links().children;
  if (const auto parent = links_->get_decision_links().parent) neighbors.push_back(*parent);
  for (const Slot slot : neighbors) state_.actions.emplace_back(SendMessage{state_.plan->get_identity(slot), message});
}

void Participant::fail_job(const Error& error) {
  if (error_store_time_) return;
  pending_error_ = error;
  error_store_time_ = state_.now + (links_ ? kErrorDelayPerSlot * links_->get_slot() : 0);
  handle_tick(0);
}

void Participant::restart_epoch() {
  if (!links_) return;
  has_epoch_failed_ = true;
  request_plan(true);
}

void Participant::drain_worker() {
  is_draining_ = true;
  if (links_) {
    restart_epoch();
  } else {
    status_ = Status::kDetached;
  }
}

void Participant::handle_tick(Seconds elapsed) {
  const Timeouts timeouts = state_.get_timeouts();
  elapsed = std::min(elapsed, timeouts.get_heartbeat_interval());
  state_.now += elapsed;
  proposer_->advance_time();
  if (pending_error_ && state_.now >= *error_store_time_) {
    state_.actions.emplace_back(StoreOutcome{std::exchange(pending_error_, std::nullopt)});
  }
  const bool has_no_successor = is_draining_ && proposer_->get_blocker().kind != PlanBlocker::Kind::kNone;
  const bool is_unused = !links_ && proposer_->is_idle() && state_.now - poll_time_ > timeouts.get_standby_timeout();
  if (has_no_successor || is_unused) status_ = Status::kDetached;
  if (!links_) return;
  monitor_decisions();
  sequencer_->advance_time(elapsed);
  const bool is_heartbeat_due = state_.now - heartbeat_time_ >= timeouts.get_heartbeat_interval();
  if (is_heartbeat_due) {
    send_heartbeats();
    monitor_own_load();
  }
  monitor_peers(is_heartbeat_due);
}

void Participant::send_heartbeats() {
  heartbeat_time_ = state_.now;
  relayed_request_urgency_.reset();
  wire::Heartbeat heartbeat;
  *heartbeat.mutable_load() = sequencer_->get_load();
  // Stolen tasks would delay the evidence for this member's eviction.
  const bool seems_too_slow = compute_latest_relative_load(heartbeat.load(), links_->list_loads()) >= kEvictionLoad;
  if (const TileReducer* reducer = get_reducer(); reducer != nullptr && !seems_too_slow) {
    heartbeat.set_backlog_seconds(static_cast<float>(reducer->estimate_backlog()));
  }
  links_->send_heartbeats(state_.history.get_step_index(), std::move(heartbeat), state_.now);
}

void Participant::monitor_peers(bool is_heartbeat_due) {
  // The request is repeated, because it may be lost and its receiver may fail.
  if (has_epoch_failed_ ? is_heartbeat_due : !links_->list_suspects(state_.now).empty()) restart_epoch();
  if (!links_->list_slow_peers(state_.now).empty()) request_eviction();
}

// Asks for a new plan if this member delays the others.
void Participant::monitor_own_load() {
  // One tile of billions of rows may outlast the stall timeout, so the task of each shard counts as progress.
  const Seconds task_seconds = state_.options.collect_statistics().task_seconds();
  const bool has_completed_task = std::exchange(observed_task_seconds_, task_seconds) != task_seconds;
  if (has_completed_task) links_->record_activity();
  if (has_completed_task || !sequencer_->has_pending_task()) task_completion_time_ = state_.now;
  if (links_->get_peer_count() == 0) return;
  std::vector<const wire::Load*> loads = links_->list_loads();
  loads.push_back(&sequencer_->get_load());
  const std::vector<double> relative =
      compute_relative_loads(loads, state_.get_timeouts().get_tolerated_lag(state_.plan->get_member_count()));
  if (is_stalled() || (!relative.empty() && relative.back() >= kEvictionLoad)) request_eviction();
}

void Participant::request_eviction() {
  if (state_.now < next_eviction_request_time_) return;
  next_eviction_request_time_ = state_.now + state_.get_timeouts().failure / 3;
  request_plan(false);
}

// At a step boundary, the root writes checkpoints and looks for new workers. A short job does neither.
void Participant::monitor_decisions() {
  if (links_->get_decision_links().parent || checkpoint_count_ == state_.history.get_step_index()) return;
  if (state_.now - checkpoint_time_ < state_.get_timeouts().failure / 2) return;
  checkpoint_count_ = state_.history.get_step_index();
  checkpoint_time_ = state_.now;
  state_.actions.emplace_back(StoreCheckpoints{state_.history.get_decisions()});
  if (state_.plan->get_member_count() < compute_useful_worker_count(state_.plan->get_content().job())) {
    proposer_->schedule_proposal(0, ProposalPurpose::kAddWorkers);
  }
}

// Every member holds the last decision, so each takes its turn to save the output if those before it cannot.
void Participant::monitor_completion() {
  if (status_ != Status::kActive || is_storing_output_ || !sequencer_ || !sequencer_->is_complete()) return;
  if (!completion_time_) completion_time_ = state_.now;
  const std::vector<Slot>& members = state_.plan->get_topology().get_members();
  const auto rank = static_cast<double>(std::ranges::lower_bound(members, links_->get_slot()) - members.begin());
  if (state_.now - *completion_time_ < rank * state_.get_timeouts().failure) return;
  is_storing_output_ = true;
  state_.actions.emplace_back(StoreOutcome{});
}

// Asks the first unsuspected member for a plan. For a required plan, this member also proposes after a delay.
void Participant::request_plan(bool is_required) {
  const size_t rank = send_replan_request(is_required);
  if (!is_required) return;
  proposer_->schedule_proposal(state_.get_timeouts().get_proposal_delay(rank), ProposalPurpose::kRequired);
}

// The request travels along the grid, so that the first member does not get a connection from every other.
size_t Participant::send_replan_request(bool is_required) {
  const std::vector<Incarnation> suspects = links_->list_suspects(state_.now, 0.5);
  const std::vector<Incarnation> slow_peers = links_->list_slow_peers(state_.now);
  std::vector<Slot> predecessors;
  for (const Slot slot : state_.plan->get_topology().get_members()) {
    if (slot == links_->get_slot()) break;
    const Incarnation member = state_.plan->get_member(slot).incarnation();
    if (!std::ranges::binary_search(suspects, member) && !std::ranges::binary_search(slow_peers, member) &&
        !state_.terminated_workers.contains(member)) {
      predecessors.push_back(slot);
    }
  }
  wire::Message message;
  message.set_epoch(state_.get_epoch());
  message.mutable_replan_request()->set_is_required(is_required);
  Slot receiver = predecessors.empty() ? links_->get_slot() : predecessors.front();
  if (const auto neighbor = std::ranges::find_first_of(predecessors, links_->list_peers());
      neighbor != predecessors.end()) {
    message.mutable_replan_request()->set_is_relayed(*neighbor != receiver);
    receiver = *neighbor;
  }
  state_.actions.emplace_back(SendMessage{state_.plan->get_identity(receiver), std::move(message)});
  return predecessors.size();
}

void Participant::handle_replan_request(const wire::ReplanRequest& request) {
  if (!request.is_relayed()) {
    proposer_->schedule_proposal(
        0, request.is_required() ? ProposalPurpose::kRequired : ProposalPurpose::kEvictStragglers);
  } else if (relayed_request_urgency_ < request.is_required()) {
    relayed_request_urgency_ = request.is_required();
    send_replan_request(request.is_required());
  }
}

bool Participant::is_stalled() const {
  return state_.now - task_completion_time_ > state_.get_timeouts().get_stall_timeout();
}

void Participant::handle_connection_failure(Incarnation peer, bool is_terminated) {
  const bool is_new_termination = is_terminated && state_.terminated_workers.insert(peer).second;
  if (is_new_termination) proposer_->handle_termination(peer);
  if (!links_) return;
  const bool is_new_reset = links_->record_connection_failure(peer);
  if (is_new_reset || (is_new_termination && state_.plan->find_slot(peer))) restart_epoch();
}

void Participant::learn_plan(const PlanPointer& plan) {
  if (plan->get_epoch() <= state_.get_epoch()) return;
  state_.plan = plan;
  proposer_.emplace(state_);
  sequencer_.reset();
  const std::unique_ptr<PeerLinks> previous_links = std::move(links_);
  const std::optional<Slot> slot = plan->find_slot(state_.options.identity.incarnation);
  if (!slot) {
    status_ = Status::kDetached;
    return;
  }
  has_epoch_failed_ = is_draining_;
  epoch_start_time_ = task_completion_time_ = state_.now;
  const ParticipantOptions& options = state_.options;
  MemberResources resources{plan->list_shards(*slot, options.shard_rows), readable_rows_, options.shard_rows,
                            options.thread_count};
  state_.actions.emplace_back(BeginEpoch{plan, *slot, resources.shards});
  links_ =
      std::make_unique<PeerLinks>(plan, *slot, state_.get_timeouts(), state_.now, previous_links.get(), state_.actions);
  sequencer_ = std::make_unique<StepSequencer>(*links_, state_.history, state_.actions, std::move(resources),
                                               options.collect_statistics);
  for (ReceivedMessage& received : std::exchange(early_messages_, {})) handle_epoch_message(std::move(received));
}

void Participant::announce_plan(const WorkerIdentity& peer) {
  wire::Message message;
  message.set_epoch(state_.get_epoch());
  message.mutable_plan_announcement();
  state_.actions.emplace_back(SendMessage{peer, std::move(message), state_.plan->get_bytes()});
}

void Participant::handle_message(ReceivedMessage received) {
  const wire::Message& message = received.message;
  if ((message.has_sync() || message.has_plan_announcement()) && message.epoch() > state_.get_epoch()) {
    learn_plan(std::make_shared<const Plan>(std::exchange(received.payload, {})));
  }
  if (message.relay_targets_size() != 0) {
    poll_relay_.forward_request(received.sender, std::move(received.message));
  } else if (message.has_poll()) {
    handle_poll(received);
  } else if (message.has_poll_reply()) {
    handle_poll_reply(received.sender.incarnation, message.poll_reply());
  } else if (message.has_poll_cancellation()) {
    if (!links_) state_.actions.emplace_back(ReleaseAdmission{});
  } else if (message.has_job_finished()) {
    finish_job();
  } else if (message.has_replan_request()) {
    if (links_ && message.epoch() == state_.get_epoch()) handle_replan_request(message.replan_request());
  } else if (!message.has_plan_announcement()) {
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
    sequencer_->handle_message(std::move(received));
  } else if (message.has_heartbeat() && message.epoch() < state_.get_epoch() &&
             (message.heartbeat().needs_plan() || state_.now - epoch_start_time_ > state_.get_timeouts().failure / 2)) {
    announce_plan(received.sender);  // The sender was evicted, or the plan did not reach it.
  }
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

void Participant::handle_poll(const ReceivedMessage& received) {
  poll_time_ = state_.now;
  if (received.sender != state_.options.identity) proposer_->defer_proposal();
  if (pending_polls_.empty()) state_.actions.emplace_back(RequestAdmission{received.message.poll().job()});
  pending_polls_.emplace_back(received.sender, received.message.poll().poll_id());
}

void Participant::handle_poll_reply(Incarnation sender, const wire::PollReply& reply) {
  if (reply.responder() == 0) poll_relay_.forward_reply(sender, reply);
  proposer_->handle_poll_reply(reply.responder() == 0 ? sender : reply.responder(), reply);
}

void Participant::handle_admission(const std::optional<Admission>& admission) {
  wire::Message message;
  wire::PollReply& reply = *message.mutable_poll_reply();
  if (is_draining_ || !admission) {
    reply.set_status(is_draining_ ? wire::PollReply::DRAINING : wire::PollReply::BUSY);
  } else {
    readable_rows_ = admission->readable_rows;
    *reply.mutable_capacity() = admission->capacity;
    *reply.mutable_readable_rows() = encode_range_set(admission->readable_rows);
  }
  if (links_) {
    // Workers that fail together are noticed up to a heartbeat interval apart, and should leave in one epoch.
    for (const Incarnation suspect : links_->list_suspects(state_.now, 0.5)) reply.add_suspects(suspect);
    for (const Incarnation peer : links_->list_slow_peers(state_.now, state_.get_timeouts().get_heartbeat_interval())) {
      reply.add_slow_peers(peer);
    }
    reply.set_is_stalled(is_stalled());
    *reply.mutable_load() = sequencer_->get_load();
  }
  for (const auto& [proposer, poll_id] : std::exchange(pending_polls_, {})) {
    reply.set_poll_id(poll_id);
    state_.actions.emplace_back(SendMessage{proposer, message});
  }
}

void Participant::handle_snapshot(const std::optional<StoreSnapshot>& snapshot) {
  if (snapshot && snapshot->has_outcome) return finish_job();
  if (!proposer_->is_loading_snapshot()) return;
  if (!snapshot) return proposer_->handle_store_failure();
  if (const PlanPointer& plan = snapshot->latest_plan; plan && plan->get_epoch() > state_.get_epoch()) {
    if (links_ || plan->find_slot(state_.options.identity.incarnation)) return learn_plan(plan);
    state_.plan = plan;
  }
  if (!links_) {
    if (const std::vector<WorkerIdentity> members = proposer_->list_leased_members(*snapshot); !members.empty()) {
      announce_plan(members.front());  // The plan's proposer may have failed before it told any member.
      status_ = Status::kDetached;
      return;
    }
    uint32_t step_index = 0;
    for (const auto& decision : snapshot->checkpoints) state_.history.add_decision(step_index++, *decision);
  }
  proposer_->handle_snapshot(*snapshot);
}

void Participant::handle_plan_stored(const PlanPointer& winning_plan) {
  if (!winning_plan) return proposer_->handle_store_failure();
  learn_plan(winning_plan);
  announce_plan(state_.plan->get_identity(state_.plan->get_topology().get_members().front()));
}

StepSequencer* Participant::record_task_completion() {
  task_completion_time_ = state_.now;
  return sequencer_.get();
}

void Participant::handle_step_prepared(StepToken token, PreparedStep step) {
  if (auto* sequencer = record_task_completion()) sequencer->handle_step_prepared(token, std::move(step));
}

void Participant::handle_task_result(StepToken token, TaskResult result) {
  if (auto* sequencer = record_task_completion()) sequencer->handle_task_result(token, std::move(result));
}

}  // namespace exactsplit
