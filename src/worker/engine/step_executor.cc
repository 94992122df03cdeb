#include "worker/engine/step_executor.h"

#include "common/stopwatch.h"
#include "input/io/read_statistics.h"
#include "input/read_plan.h"
#include "worker/engine/crash_reporter.h"

namespace exactsplit {
namespace {

// A tile's local partial sums are merged whenever there are this many, so memory does not grow with the shard count.
constexpr size_t kLocalMergeCount = 8;

std::vector<ByteView> list_views(const std::vector<Bytes>& partials) { return {partials.begin(), partials.end()}; }

}  // namespace

struct StepExecutor::TileAccumulator {
  std::shared_ptr<const std::vector<RowRange>> shards;
  uint64_t generation = 0;
  std::weak_ptr<ReadPlan> read_plan;
  std::atomic<size_t> next_shard_index = 0;
  std::mutex mutex;
  size_t pending_shard_count = 0;
  std::vector<Bytes> partials;
  double seconds = 0;
};

struct StepExecutor::StolenBatch {
  ComputeStolenTasks action;
  std::mutex mutex;
  std::optional<PlannedReads> reads;
};

StepExecutor::StepExecutor(EngineResources& resources, std::shared_ptr<JobLoader> loader, ExecutorCallbacks callbacks)
    : resources_(resources), loader_(std::move(loader)), callbacks_(std::move(callbacks)) {}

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
      self->callbacks_.post_error(token, convert_to_error(exception), shard);
    }
  };
}

void StepExecutor::submit_task(StepToken token, const TileTask& task, RowRange shard, std::function<void()> work) {
  auto timed_work = [this, work = std::move(work)] {
    const Stopwatch stopwatch;
    const double initial_wait_seconds = InputWaitScope::get_thread_seconds();
    work();
    const uint32_t thread_count = resources_.memory_budget.get_thread_count();
    task_seconds_ += stopwatch.get_seconds() / thread_count;
    input_wait_seconds_ += (InputWaitScope::get_thread_seconds() - initial_wait_seconds) / thread_count;
  };
  // Lower tiles run first, so a tile is merged and scored while its counts are still in the CPU's cache.
  loader_->get_task_queue().submit_task(
      uint64_t{task.tile_index} + 1,
      guard_task<std::shared_lock<std::shared_mutex>>(step_mutex_, token, shard, std::move(timed_work)));
}

void StepExecutor::add_statistics(wire::MemberStatistics& statistics) const {
  statistics.set_task_seconds(task_seconds_);
  statistics.set_input_wait_seconds(input_wait_seconds_);
  statistics.set_stolen_task_seconds(stolen_task_seconds_);
  if (const Dataset* dataset = loader_->find_dataset()) {
    statistics.set_input_bytes_read(dataset->get_read_counters().byte_count);
    statistics.set_input_request_count(dataset->get_read_counters().request_count);
  }
}

void StepExecutor::cancel_tasks() { ++generation_; }

void StepExecutor::post_result(StepToken token, TaskResult result) const {
  callbacks_.post_reply([token, result = std::move(result)](Participant& participant) mutable {
    participant.handle_task_result(token, std::move(result));
  });
}

void StepExecutor::start_action(const BeginEpoch& action) {
  epoch_ = action;
  shards_ = std::make_shared<const std::vector<RowRange>>(action.shards);
}

void StepExecutor::start_action(PrepareStep action) {
  ++generation_;
  next_tile_index_ = 0;
  const StepToken token = action.token;
  resources_.event_loop.run_blocking(guard_task<std::lock_guard<std::mutex>>(
      preparation_mutex_, token, {},
      [this, token, epoch = epoch_, shards = shards_, decisions = std::move(action.decisions)] {
        callbacks_.post_prepared_step(token, prepare_step(epoch, shards, decisions));
      }));
}

PreparedStep StepExecutor::prepare_step(const BeginEpoch& epoch,
                                        const std::shared_ptr<const std::vector<RowRange>>& shards,
                                        const DecisionLog& decisions) {
  replace_read_plan(nullptr);
  if (!context_) context_ = loader_->load_context(*epoch.plan, epoch.slot);
  if (!program_ || applied_decision_count_ < decisions.size()) advance_program(decisions);
  if (!step_) return {};
  StepLayout layout = step_->get_layout();
  const auto list_reads = [step = step_.get(), shards](uint64_t task_index) {
    return step->list_reads(task_index / shards->size(), (*shards)[task_index % shards->size()]);
  };
  replace_read_plan(std::make_shared<ReadPlan>(*context_->dataset, layout.tiles.size() * shards->size(), list_reads));
  return {std::move(layout), std::bind_front(&Step::merge_entry, step_.get())};
}

// The previous plan is destroyed after the lock is released.
void StepExecutor::replace_read_plan(std::shared_ptr<ReadPlan> plan) {
  const std::lock_guard lock(read_plan_mutex_);
  read_plan_.swap(plan);
}

// After an exception program_ is null, so the next call replays all decisions on a new program.
void StepExecutor::advance_program(const DecisionLog& decisions) {
  const std::lock_guard lock(step_mutex_);
  std::unique_ptr<JobProgram> program = std::move(program_);
  if (!program) {
    applied_decision_count_ = 0;
    program = create_program(*context_);
    step_ = program->create_step();
  }
  for (; applied_decision_count_ < decisions.size(); ++applied_decision_count_) {
    step_.reset();
    program->apply_decision(decode_decision(*decisions[applied_decision_count_]));
    step_ = program->create_step();
  }
  program_ = std::move(program);
}

