#include "worker/engine/step_executor.h"

#include "cache/heap.h"
#include "cache/memory_limit.h"
#include "common/computation_scope.h"
#include "common/stopwatch.h"
#include "input/io/file_reader.h"
#include "input/io/read_statistics.h"
#include "input/read_plan.h"
#include "shard/bin_source.h"
#include "shard/block_transfer.h"
#include "shard/shard_history.h"
#include "store/s3_client.h"
#include "worker/engine/block_loader.h"
#include "worker/engine/crash_reporter.h"
#include "worker/engine/placement_summary.h"
#include "worker/exchange/member_finder.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

// The local partial sums of a tile are merged whenever there are this many, so memory does not grow with the shard
// count.
constexpr size_t kLocalMergeCount = 8;

std::vector<ByteView> list_views(const std::vector<Bytes>& partials) { return {partials.begin(), partials.end()}; }

struct TaskTimes {
  double seconds = 0;  // Without the time that is lent to small jobs, which is no sign of a slow member.
  double input_wait_seconds = 0;
  double cpu_seconds = 0;
  BlockReadTotals block_reads;
};

// Returns the calling thread's times since its previous call.
TaskTimes take_task_times() {
  thread_local const Stopwatch stopwatch;
  thread_local TaskTimes totals;
  const TaskTimes previous = std::exchange(
      totals, {stopwatch.get_seconds() - Preemptor::suspended_seconds, InputWaitScope::get_thread_seconds(),
               get_thread_cpu_seconds(), BlockReader::get_thread_totals()});
  return {totals.seconds - previous.seconds,
          totals.input_wait_seconds - previous.input_wait_seconds,
          totals.cpu_seconds - previous.cpu_seconds,
          {totals.block_reads.wait_seconds - previous.block_reads.wait_seconds,
           totals.block_reads.size_bytes - previous.block_reads.size_bytes}};
}

std::shared_ptr<void> reserve_handler_memory(JobCache& cache, RowRange shard) {
  const std::optional<Reservation> reservation = cache.try_reserve(compute_thread_scratch_bytes(shard.size()));
  return reservation ? std::make_shared<Reservation>(*reservation) : nullptr;
}

// Encoding the manifest and the policy may take more than the state once more, so cached data makes what room it can.
std::optional<Reservation> reserve_output_memory(JobCache& cache) {
  for (uint64_t size_bytes = cache.get_state_bytes() / 2 * 3; size_bytes >= kMebibyte; size_bytes -= size_bytes / 8) {
    if (std::optional<Reservation> reservation = cache.try_reserve(size_bytes)) {
      trim_heap(size_bytes, cache.get_capacity_bytes());
      return reservation;
    }
  }
  return std::nullopt;
}

}  // namespace

struct StepExecutor::TileAccumulator {
  ComputeTile action;
  uint64_t generation = 0;
  std::weak_ptr<ReadPlan> read_plan;           // Empty for a stolen tile.
  std::weak_ptr<BlockLoader> block_loader;     // Likewise.
  std::vector<uint64_t> planned_task_indices;  // In read_plan, for each shard.
  RangeSet checked_rows;                       // The task checks the versions of their files.
  std::atomic<size_t> next_shard_index = 0;
  std::mutex mutex;
  size_t finished_shard_count = 0;
  std::vector<Bytes> partials;
};

StepExecutor::StepExecutor(EngineResources& resources, std::shared_ptr<JobLoader> loader, ExecutorCallbacks callbacks)
    : resources_(resources),
      loader_(std::move(loader)),
      callbacks_(std::move(callbacks)),
      exchange_(resources.exchange_dispatcher,
                {.job_key = loader_->get_job_id(),
                 .thread_count = resources.memory_budget.get_thread_count(),
                 .max_queued_bytes = resources.memory_budget.get_cache_bytes() / 64,
                 // Half of the time after which a member that completes no task is evicted.
                 .reply_timeout = 10 * resources.options.failure_timeout,
                 .replanning_timeout = 2 * resources.options.failure_timeout,
                 .run_handler = std::bind_front(&StepExecutor::run_handler, this),
                 .reserve_memory = std::bind_front(reserve_handler_memory, std::ref(loader_->get_cache()))}) {}

