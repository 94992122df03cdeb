#include "simulation/simulated_worker.h"

#include <algorithm>

namespace exactsplit {
namespace {

constexpr Seconds kTickInterval = 0.25;

}  // namespace

SimulatedWorker::SimulatedWorker(SimulatedCluster& cluster, size_t machine, Incarnation incarnation)
    : identity{incarnation, fmt::format("m{:04}:1", machine), fmt::format("m{:04}:2", machine)},
      cluster_(cluster),
      machine_(machine),
      tick_time_(cluster.now) {}

void SimulatedWorker::start_timers() {
  cluster_.store.leases[identity.incarnation] = {identity, cluster_.now};
  next_scan_time_ = cluster_.now + 2 + static_cast<double>(machine_);
  schedule_event(cluster_.draw_number(kTickInterval), [this] { handle_tick(); });
}

template <typename Function>
void SimulatedWorker::schedule_event(Seconds delay, Function event) {
  cluster_.schedule_event(delay, [weak_worker = weak_from_this(), event = std::move(event)] {
    const auto worker = weak_worker.lock();
    if (!worker) return;
    const Seconds remaining_pause = worker->pause_end_time - worker->cluster_.now;
    if (remaining_pause <= 0) return event();
    worker->schedule_event(remaining_pause + worker->cluster_.draw_number(0.01), event);
  });
}

void SimulatedWorker::schedule_reply(Seconds delay, Event reply) {
  schedule_event(delay, [this, requester = std::weak_ptr(participant_), reply = std::move(reply)] {
    if (!requester.expired()) update_participant(reply, false);
  });
}

// A request takes effect even if its sender crashes or times out.
void SimulatedWorker::schedule_store_request(const std::function<Event(bool)>& request) {
  ++cluster_.store.request_count;
  const Seconds stall = std::max(0.0, cluster_.store.stall_end_time - cluster_.now);
  const bool is_answered = stall == 0 || cluster_.draw_number() < 0.5;
  cluster_.schedule_event(stall + cluster_.draw_number(0.06),
                          [=, weak_worker = weak_from_this(), requester = std::weak_ptr(participant_)] {
                            Event reply = request(is_answered);
                            if (!requester.expired()) weak_worker.lock()->schedule_reply(0.02, std::move(reply));
                          });
}

void SimulatedWorker::handle_tick() {
  const Seconds elapsed = cluster_.now - std::exchange(tick_time_, cluster_.now);
  if (cluster_.now >= cluster_.store.stall_end_time && !is_draining_) {
    cluster_.store.leases[identity.incarnation] = {identity, cluster_.now};
    if (cluster_.now >= next_scan_time_ && !cluster_.store.has_outcome) {
      next_scan_time_ = cluster_.now + 1 + static_cast<double>(machine_);
      update_participant(&Participant::adopt_job, true);
    }
  }
  update_participant([elapsed](Participant& participant) { participant.handle_tick(elapsed); }, false);
  schedule_event(kTickInterval, [this] { handle_tick(); });
}

void SimulatedWorker::accept_job() {
  schedule_event(0, [this] { update_participant(&Participant::adopt_job, true); });
}

void SimulatedWorker::drain_worker() {
  is_draining_ = true;
  cluster_.store.leases.erase(identity.incarnation);
  schedule_reply(0, &Participant::drain_worker);
}

void SimulatedWorker::receive_message(std::shared_ptr<ReceivedMessage> received) {
  schedule_event(0, [this, received = std::move(received)] {
    const auto handle_message = [&received](Participant& participant) {
      participant.handle_message(received.use_count() == 1 ? std::move(*received) : *received);
    };
    update_participant(handle_message, can_create_participant(received->message));
  });
}

void SimulatedWorker::report_connection_failure(Incarnation peer, bool is_terminated) {
  if (is_terminated) cluster_.store.leases.erase(peer);
  schedule_reply(0.001, [=](Participant& participant) { participant.handle_connection_failure(peer, is_terminated); });
}

void SimulatedWorker::update_participant(const Event& event, bool may_create) {
  if (!participant_) {
    if (!may_create || is_draining_) return;
    participant_ = std::make_shared<Participant>(ParticipantOptions{"job", identity, cluster_.options.radix});
    retained_tiles_.clear();
  }
  event(*participant_);
  for (Action& action : participant_->take_actions()) {
    std::visit([this](auto& alternative) { perform_action(alternative); }, action);
  }
  if (participant_->get_status() != Participant::Status::kActive) participant_.reset();
}

void SimulatedWorker::perform_action(SendMessage& action) { cluster_.send_message(*this, std::move(action)); }

void SimulatedWorker::perform_action(const BeginEpoch& action) {
  rows_ = action.plan->list_rows(action.slot);
  compute_end_time_ = 0;
}

void SimulatedWorker::perform_action(const PrepareStep& action) {
  cluster_.check_decisions(action.decisions);
  state_ = ModelJob::compute_state(action.decisions);
  const PreparedStep step = cluster_.options.job.prepare_step(action.decisions);
  layouts_[action.token.step_index] = step.layout;
  schedule_reply(cluster_.draw_number(0.02), [token = action.token, step](Participant& participant) {
    participant.handle_step_prepared(token, step);
  });
}

void SimulatedWorker::perform_action(const ComputeTile& action) {
  const SimulationOptions& options = cluster_.options;
  std::vector<Bytes> partials;
  double share = 0;
  ++cluster_.computed_tile_count;
  for (const RowRange& range : rows_) {
    partials.push_back(ModelJob::compute_partial(state_, action.task, range));
    share += static_cast<double>(range.size() * options.machine_count) / static_cast<double>(options.job.row_count);
  }
  const Seconds seconds = options.tile_seconds * share * slowdown * (0.95 + cluster_.draw_number(0.1));
  compute_end_time_ = std::max(compute_end_time_, cluster_.now) + seconds;
  schedule_reply(compute_end_time_ - cluster_.now, [=](Participant& participant) {
    participant.handle_tile_computed(action.token, action.task.tile_index, partials, seconds);
  });
}

void SimulatedWorker::perform_action(const MergeTile& action) {
  schedule_reply(cluster_.draw_number(0.005), [action](Participant& participant) {
    participant.handle_tile_merged(action.token, action.task.tile_index, ModelJob::merge_partials(action.partials));
  });
}

void SimulatedWorker::perform_action(const FinalizeTile& action) {
  const uint32_t step_index = action.token.step_index;
  const uint32_t state_step_index = step_index - layouts_.at(step_index).state_step_distance;
  const uint32_t group_index = layouts_.at(step_index).tiles[action.task.tile_index].group_index;
  for (uint32_t index = 0; action.task.owner_has_state && index < layouts_.at(state_step_index).tiles.size(); ++index) {
    if (layouts_.at(state_step_index).tiles[index].group_index == group_index &&
        !retained_tiles_.contains({state_step_index, index})) {
      throw SafetyViolation(fmt::format("the owner of group_index={} lacks tile_index={}", group_index, index));
    }
  }
  const TileResult result{cluster_.options.job.finalize_tile(action.task, action.partials),
                          cluster_.draw_number() < 0.9};
  if (result.retained_state) retained_tiles_.emplace(step_index, action.task.tile_index);
  ++cluster_.finalized_tile_count;
  schedule_reply(cluster_.draw_number(0.02), [action, result](Participant& participant) {
    participant.handle_tile_finalized(action.token, action.task.tile_index, result);
  });
}

void SimulatedWorker::perform_action(const RequestAdmission& /*action*/) {
  const SimulationOptions& options = cluster_.options;
  Admission admission;
  admission.capacity.set_credit_bytes(options.window_tile_count * ModelJob::kPartialBytes);
  if (options.replica_count == 0) admission.readable_rows.insert(Range{0, options.job.row_count});
  for (size_t replica = 0; replica < options.replica_count; ++replica) {
    const size_t file = (machine_ + replica) % options.machine_count;
    admission.readable_rows.insert(Range{options.job.row_count * file / options.machine_count,
                                         options.job.row_count * (file + 1) / options.machine_count});
  }
  schedule_reply(0, [admission](Participant& participant) { participant.handle_admission(admission); });
}

void SimulatedWorker::perform_action(const LoadStoreSnapshot& action) {
  schedule_store_request([action, &cluster = cluster_](bool is_answered) -> Event {
    std::optional<StoreSnapshot> snapshot;
    if (is_answered) {
      snapshot = {.has_outcome = cluster.store.has_outcome,
                  .latest_plan = cluster.get_latest_plan(),
                  .leased_workers = cluster.list_leased_workers(),
                  .checkpoints = action.needs_checkpoints ? cluster.store.checkpoints : DecisionLog()};
      snapshot->job.set_row_count(cluster.options.job.row_count);
      snapshot->job.set_requested_worker_count(cluster.options.machine_count);
      snapshot->job.set_has_local_input(cluster.options.replica_count != 0);
    }
    return [snapshot](Participant& participant) { participant.handle_snapshot(snapshot); };
  });
}

void SimulatedWorker::perform_action(const StorePlan& action) {
  schedule_store_request([action, &store = cluster_.store](bool is_answered) -> Event {
    const PlanPointer winner = store.plans.try_emplace(action.plan->get_epoch(), action.plan).first->second;
    return [=](Participant& participant) { participant.handle_plan_stored(is_answered ? winner : nullptr); };
  });
}

void SimulatedWorker::perform_action(const StoreCheckpoints& action) {
  schedule_store_request([action, &store = cluster_.store](bool is_answered) -> Event {
    if (is_answered && action.decisions.size() > store.checkpoints.size()) store.checkpoints = action.decisions;
    return [](Participant&) {};
  });
}

void SimulatedWorker::perform_action(const StoreOutcome& action) {
  const DecisionLog& decisions = participant_->get_state().history.get_decisions();
  cluster_.check_decisions(decisions);
  if (action.error || decisions.size() != cluster_.options.job.step_count) {
    throw SafetyViolation(fmt::format("outcome after {} decisions", decisions.size()));
  }
  schedule_store_request([&store = cluster_.store](bool /*is_answered*/) -> Event {
    store.has_outcome = true;
    return &Participant::finish_job;
  });
}

}  // namespace exactsplit