void StepExecutor::start_action(const ComputeTile& action) {
  const auto accumulator = std::make_shared<TileAccumulator>(shards_, generation_.load());
  accumulator->pending_shard_count = shards_->size() - action.skipped_shards.size();
  if (accumulator->pending_shard_count == 0) post_result(action.token, TileComputed{action.task.tile_index});
  if (const std::lock_guard lock(read_plan_mutex_); read_plan_) {
    accumulator->read_plan = read_plan_;
    const uint64_t first_task_index = action.task.tile_index * shards_->size();
    read_plan_->skip_tasks({next_tile_index_ * shards_->size(), first_task_index});
    for (const Range& indices : action.skipped_shards.get_ranges()) {
      read_plan_->skip_tasks({first_task_index + indices.begin, first_task_index + indices.end});
    }
  }
  next_tile_index_ = action.task.tile_index + 1;
  for (uint32_t index = 0; index < resources_.memory_budget.get_thread_count(); ++index) {
    submit_next_shard(action, accumulator);
  }
}

// A task submits the next one when it starts, so the queue's memory does not grow with the shard count.
void StepExecutor::submit_next_shard(const ComputeTile& action, const std::shared_ptr<TileAccumulator>& accumulator) {
  size_t index = accumulator->next_shard_index++;
  while (action.skipped_shards.contains(index)) index = accumulator->next_shard_index++;
  if (index >= accumulator->shards->size()) return;
  const RowRange shard = (*accumulator->shards)[index];
  submit_task(action.token, action.task, shard, [=, this] {
    // The task that submitted this one may have been outdated already.
    if (accumulator->generation != generation_) return;
    submit_next_shard(action, accumulator);
    compute_shard(action, index, *accumulator);
  });
}

void StepExecutor::compute_shard(const ComputeTile& action, size_t shard_index, TileAccumulator& accumulator) {
  const RowRange shard = (*accumulator.shards)[shard_index];
  const Stopwatch stopwatch;
  const double initial_wait_seconds = InputWaitScope::get_thread_seconds();
  Bytes partial;
  {
    const ReadingScope scope(loader_->get_job_id(), shard);
    const std::shared_ptr<ReadPlan> read_plan = accumulator.read_plan.lock();
    const PlannedReads reads =
        read_plan ? read_plan->start_task(action.task.tile_index * accumulator.shards->size() + shard_index)
                  : PlannedReads();
    // Once a step, so that cached bins do not hide a changed file.
    if (action.task.tile_index == 0) context_->dataset->check_versions(shard);
    partial = step_->compute_partial(action.task, shard);
  }
  std::unique_lock lock(accumulator.mutex);
  accumulator.partials.push_back(std::move(partial));
  if (accumulator.partials.size() >= kLocalMergeCount) {
    const std::vector<Bytes> partials = std::exchange(accumulator.partials, {});
    lock.unlock();
    Bytes merged = step_->merge_partials(action.task, list_views(partials));
    lock.lock();
    accumulator.partials.push_back(std::move(merged));
  }
  const double wait_seconds = InputWaitScope::get_thread_seconds() - initial_wait_seconds;
  accumulator.seconds += (stopwatch.get_seconds() - wait_seconds) / resources_.memory_budget.get_thread_count();
  if (--accumulator.pending_shard_count != 0) return;
  post_result(action.token, TileComputed{action.task.tile_index, std::move(accumulator.partials), accumulator.seconds});
}

void StepExecutor::start_action(ComputeStolenTasks action) {
  const auto batch = std::make_shared<StolenBatch>(std::move(action));
  for (const TileTask& task : batch->action.tasks) {
    submit_task(batch->action.token, task, batch->action.shard, [=, this] { compute_stolen_task(*batch, task); });
  }
}

void StepExecutor::compute_stolen_task(StolenBatch& batch, const TileTask& task) {
  const RowRange shard = batch.action.shard;
  const Stopwatch stopwatch;
  const ReadingScope scope(loader_->get_job_id(), shard);
  if (const std::lock_guard lock(batch.mutex); !batch.reads) {
    ColumnReads reads;
    for (const TileTask& batch_task : batch.action.tasks) {
      std::ranges::move(step_->list_reads(batch_task.tile_index, shard), std::back_inserter(reads));
    }
    batch.reads = context_->dataset->prefetch_reads(reads);
  }
  StolenTaskComputed result{task.tile_index, step_->compute_partial(task, shard)};
  result.seconds = stopwatch.get_seconds() / resources_.memory_budget.get_thread_count();
  stolen_task_seconds_ += result.seconds;
  post_result(batch.action.token, std::move(result));
}

// Another member waits for shard state, so it has the priority of the first tile.
void StepExecutor::start_action(const ExportShardState& action) {
  submit_task(action.token, {}, action.shard, [this, action] {
    post_result(action.token, ShardStateExported{action.shard, step_->export_shard_state(action.shard)});
  });
}

void StepExecutor::start_action(ImportShardState action) {
  submit_task(action.token, {}, action.shard,
              [this, token = action.token, shard = action.shard, state = std::move(action.state)] {
                step_->import_shard_state(shard, state);
                post_result(token, ShardStateImported{});
              });
}

void StepExecutor::start_action(MergeTile action) {
  submit_task(action.token, action.task, {},
              [this, token = action.token, task = action.task, partials = std::move(action.partials)] {
                post_result(token, TileMerged{task.tile_index, step_->merge_partials(task, list_views(partials))});
              });
}

void StepExecutor::start_action(FinalizeTile action) {
  submit_task(action.token, action.task, {},
              [this, token = action.token, task = action.task, partials = std::move(action.partials)] {
                post_result(token, TileFinalized{task.tile_index, step_->finalize_tile(task, list_views(partials))});
              });
}

JobOutput StepExecutor::build_output() {
  const std::lock_guard lock(preparation_mutex_);
  return program_->build_output();
}

}  // namespace exactsplit