StepExecutor::~StepExecutor() {
  exchange_.end_step();
  exchange_.wait_for_handlers();
}

void StepExecutor::run_handler(const ExchangeHeader& request, const std::function<void()>& call) {
  const ReadingScope scope(loader_->get_job_id(), request.shard, loader_->get_definition().get_record_checksum());
  try {
    call();
  } catch (const std::exception& exception) {
    post_task_error({request.step.epoch, request.step.step_index, request.step.history_checksum}, exception,
                    request.shard);
    throw;
  }
}

template <typename Lock>
std::function<void()> StepExecutor::guard_task(typename Lock::mutex_type& mutex, StepToken token, RowRange shard,
                                               std::function<void()> work) {
  return [self = shared_from_this(), generation = generation_.load(), &mutex, token, shard, work = std::move(work)] {
    // An outdated task must not block a compute thread while the program advances.
    if (generation != self->generation_) return;
    try {
      const Lock lock(mutex);
      if (generation == self->generation_) work();
    } catch (const std::exception& exception) {
      self->post_task_error(token, exception, shard);
    }
  };
}

void StepExecutor::post_task_error(StepToken token, const std::exception& exception, RowRange shard) {
  if (dynamic_cast<const StepCancelledError*>(&exception) != nullptr) return;
  callbacks_.post_error(token, convert_to_error(exception), shard);
}

void StepExecutor::submit_task(Activity activity, StepToken token, const TileTask& task, RowRange shard,
                               std::function<void()> work, TaskRank rank) {
  auto timed_work = [this, work = std::move(work)] {
    take_task_times();
    work();
    record_task_times();
  };
  submit_untimed_task(activity, token, task, shard, std::move(timed_work), rank);
}

void StepExecutor::submit_untimed_task(Activity activity, StepToken token, const TileTask& task, RowRange shard,
                                       std::function<void()> work, TaskRank rank) {
  const ScanTask scan{activity == Activity::kCount ? task.scan_position : ScanPosition(),
                      rank == TaskRank::kIdleThread};
  // Lower tiles run first, so a tile is merged and scored while its counts are still in the CPU's cache.
  loader_->get_task_queue().submit_task(
      (uint64_t{static_cast<uint8_t>(rank)} << 32) + task.tile_index + 1,
      guard_task<std::shared_lock<std::shared_mutex>>(step_mutex_, token, shard, std::move(work)),
      {activity, task.tile_index}, scan);
}

void StepExecutor::record_task_times() {
  const TaskTimes times = take_task_times();
  const uint32_t thread_count = resources_.memory_budget.get_thread_count();
  task_seconds_ += times.seconds / thread_count;
  input_wait_seconds_ += times.input_wait_seconds / thread_count;
  resources_.speed_recorder.record_task({times.seconds - times.input_wait_seconds, times.block_reads.wait_seconds,
                                         static_cast<double>(times.block_reads.size_bytes)},
                                        times.cpu_seconds);
}

void StepExecutor::add_statistics(wire::MemberStatistics& statistics) const {
  statistics.set_bytes_sent(statistics.bytes_sent() + exchange_.get_sent_bytes(TrafficKind::kRowState) +
                            exchange_.get_sent_bytes(TrafficKind::kBlocks));
  statistics.set_block_bytes_sent(exchange_.get_sent_bytes(TrafficKind::kBlocks));
  statistics.set_task_seconds(task_seconds_);
  statistics.set_input_wait_seconds(input_wait_seconds_);
  statistics.set_stolen_task_seconds(stolen_task_seconds_);
  statistics.set_is_filling_cache(is_filling_cache_);
  const BlockCounters blocks = loader_->get_blocks().get_counters();
  statistics.set_block_bytes_read(blocks.read_bytes);
  statistics.set_block_bytes_written(blocks.written_bytes);
  if (const Dataset* dataset = loader_->get_dataset_loader().find_dataset()) {
    statistics.set_input_bytes_read(dataset->get_read_counters().byte_count);
    statistics.set_input_request_count(dataset->get_read_counters().request_count);
    statistics.set_is_input_throttled(dataset->is_remote() && dataset->get_storage().get_s3_client().is_throttled());
  }
}

