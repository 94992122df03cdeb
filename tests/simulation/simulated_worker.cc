#include "simulation/simulated_worker.h"

#include <algorithm>

#include "common/hash.h"

namespace exactsplit {
namespace {

WorkerIdentity create_identity(const SimulationOptions& options, size_t machine, Incarnation incarnation) {
  const size_t host = machine / options.workers_per_host;
  const size_t port = 1 + 2 * (machine % options.workers_per_host);
  return {incarnation, fmt::format("m{:04}:{}", host, port), fmt::format("m{:04}:{}", host, port + 1)};
}

}  // namespace

SimulatedWorker::SimulatedWorker(SimulatedCluster& cluster, size_t machine, Incarnation incarnation)
    : identity(create_identity(cluster.options, machine, incarnation)),
      cluster_(cluster),
      machine_(machine),
      tick_time_(cluster.now),
      partial_memory_(cluster.options.window_tile_count * ModelJob::kPartialBytes) {}

void SimulatedWorker::start_timers() {
  cluster_.store.leases[identity.incarnation] = {identity, cluster_.now};
  next_scan_time_ = cluster_.now + 2 + static_cast<double>(machine_);
  schedule_event(cluster_.draw_number(cluster_.options.tick_seconds), [this] { handle_tick(); });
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

SimulatedWorker::Event SimulatedWorker::create_result_reply(StepToken token, TaskResult result) {
  return [this, token, result = std::move(result)](Participant& participant) {
    partial_memory_.record_result(token, result);
    participant.handle_task_result(token, result);
  };
}

void SimulatedWorker::enqueue_task(uint32_t tile_index, ComputeTask task) {
  task.slowdown = slowdown;
  queued_tasks_.emplace(tile_index, std::move(task));
  if (!running_task_) run_next_task();
}

void SimulatedWorker::enqueue_task(uint32_t tile_index, StepToken token, Seconds seconds, TaskResult result) {
  enqueue_task(tile_index, {.run_part = [seconds](size_t) { return seconds; },
                            .reply = create_result_reply(token, std::move(result))});
}

void SimulatedWorker::run_next_task() {
  if (!running_task_ || running_task_->next_part_index >= running_task_->part_count) {
    if (running_task_ && running_task_->reply) schedule_reply(0, std::move(running_task_->reply));
    running_task_.reset();
    if (queued_tasks_.empty()) return;
    running_task_ = std::move(queued_tasks_.extract(queued_tasks_.begin()).mapped());
  }
  if (cluster_.now < blocking_end_time)
    return schedule_event(cluster_.options.tick_seconds, [this] { run_next_task(); });
  const Seconds seconds = host_slowdown * running_task_->run_part(running_task_->next_part_index++);
  schedule_event(seconds + disk_reads_.wait_seconds,
                 [this, seconds, task_slowdown = host_slowdown * running_task_->slowdown] {
                   if (seconds > 0) record_task_time(seconds, task_slowdown);
                   run_next_task();
                 });
}

void SimulatedWorker::cancel_tasks() {
  queued_tasks_.clear();
  if (running_task_) running_task_ = ComputeTask{.part_count = 0};
}

void SimulatedWorker::record_task_time(Seconds seconds, double task_slowdown) {
  task_seconds_ += seconds + disk_reads_.wait_seconds;
  disk_reads_.busy_seconds = seconds;
  disk_meter_.record_task(std::exchange(disk_reads_, {}), get_meter_time());
  process_cpu_seconds_ += seconds * cpu_share;
  speed_meter_.record_task(seconds, has_other_jobs ? seconds / task_slowdown : seconds * cpu_share);
  if (!speed_meter_.is_sample_due(get_meter_time())) return;
  speed_meter_.finish_sample(get_meter_time(), process_cpu_seconds_,
                             has_other_jobs ? 1 : 1 / (task_slowdown * cpu_share));
}

void SimulatedWorker::copy_speeds(const SimulatedWorker& previous, Seconds idle_seconds) {
  disk_slowdown = previous.disk_slowdown;
  process_cpu_seconds_ = previous.process_cpu_seconds_;
  speed_meter_ = previous.speed_meter_;
  disk_meter_ = previous.disk_meter_;
  meter_time_offset_ = previous.get_meter_time() + idle_seconds;
}

// A healthy disk reads one byte in each second of a task.
wire::Speed SimulatedWorker::measure_speed() {
  if (disk_meter_.try_start_probe(get_meter_time())) disk_meter_.finish_probe(1 / disk_slowdown, get_meter_time());
  wire::Speed speed = speed_meter_.get_speed(get_meter_time());
  disk_meter_.write_disk_shares(get_meter_time(), speed);
  speed.set_core_count(cluster_.options.host_core_count);
  return speed;
}

Seconds SimulatedWorker::reserve_uplink() {
  uplink_end_time_ = std::max(uplink_end_time_, cluster_.now) + bulk_message_seconds;
  if (const Seconds link_seconds = cluster_.options.shared_link_seconds; link_seconds > 0) {
    constexpr uint64_t kMessagesPerLoss = 397;
    constexpr Seconds kBackoffSeconds = 3;
    cluster_.shared_link_end_time = std::max(cluster_.shared_link_end_time, cluster_.now) + link_seconds;
    const bool is_lost = ++cluster_.shared_link_message_count % kMessagesPerLoss == 0;
    uplink_end_time_ = std::max(uplink_end_time_, cluster_.shared_link_end_time + (is_lost ? kBackoffSeconds : 0));
  }
  return uplink_end_time_ - cluster_.now;
}

// A request takes effect even if its sender crashes or times out.
void SimulatedWorker::schedule_store_request(const std::function<Event(bool)>& request) {
  if (!has_store) {
    return schedule_event(1, [this, request, requester = std::weak_ptr(participant_)] {
      if (!requester.expired()) schedule_store_request(request);
    });
  }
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
  if (cluster_.now >= cluster_.store.stall_end_time && !is_draining_ && has_store) {
    cluster_.store.leases[identity.incarnation] = {identity, cluster_.now};
    if (cluster_.now >= next_scan_time_ && !cluster_.store.has_outcome) {
      next_scan_time_ = cluster_.now + 1 + static_cast<double>(machine_);
      update_participant(&Participant::adopt_job, true);
    }
  }
  update_participant([elapsed](Participant& participant) { participant.handle_tick(elapsed); }, false);
  schedule_event(cluster_.options.tick_seconds, [this] { handle_tick(); });
}

void SimulatedWorker::accept_job() {
  schedule_event(0, [this] { update_participant(&Participant::adopt_job, true); });
}

void SimulatedWorker::drain_worker() {
  is_draining_ = true;
  cluster_.store.leases.erase(identity.incarnation);
  schedule_reply(0, &Participant::drain_worker);
}

void SimulatedWorker::suspend_job() {
  if (is_member()) schedule_reply(0, [](Participant& participant) { participant.requeue_job(0); });
}

void SimulatedWorker::receive_message(std::shared_ptr<ReceivedMessage> received) {
  schedule_event(0, [this, received = std::move(received)] {
    const auto handle_message = [this, &received](Participant& participant) {
      partial_memory_.record_arrival(*received);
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
    const SimulationOptions& options = cluster_.options;
    participant_ = std::make_shared<Participant>(
        ParticipantOptions{.job_id = "job",
                           .identity = identity,
                           .radix = options.radix,
                           .thread_count = options.thread_count,
                           .shard_rows = get_shard_rows(),
                           .collect_statistics =
                               [this] {
                                 wire::MemberStatistics statistics;
                                 statistics.set_task_seconds(task_seconds_);
                                 statistics.set_is_input_throttled(is_input_throttled);
                                 statistics.set_is_filling_cache(is_filling_cache);
                                 return statistics;
                               },
                           .get_speed = [this] { return measure_speed(); },
                           .get_queue_status =
                               [this] {
                                 wire::QueueStatus status;
                                 status.set_predecessor_count(predecessor_count);
                                 return status;
                               },
                           .list_cached_workers = [this] { return cluster_.list_leased_workers(); }});
    cancel_tasks();
    load_end_time_ = HUGE_VAL;
    finalized_groups_.clear();
    pinned_tiles_.clear();
    partial_memory_.clear_usage();
  }
  event(*participant_);
  const ParticipantState& state = participant_->get_state();
  partial_memory_.record_saved_sums(state.history.get_token(state.get_epoch()), state.history.get_saved_sums());
  for (Action& action : participant_->take_actions()) {
    std::visit([this](auto& alternative) { perform_action(alternative); }, action);
  }
  if (participant_->get_status() == Participant::Status::kActive) return;
  // As JobEngine does, so that the job does not wait for a scan.
  const bool needs_adoption =
      participant_->is_leaving() && state.must_resume_job() && state.plan->get_content().is_requeued();
  participant_.reset();
  if (needs_adoption) accept_job();
}

void SimulatedWorker::perform_action(SendMessage& action) {
  partial_memory_.record_departure(action);
  cluster_.send_message(*this, std::move(action));
}

void SimulatedWorker::perform_action(const PrepareStep& action) {
  cancel_tasks();
  cluster_.check_decisions(action.decisions);
  if (has_internal_errors) {
    return schedule_reply(0.01, [](Participant& participant) {
      const Error error(ErrorKind::kInternal, "has_internal_errors=true");
      if (!participant.try_withdraw(error)) participant.fail_job(error);
    });
  }
  if (std::exchange(step_index_, action.token.step_index) != action.token.step_index) prepared_shards_.clear();
  load_end_time_ = std::min(load_end_time_, cluster_.now + cluster_.options.load_seconds);
  state_ = ModelJob::compute_state(action.decisions);
  PreparedStep step = cluster_.options.job.prepare_step(action.decisions);
  const uint32_t width = step.layout.tiles.empty() || !step.layout.tiles[0].column_group
                             ? 1
                             : std::max(1U, cluster_.options.job.row_group_width);
  step.layout.holder_setup_seconds = (width - 1) * step.layout.shard_setup_cost * cluster_.options.tile_seconds;
  step.layout.ordering_seconds_per_row =
      cluster_.options.ordering_cost * cluster_.options.tile_seconds * compute_share({0, 1});
  step.stored_groups = find_stored_groups();
  layouts_[action.token.step_index] = step.layout;
  schedule_reply(
      std::max(0.0, load_end_time_ - cluster_.now) + cluster_.draw_number(0.02),
      [token = action.token, step](Participant& participant) { participant.handle_step_prepared(token, step); });
}

uint64_t SimulatedWorker::get_shard_rows() const {
  const SimulationOptions& options = cluster_.options;
  return options.job.row_count / options.machine_count / options.shards_per_machine + 1;
}

std::vector<StoredStripe> SimulatedWorker::list_stored_stripes(const RangeSet& rows) const {
  const ModelJob& job = cluster_.options.job;
  const SimulatedDisk& disk = cluster_.disks[machine_];
  std::set<uint64_t> bounds{0, job.row_count};
  for (const auto& [group, stored_rows] : disk) {
    for (const Range range : stored_rows.get_ranges()) bounds.insert({range.begin, range.end});
  }
  std::vector<StoredStripe> stripes;
  for (auto bound = std::next(bounds.begin()); bound != bounds.end(); ++bound) {
    ColumnGroupSet groups;
    std::map<uint32_t, uint32_t> counts;
    for (const auto& [group, stored_rows] : disk)
      counts[group % job.column_group_count] += stored_rows.contains(*bound - 1) ? 1 : 0;
    for (const auto& [group, count] : counts)
      groups[group] = count != 0 && 2 * count >= job.group_count / job.column_group_count;
    const RangeSet pieces = rows.compute_intersection(RangeSet({*std::prev(bound), *bound}));
    for (const Range piece : pieces.get_ranges()) stripes.push_back({piece, groups});
  }
  return stripes;
}

ColumnGroupSet SimulatedWorker::find_stored_groups() const {
  const ParticipantState& state = participant_->get_state();
  if (cluster_.disks[machine_].empty() || !state.is_member()) return {};
  return find_common_groups(list_stored_stripes(state.plan->list_row_group_rows(*state.find_own_slot())));
}

bool SimulatedWorker::is_shared(RowRange shard) const {
  const ParticipantState* state = participant_ ? &participant_->get_state() : nullptr;
  return state != nullptr && state->plan && state->plan->find_row_member(shard.begin) != state->find_own_slot();
}

double SimulatedWorker::use_blocks(const TileLayout& tile, RowRange shard) {
  const double stored_cost = cluster_.options.stored_block_cost;
  if (!tile.column_group || stored_cost == 1) return 1;
  RangeSet& stored_rows = cluster_.disks[machine_][tile.group_index];
  const uint64_t built_row_count = RangeSet(shard).compute_difference(stored_rows).size();
  stored_rows.insert(shard);
  cluster_.built_row_count += built_row_count;
  const bool needs_order = built_row_count != 0 && is_shared(shard) && ordered_shards_.insert(shard).second;
  return std::lerp(stored_cost, 1, static_cast<double>(built_row_count) / static_cast<double>(shard.size())) +
         (needs_order ? cluster_.options.ordering_cost : 0);
}

double SimulatedWorker::compute_share(RowRange rows) const {
  const SimulationOptions& options = cluster_.options;
  const uint64_t share_count =
      std::min<uint64_t>(options.machine_count, options.job.row_count);  // A row is indivisible.
  return static_cast<double>(rows.size() * share_count) / static_cast<double>(options.job.row_count);
}

Seconds SimulatedWorker::draw_task_time(RowRange shard, double cost) {
  return cluster_.options.tile_seconds * cost * compute_share(shard) * slowdown * work_factor *
         (0.95 + cluster_.draw_number(0.1));
}

double SimulatedWorker::count_shard(RowRange shard) {
  const bool is_new = prepared_shards_.insert(shard).second;
  cluster_.prepared_shard_count += is_new ? 1 : 0;
  if (!is_new) return 1;
  return 1 + cluster_.options.job.shard_setup_cost / 2 * (is_shared(shard) ? cluster_.options.shared_setup_share : 1);
}

void SimulatedWorker::perform_action(const LookUpTiles& action) {
  const ModelJob& job = cluster_.options.job;
  const uint32_t step_index = action.token.step_index;
  const auto draw_hit = [&] {
    return static_cast<double>(mix_bits(mix_bits(cluster_.options.seed + machine_) + ++lookup_draw_count_) % 1000) <
           1000 * job.cached_share;
  };
  TilesLookedUp result{.awaits_other_job = draw_hit()};
  for (const TileTask& task : action.tasks) {
    TileLookup lookup{.tile_index = task.tile_index};
    for (uint32_t part = 0; part < ModelJob::kPartCount && job.cached_share > 0; ++part) {
      if (task.cached_parts.contains(part) || !draw_hit()) continue;
      lookup.parts.insert(part);
      lookup.entries.merge(job.compute_part(state_, task.tile_index, part));
    }
    if (action.owned_tiles.contains(task.tile_index) &&
        finalized_groups_.contains({step_index - 1, layouts_.at(step_index).tiles[task.tile_index].group_index})) {
      lookup.parts.insert(ModelJob::kOwnerStatePart);
      pinned_tiles_.emplace(step_index, task.tile_index);
    }
    if (!lookup.parts.empty()) result.tiles.push_back(std::move(lookup));
  }
  schedule_reply(0.001, [token = action.token, result](Participant& participant) {
    participant.handle_lookup_result(token, result);
  });
}

void SimulatedWorker::perform_action(const ComputeTile& action) {
  ++(action.is_stolen ? cluster_.stolen_task_count : cluster_.computed_tile_count);
  TileComputed result{action.task.tile_index, action.shards};
  std::vector<Seconds> shard_seconds;
  RangeSet readable_rows = list_readable_rows();
  const TileLayout tile = layouts_.at(action.token.step_index).tiles[action.task.tile_index];
  // A member gets the blocks of local files from the other members of its row group.
  if (const ParticipantState& state = participant_->get_state();
      tile.column_group && cluster_.options.replica_count != 0 && state.is_current(action.token) && state.is_member()) {
    readable_rows.insert(state.plan->list_row_group_rows(*state.find_own_slot()));
  }
  for (const RowRange shard : action.shards) {
    if (!RangeSet(shard).compute_difference(readable_rows).empty()) {
      throw SafetyViolation(fmt::format("machine={} cannot read rows {}", machine_, RangeSet(shard).to_string()));
    }
    shard_seconds.push_back(draw_task_time(shard, 1));
    result.partials.push_back(ModelJob::compute_partial(state_, action.task, shard));
  }
  // A task may return several sums.
  const size_t kept_count = result.tile_index % 4 == 0 && result.partials.size() > 1 ? 1 : 0;
  const Bytes sum = ModelJob::merge_partials(std::span(result.partials).subspan(kept_count));
  result.partials.resize(kept_count);
  result.partials.push_back(sum);
  const auto run_part = [=, this, table_seconds = cluster_.options.table_seconds * slowdown](size_t index) {
    const double setup_cost = count_shard(action.shards[index]) - 1;
    const double block_cost = use_blocks(tile, action.shards[index]);
    if (disk_slowdown != 1 && block_cost == cluster_.options.stored_block_cost && is_shared(action.shards[index])) {
      const Seconds seconds = shard_seconds[index] * block_cost;
      disk_reads_ = {.wait_seconds = seconds * (disk_slowdown - 1), .read_bytes = seconds};
    }
    return shard_seconds[index] * (setup_cost + block_cost) + (index == 0 ? table_seconds : 0);
  };
  enqueue_task(action.task.tile_index,
               {run_part, action.shards.size(), create_result_reply(action.token, std::move(result))});
}

void SimulatedWorker::perform_action(const BeginEpoch& action) {
  if (action.plan->get_member(action.slot).is_slow()) disk_meter_.record_demotion(get_meter_time());
}

void SimulatedWorker::perform_action(const ListWorkers& /*action*/) {
  schedule_store_request([&cluster = cluster_](bool is_answered) -> Event {
    if (!is_answered) return [](Participant&) {};
    return [workers = cluster.list_leased_workers()](Participant& participant) {
      participant.handle_worker_list(workers);
    };
  });
}

void SimulatedWorker::schedule_merge(Seconds delay, StepToken token, uint32_t tile_index, size_t partial_count,
                                     TaskResult result) {
  const Seconds seconds = cluster_.options.merge_seconds * static_cast<double>(partial_count) * slowdown;
  if (seconds == 0) return schedule_reply(delay, create_result_reply(token, std::move(result)));
  enqueue_task(tile_index, token, seconds, std::move(result));
}

void SimulatedWorker::perform_action(const MergeTile& action) {
  ++cluster_.merge_count;
  partial_memory_.record_inputs(action.token, action.task.tile_index, action.partials);
  schedule_merge(cluster_.draw_number(0.005), action.token, action.task.tile_index, action.partials.size(),
                 TileMerged{action.task.tile_index, ModelJob::merge_partials(action.partials)});
}

void SimulatedWorker::perform_action(const FinalizeTile& action) {
  const uint32_t step_index = action.token.step_index;
  const uint32_t tile_index = action.task.tile_index;
  if (action.task.cached_parts.contains(ModelJob::kOwnerStatePart) && !pinned_tiles_.contains({step_index, tile_index}))
    throw SafetyViolation(fmt::format("the owner lacks the state of tile_index={}", tile_index));
  TileResult result{cluster_.options.job.finalize_tile(action.task, action.partials)};
  if (cluster_.options.job.has_divergent_decisions && tile_index == 0)
    result.entries[ModelJob::kDivergentKey] = identity.api_address;
  if (cluster_.draw_number() < 0.9)
    finalized_groups_.emplace(step_index, layouts_.at(step_index).tiles[tile_index].group_index);
  ++cluster_.finalized_tile_count;
  if (participant_->get_state().history.get_saved_sums().find_sum(action.task) != nullptr)
    ++cluster_.continued_tile_count;
  cluster_.finished_tiles.emplace(step_index, action.task.tile_index);
  partial_memory_.record_inputs(action.token, action.task.tile_index, action.partials);
  schedule_merge(cluster_.draw_number(0.02), action.token, action.task.tile_index, action.partials.size(),
                 TileFinalized{action.task.tile_index, result});
}

void SimulatedWorker::perform_action(const ProbeSpeed& /*action*/) {
  if (!running_task_) enqueue_task(UINT32_MAX, {.run_part = [this](size_t) { return 0.05 * slowdown; }});
}

RangeSet SimulatedWorker::list_readable_rows() const {
  const SimulationOptions& options = cluster_.options;
  if (!has_files) return {};
  if (!options.readable_rows.empty()) return options.readable_rows.at(machine_);
  if (options.replica_count == 0) return RangeSet({0, options.job.row_count});
  RangeSet rows;
  for (size_t replica = 0; replica < options.replica_count; ++replica) {
    const size_t file = (machine_ + replica) % options.machine_count;
    rows.insert(Range{options.job.row_count * file / options.machine_count,
                      options.job.row_count * (file + 1) / options.machine_count});
  }
  return rows;
}

void SimulatedWorker::perform_action(const RequestAdmission& /*action*/) {
  if (is_busy) return schedule_reply(0, [](Participant& participant) { participant.handle_admission(std::nullopt); });
  Admission admission{.readable_rows = list_readable_rows()};
  if (!cluster_.disks[machine_].empty())
    admission.blocks = summarize_blocks(list_stored_stripes(RangeSet({0, cluster_.options.job.row_count})));
  admission.blocks.set_capacity_bytes(cluster_.options.block_capacity_bytes);
  admission.capacity.set_cache_bytes(uint64_t{6} << 30);
  admission.capacity.set_shard_rows(get_shard_rows());
  admission.capacity.set_credit_bytes(cluster_.options.window_tile_count * ModelJob::kPartialBytes);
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
      if (snapshot->latest_plan) snapshot->overdue_workers = cluster.list_overdue_workers();
      snapshot->has_crashed_reader = cluster.options.has_crashed_reader;
      snapshot->job.set_row_count(cluster.options.job.row_count);
      snapshot->job.set_column_count(1);
      snapshot->job.set_requested_worker_count(cluster.options.member_count != 0 ? cluster.options.member_count
                                                                                 : cluster.options.machine_count);
      if (!cluster.options.requests_worker_count) snapshot->job.clear_requested_worker_count();
      cluster.options.job.summarize_columns(snapshot->job);
      snapshot->job.set_keeps_blocks(cluster.options.stored_block_cost < 1);
      snapshot->job.set_moves_blocks(cluster.options.moves_blocks);
      snapshot->job.set_has_local_input(cluster.options.replica_count != 0);
    }
    return [snapshot](Participant& participant) { participant.handle_snapshot(snapshot); };
  });
}

void SimulatedWorker::perform_action(const StorePlan& action) {
  schedule_store_request([action, machine = machine_, &store = cluster_.store](bool is_answered) -> Event {
    if (is_answered && action.checkpoints) store.add_checkpoints(*action.checkpoints);
    const PlanPointer winner = store.plans.try_emplace(action.plan->get_epoch(), action.plan).first->second;
    if (store.handle_write) store.handle_write(machine);
    return [=](Participant& participant) { participant.handle_plan_stored(is_answered ? winner : nullptr); };
  });
}

void SimulatedWorker::perform_action(const StoreCheckpoints& action) {
  schedule_store_request([action, machine = machine_, &store = cluster_.store](bool is_answered) -> Event {
    if (is_answered) store.add_checkpoints(action);
    ++store.checkpoint_write_count;
    if (store.handle_write) store.handle_write(machine);
    return &Participant::handle_checkpoints_stored;
  });
}

void SimulatedWorker::perform_action(const LoadTileCheckpoint& action) {
  schedule_store_request([action, &store = cluster_.store](bool is_answered) -> Event {
    return [token = action.token, checkpoint = is_answered ? store.tile_checkpoints[action.decisions.get_checksum()]
                                                           : wire::TileCheckpoint()](Participant& participant) {
      participant.handle_tile_checkpoint(token, checkpoint);
    };
  });
}

void SimulatedWorker::perform_action(const CheckOutcome& /*action*/) {
  schedule_store_request([&store = cluster_.store](bool is_answered) -> Event {
    return is_answered && store.has_outcome ? &Participant::finish_job : &Participant::handle_absent_outcome;
  });
}

void SimulatedWorker::perform_action(const StoreOutcome& action) {
  const DecisionLog& decisions = participant_->get_state().history.get_decisions();
  cluster_.check_decisions(decisions);
  if (action.error || decisions.size() != cluster_.options.job.step_count) {
    throw SafetyViolation(fmt::format("outcome after {} decisions", decisions.size()));
  }
  if (!can_save) return;
  schedule_store_request([&store = cluster_.store](bool /*is_answered*/) -> Event {
    store.has_outcome = true;
    return &Participant::finish_job;
  });
}

}  // namespace exactsplit