void StepExecutor::cancel_tasks() {
  ++generation_;
  exchange_.end_step();
}

void StepExecutor::post_result(StepToken token, TaskResult result) const {
  callbacks_.post_reply([token, result = std::move(result)](Participant& participant) mutable {
    participant.handle_task_result(token, std::move(result));
  });
}

void StepExecutor::start_action(const BeginEpoch& action) {
  // Only the shard history uses the shards, and it may omit some.
  constexpr size_t kMaxShardCount = size_t{1} << 14;
  const auto shards = std::span(action.shards).first(std::min(action.shards.size(), kMaxShardCount));
  epoch_ = {action.plan, action.slot, {shards.begin(), shards.end()}};
  loader_->get_blocks().start_streaming(action.streaming_seconds);
  lookup_state_ = LookupState::kNone;
  is_cold_ = action.plan->get_member(action.slot).is_cold();
  if (action.plan->get_member(action.slot).is_slow()) resources_.speed_recorder.record_demotion();
  if (const auto& s3_client = resources_.options.storage.s3_client)
    request_rate_share_ = s3_client->divide_request_rate(action.plan->get_member_count());
}

void StepExecutor::start_action(PrepareStep action) {
  ++generation_;
  const uint64_t exchange_generation = exchange_.end_step();
  const StepToken token = action.token;
  resources_.event_loop.run_blocking(guard_task<std::lock_guard<std::mutex>>(
      preparation_mutex_, token, {}, [=, this, epoch = epoch_, action = std::move(action)] {
        slice_charge_.reset();
        PreparedStep step = prepare_step(epoch, action.decisions);
        step.has_room_for_slices =
            action.may_count_slices && try_reserve_slices(estimate_slice_memory(*epoch.plan, step.layout));
        // At width 1, a member asks only for rows that it has stolen, and can read.
        const bool shares_rows = epoch.plan->get_row_groups().get_width() > 1;
        exchange_.begin_step(
            exchange_generation, {token.epoch, token.step_index, epoch.plan->get_digest(), token.history_checksum},
            create_member_finder(epoch.plan, epoch.slot), shares_rows ? *find_unreadable_rows(*context_) : RangeSet());
        callbacks_.post_prepared_step(token, std::move(step));
      }));
}

void StepExecutor::begin_epoch(const BeginEpoch& epoch) {
  JobCache& cache = *context_->cache;
  shard_list_charge_.reset();
  shard_list_charge_ =
      cache.try_reserve(resources_.memory_budget.compute_shard_list_share(epoch.plan->count_rows(epoch.slot)));
  if (!is_caching_cheaper(*context_)) return;
  shard_history_ = ShardHistory::get_instance(cache);
  shard_history_->record_assignment(*context_, epoch.shards);
}

PreparedStep StepExecutor::prepare_step(const BeginEpoch& epoch, const DecisionLog& decisions) {
  replace_read_plan(nullptr);
  if (!context_) {
    context_ = loader_->load_context(*epoch.plan, epoch.slot);
    context_->exchange = &exchange_;
  }
  if (std::exchange(recorded_epoch_, epoch.plan->get_epoch()) != epoch.plan->get_epoch()) {
    begin_epoch(epoch);
  }
  if (!program_ || applied_checksums_ != decisions.get_checksums()) advance_program(decisions);
  if (!step_) return {};
  loader_->get_task_queue().set_scan_id(loader_->get_blocks().get_scan_id());
  StepLayout layout = step_->get_layout();
  reserve_large_tiles(layout);
  PreparedStep step{std::move(layout), std::bind_front(&Step::merge_entry, step_.get())};
  if (epoch.plan->get_member_count() > 1 &&
      std::ranges::any_of(step.layout.tiles, [](const TileLayout& tile) { return tile.column_group.has_value(); })) {
    step.stored_groups = find_common_groups(list_stored_stripes(resources_.block_store, *context_->dataset,
                                                                epoch.plan->get_content().job(),
                                                                epoch.plan->list_row_group_rows(epoch.slot)));
  }
  return step;
}

// The tiles are sized for the job's first members, which may have had more credit than this worker.
void StepExecutor::reserve_large_tiles(const StepLayout& layout) {
  large_tile_charge_.reset();
  uint64_t tile_bytes = 0;
  for (const TileLayout& tile : layout.tiles) tile_bytes = std::max(tile_bytes, tile.partial_bytes);
  const uint64_t size_bytes =
      resources_.memory_budget.compute_excess_tile_bytes(std::min(tile_bytes, context_->cluster.credit_bytes));
  if (size_bytes == 0) return;
  context_->cache->check_input_memory({.size_bytes = size_bytes,
                                       .subject = "partial sums, which are sized for its first workers,",
                                       .remedy = "submit it again"});
  large_tile_charge_ = context_->cache->try_reserve(size_bytes);
}

bool StepExecutor::try_reserve_slices(uint64_t size_bytes) {
  if (size_bytes != 0) slice_charge_ = context_->cache->try_reserve(size_bytes);
  return size_bytes == 0 || slice_charge_.has_value();
}

void StepExecutor::start_action(LookUpTiles action) {
  const StepToken token = action.token;
  // If the previous lookup left tiles to count, this one probably will.
  const auto counted_tiles = std::exchange(lookup_state_, LookupState::kStarted) == LookupState::kCounted &&
                                     epoch_.plan->get_row_groups().get_width() > 1
                                 ? announcement_
                                 : nullptr;
  submit_untimed_task(
      Activity::kFinalize, token, {}, {},
      [this, counted_tiles, generation = generation_.load(), action = std::move(action)] {
        take_task_times();
        // First, so that the lookup finds all that the other job has finished by then.
        const OtherJobWait wait = step_->check_other_jobs(action.tasks);
        const bool awaits_other_job = wait != OtherJobWait::kNone;
        TilesLookedUp result{std::vector<TileLookup>(action.tasks.size()), awaits_other_job};
        context_->task_runner->run_parallel(action.tasks.size(), [&](size_t index) {
          if (generation != generation_) return;
          const TileTask& task = action.tasks[index];
          take_task_times();
          result.tiles[index] = step_->look_up_tile(task, action.owned_tiles.contains(task.tile_index));
          result.tiles[index].tile_index = task.tile_index;
          if (!result.tiles[index].entries.empty()) record_task_times();
        });
        std::erase_if(result.tiles, [](const TileLookup& tile) { return tile.parts.empty(); });
        callbacks_.post_reply([token = action.token, result = std::move(result)](Participant& participant) {
          participant.handle_lookup_result(token, result);
        });
        if (counted_tiles && !awaits_other_job) step_->prefetch_row_state(counted_tiles->shards);
        // Recorded time counts as progress. A wait is none, unless the other job works on what this one lacks.
        if (wait != OtherJobWait::kIdle) record_task_times();
      });
}

void StepExecutor::start_action(AnnounceTiles action) {
  announcement_ = std::make_shared<const AnnounceTiles>(std::move(action));
  if (lookup_state_ == LookupState::kStarted) lookup_state_ = LookupState::kCounted;
  next_planned_task_index_ = 0;
  is_filling_cache_ = false;
  const size_t shard_count = announcement_->shards.size();
  const auto list_reads = [step = step_.get(), tiles = announcement_, plan = epoch_.plan, slot = epoch_.slot](
                              uint32_t tile_index, RowRange shard) {
    const bool is_counted = tiles->shared_tiles.contains(tile_index) || plan->find_row_member(shard.begin) == slot;
    return is_counted ? step->list_reads(tile_index, shard) : ColumnReads();
  };
  const auto list_task_reads = [list_reads, tiles = announcement_, shard_count](uint64_t task_index) {
    return list_reads(tiles->tile_indices[task_index / shard_count], tiles->shards[task_index % shard_count]);
  };
  const Dataset& dataset = *context_->dataset;
  const auto& [tile_indices, shards, shared_tiles] = *announcement_;
  // A loader finishes no tile until it has built all of its blocks, which may outlast the member.
  const bool may_load = dataset.is_remote() && !loader_->get_blocks().is_streaming();
  const auto* loading = may_load ? dynamic_cast<const BlockLoading*>(step_.get()) : nullptr;
  replace_read_plan(std::make_shared<ReadPlan>(dataset, tile_indices.size() * shard_count, list_task_reads),
                    loading != nullptr
                        ? std::make_shared<BlockLoader>(dataset, *loading, tile_indices, shards, list_reads)
                        : nullptr);
}

// The previous plan and loader are destroyed after the lock is released.
void StepExecutor::replace_read_plan(std::shared_ptr<ReadPlan> plan, std::shared_ptr<BlockLoader> block_loader) {
  const std::lock_guard lock(read_plan_mutex_);
  read_plan_.swap(plan);
  block_loader_.swap(block_loader);
}

// A new program replays all decisions after an exception, which leaves program_ null, and after a change of history.
void StepExecutor::advance_program(const DecisionLog& decisions) {
  exchange_.wait_for_handlers();
  const std::lock_guard lock(step_mutex_);
  std::unique_ptr<JobProgram> program = std::move(program_);
  if (!program || decisions.count_common_decisions(applied_checksums_) < applied_checksums_.size()) {
    step_.reset();
    program.reset();
    applied_checksums_.clear();
    program = create_program(*context_);
    step_ = program->create_step();
  }
  for (size_t step_index = applied_checksums_.size(); step_index < decisions.size(); ++step_index) {
    const StepLayout layout = step_ ? std::exchange(step_, nullptr)->get_layout() : StepLayout();
    program->apply_decision(decisions.decode_entries(step_index, layout));
    step_ = program->create_step();
  }
  applied_checksums_ = decisions.get_checksums();
  program_ = std::move(program);
}

void StepExecutor::start_action(ComputeTile action) {
  if (action.shards.empty()) return post_result(action.token, TileComputed{action.task.tile_index});
  const auto accumulator = std::make_shared<TileAccumulator>(std::move(action), generation_.load());
  if (const std::lock_guard lock(read_plan_mutex_); read_plan_ && !accumulator->action.is_stolen) {
    accumulator->read_plan = read_plan_;
    accumulator->block_loader = block_loader_;
    accumulator->planned_task_indices = select_planned_tasks(accumulator->action, *read_plan_);
  }
  accumulator->checked_rows = select_checked_rows(accumulator->action);
  submit_shard_loop(accumulator, TaskRank::kTile);
}

// A holder may be unable to see the files of other members, so each checks its own in its first task. That task may be
// stolen, so a thief that reads the files checks them too. Every job validates its rows in such a tile.
RangeSet StepExecutor::select_checked_rows(const ComputeTile& action) const {
  const bool is_wide = epoch_.plan->get_row_groups().get_width() > 1;
  const bool is_shared = is_wide && !action.is_stolen;
  if (action.task.tile_index != (is_shared ? announcement_->tile_indices.front() : 0)) return {};
  if (is_wide && action.is_stolen && step_->get_layout().tiles.front().column_group) return {};
  RangeSet rows;
  for (const RowRange range : is_shared ? epoch_.plan->list_rows(epoch_.slot) : action.shards) rows.insert(range);
  return rows;
}

std::vector<uint64_t> StepExecutor::select_planned_tasks(const ComputeTile& action, ReadPlan& read_plan) {
  const auto& [tile_indices, shards, shared_tiles] = *announcement_;
  const uint64_t first_task_index =
      (std::ranges::lower_bound(tile_indices, action.task.tile_index) - tile_indices.begin()) * shards.size();
  std::vector<uint64_t> task_indices;
  for (size_t index = 0; index < shards.size() && task_indices.size() < action.shards.size(); ++index) {
    if (shards[index] != action.shards[task_indices.size()]) continue;
    task_indices.push_back(first_task_index + index);
    read_plan.skip_tasks({std::exchange(next_planned_task_index_, task_indices.back() + 1), task_indices.back()});
  }
  return task_indices;
}

// One thread sums all shards of a tile, unless others have nothing else to do.
void StepExecutor::submit_shard_loop(const std::shared_ptr<TileAccumulator>& accumulator, TaskRank rank,
                                     bool is_continuation) {
  const ComputeTile& action = accumulator->action;
  const auto run_loop = [=, this] {
    if (!load_blocks(accumulator, rank, is_continuation)) return;
    const size_t shard_index = accumulator->next_shard_index++;
    const size_t shard_count = accumulator->action.shards.size();
    // The task that submitted this one may have been outdated already.
    if (shard_index >= shard_count || accumulator->generation != generation_) return;
    if (shard_index + 1 < shard_count && !is_continuation) submit_shard_loop(accumulator, TaskRank::kIdleThread);
    if (!sum_shards(shard_index, *accumulator)) submit_shard_loop(accumulator, rank, /*is_continuation=*/true);
  };
  submit_task(action.is_stolen ? Activity::kStolen : Activity::kCount, action.token, action.task, {}, run_loop, rank);
}

bool StepExecutor::load_blocks(const std::shared_ptr<TileAccumulator>& accumulator, TaskRank rank,
                               bool is_continuation) {
  const std::shared_ptr<BlockLoader> block_loader = accumulator->block_loader.lock();
  if (!block_loader || accumulator->generation != generation_ || !block_loader->has_tasks()) return true;
  is_filling_cache_ = true;  // A thief would read the same bytes again, in small requests.
  if (!is_continuation) submit_shard_loop(accumulator, TaskRank::kIdleThread);
  bool has_failed = false;
  const auto run_work = [&](RowRange shard, const std::function<void()>& work) {
    try {
      const ReadingScope scope(loader_->get_job_id(), shard, loader_->get_definition().get_record_checksum());
      work();
    } catch (const std::exception& exception) {
      post_task_error(accumulator->action.token, exception, shard);
      has_failed = true;
    }
  };
  for (const Stopwatch stopwatch; block_loader->has_tasks();) {
    block_loader->run_next_task(run_work);
    if (has_failed || accumulator->generation != generation_) return false;
    record_task_times();
    if (loader_->get_task_queue().should_release_thread(stopwatch.get_seconds())) {
      submit_shard_loop(accumulator, rank, /*is_continuation=*/true);
      return false;
    }
  }
  return true;
}

bool StepExecutor::sum_shards(size_t first_shard_index, TileAccumulator& accumulator) {
  const ComputeTile& action = accumulator.action;
  const Stopwatch stopwatch;
  const std::unique_ptr<PartialBuilder> builder = step_->create_builder(action.task);
  builder->announce_shards(std::span(action.shards).subspan(first_shard_index));
  size_t shard_count = 0;
  bool is_preempted = false;
  for (size_t index = first_shard_index; index < action.shards.size(); index = accumulator.next_shard_index++) {
    if (accumulator.generation != generation_) return true;
    try {
      add_partial(add_shard(index, accumulator, *builder), accumulator, kLocalMergeCount);
    } catch (const std::exception& exception) {
      post_task_error(action.token, exception, action.shards[index]);
      return true;
    }
    ++shard_count;
    // One tile may take hours, so each shard counts as progress.
    record_task_times();
    is_preempted = accumulator.next_shard_index < action.shards.size() &&
                   loader_->get_task_queue().should_release_thread(stopwatch.get_seconds());
    if (is_preempted) break;
  }
  // A tile that waits for a thread holds one partial sum.
  add_partial(builder->flush(), accumulator, is_preempted ? 2 : kLocalMergeCount);

  const uint32_t thread_count = resources_.memory_budget.get_thread_count();
  const std::lock_guard lock(accumulator.mutex);
  if (action.is_stolen) stolen_task_seconds_ += stopwatch.get_seconds() / thread_count;
  accumulator.finished_shard_count += shard_count;
  if (accumulator.finished_shard_count != action.shards.size()) return !is_preempted;
  post_result(action.token, TileComputed{action.task.tile_index, action.shards, std::move(accumulator.partials)});
  return true;
}

std::optional<Bytes> StepExecutor::add_shard(size_t shard_index, const TileAccumulator& accumulator,
                                             PartialBuilder& builder) {
  const ComputeTile& action = accumulator.action;
  const RowRange shard = action.shards[shard_index];
  const ReadingScope scope(loader_->get_job_id(), shard, loader_->get_definition().get_record_checksum());
  std::shared_ptr<ReadPlan> read_plan = accumulator.read_plan.lock();
  if (is_cold_ && read_plan && !is_filling_cache_ && !step_->list_reads(action.task.tile_index, shard).empty()) {
    is_filling_cache_ = true;
  }
  // Only the leader of a shared scan reads ahead. The others would fetch bytes whose blocks it is about to build.
  if (read_plan && TaskQueue::is_following()) {
    const uint64_t task_index = accumulator.planned_task_indices.at(shard_index);
    read_plan->skip_tasks({task_index, task_index + 1});
    std::exchange(read_plan, nullptr)->discard_planned_reads();
  }
  const PlannedReads reads = read_plan
                                 ? read_plan->start_task(accumulator.planned_task_indices.at(shard_index))
                                 : context_->dataset->prefetch_reads(step_->list_reads(action.task.tile_index, shard));
  const size_t next_index = accumulator.next_shard_index;
  auto partial = builder.add_shard(shard, next_index < action.shards.size() ? action.shards[next_index] : RowRange());
  // Once a step, so that cached bins do not hide a changed file. An S3 object that was just read needs no request.
  if (accumulator.checked_rows.contains(shard.begin)) context_->dataset->check_versions(shard);
  return partial;
}

void StepExecutor::add_partial(std::optional<Bytes> partial, TileAccumulator& accumulator, size_t merge_count) {
  if (!partial) return;
  std::unique_lock lock(accumulator.mutex);
  accumulator.partials.push_back(std::move(*partial));
  if (accumulator.partials.size() < merge_count) return;
  const std::vector<Bytes> partials = std::exchange(accumulator.partials, {});
  lock.unlock();
  add_partial(step_->merge_partials(accumulator.action.task, list_views(partials)), accumulator, kLocalMergeCount);
}

void StepExecutor::start_action(MergeTile action) {
  submit_task(Activity::kMerge, action.token, action.task, {},
              [this, token = action.token, task = action.task, partials = std::move(action.partials)] {
                post_result(token, TileMerged{task.tile_index, step_->merge_partials(task, list_views(partials))});
              });
}

void StepExecutor::start_action(FinalizeTile action) {
  submit_task(Activity::kFinalize, action.token, action.task, {},
              [this, token = action.token, task = action.task, partials = std::move(action.partials)] {
                // Exact scoring and the solver of `constraints` can take minutes.
                const ComputationScope scope([this] {
                  // Yields to urgent jobs, and throws once the job has ended on this worker.
                  loader_->get_task_queue().run_parallel(1, [this](size_t) { record_task_times(); });
                });
                post_result(token, TileFinalized{task.tile_index, step_->finalize_tile(task, list_views(partials))});
              });
}

// A probe is no progress of the job, so it does not count as task time.
void StepExecutor::start_action(ProbeSpeed /*action*/) {
  if (unfinished_probe_count_ != 0) return;
  const uint32_t thread_count = resources_.memory_budget.get_thread_count();
  unfinished_probe_count_ = thread_count;
  for (uint32_t index = 0; index < thread_count; ++index) {
    const auto probe = [self = shared_from_this()] {
      take_task_times();
      run_speed_probe();
      const TaskTimes times = take_task_times();
      self->resources_.speed_recorder.record_task({times.seconds}, times.cpu_seconds);
      --self->unfinished_probe_count_;
    };
    loader_->get_task_queue().submit_task(UINT64_MAX, probe, {Activity::kPeerWait});
  }
}

JobOutput StepExecutor::build_output() {
  const std::lock_guard lock(preparation_mutex_);
  const std::optional<Reservation> reservation = reserve_output_memory(*context_->cache);
  return program_->build_output();
}

}  // namespace exactsplit
