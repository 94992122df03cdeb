#pragma once

#include <atomic>
#include <memory>
#include <shared_mutex>
#include <vector>

#include "protocol/participant.h"
#include "worker/engine/job_loader.h"
#include "worker/exchange/job_exchange.h"

namespace exactsplit {

class BlockLoader;
class ReadPlan;
class ShardHistory;

// Receives the results of a StepExecutor's tasks, on the tasks' threads.
struct ExecutorCallbacks {
  std::function<void(std::function<void(Participant&)> reply)> post_reply;
  std::function<void(StepToken token, PreparedStep step)> post_prepared_step;
  // `shard` is empty unless the task read rows.
  std::function<void(StepToken token, const Error& error, RowRange shard)> post_error;
};

// Runs the tasks that a Participant requests on the job's program. The start methods are called from one thread, and
// return at once. Tasks of an earlier step or epoch are skipped. Running tasks keep the executor alive.
class StepExecutor : public std::enable_shared_from_this<StepExecutor> {
 public:
  StepExecutor(EngineResources& resources, std::shared_ptr<JobLoader> loader, ExecutorCallbacks callbacks);
  ~StepExecutor();

  void start_action(const BeginEpoch& action);
  void start_action(CancelTasks /*action*/) { cancel_tasks(); }
  void start_action(PrepareStep action);
  void start_action(LookUpTiles action);
  void start_action(AnnounceTiles action);
  void start_action(ComputeTile action);
  void start_action(MergeTile action);
  void start_action(FinalizeTile action);
  void start_action(ProbeSpeed action);
  void cancel_tasks();

  // Blocks. Call it after the last step was prepared.
  JobOutput build_output();

  // Sets the times of all tasks, and the counts of their reads. Thread-safe.
  void add_statistics(wire::MemberStatistics& statistics) const;

  [[nodiscard]] const JobExchange& get_exchange() const { return exchange_; }

 private:
  struct TileAccumulator;
  // Of the epoch's latest lookup.
  enum class LookupState : uint8_t { kNone, kStarted, kCounted };
  // Tasks start in the order of their ranks, and then of their tiles.
  enum class TaskRank : uint8_t { kTile, kIdleThread };

  // Returns a function that runs `work` under `mutex` unless it is outdated by then, and posts its error.
  template <typename Lock>
  std::function<void()> guard_task(typename Lock::mutex_type& mutex, StepToken token, RowRange shard,
                                   std::function<void()> work);
  void submit_task(Activity activity, StepToken token, const TileTask& task, RowRange shard, std::function<void()> work,
                   TaskRank rank = TaskRank::kTile);
  // The same, for work that calls record_task_times itself.
  void submit_untimed_task(Activity activity, StepToken token, const TileTask& task, RowRange shard,
                           std::function<void()> work, TaskRank rank = TaskRank::kTile);
  void post_task_error(StepToken token, const std::exception& exception, RowRange shard);
  void run_handler(const ExchangeHeader& request, const std::function<void()>& call);
  void record_task_times();
  void post_result(StepToken token, TaskResult result) const;
  [[nodiscard]] RangeSet select_checked_rows(const ComputeTile& action) const;
  // Returns the ReadPlan's task index for each shard of `action`, and skips the announced tasks that it omits.
  std::vector<uint64_t> select_planned_tasks(const ComputeTile& action, ReadPlan& read_plan);
  void submit_shard_loop(const std::shared_ptr<TileAccumulator>& accumulator, TaskRank rank,
                         bool is_continuation = false);
  // Runs the remaining tasks of the tile's BlockLoader. Returns false if the tile must not continue in this task.
  bool load_blocks(const std::shared_ptr<TileAccumulator>& accumulator, TaskRank rank, bool is_continuation);
  // Returns false if it has left shards of the tile, so that another job gets the thread.
  bool sum_shards(size_t first_shard_index, TileAccumulator& accumulator);
  std::optional<Bytes> add_shard(size_t shard_index, const TileAccumulator& accumulator, PartialBuilder& builder);
  void add_partial(std::optional<Bytes> partial, TileAccumulator& accumulator, size_t merge_count);
  void begin_epoch(const BeginEpoch& epoch);
  PreparedStep prepare_step(const BeginEpoch& epoch, const DecisionLog& decisions);
  void reserve_large_tiles(const StepLayout& layout);
  // Returns whether there is room for `size_bytes` of saved sums.
  bool try_reserve_slices(uint64_t size_bytes);
  void replace_read_plan(std::shared_ptr<ReadPlan> plan, std::shared_ptr<BlockLoader> block_loader = nullptr);
  void advance_program(const DecisionLog& decisions);

  EngineResources& resources_;
  std::shared_ptr<JobLoader> loader_;
  ExecutorCallbacks callbacks_;
  JobExchange exchange_;
  BeginEpoch epoch_;
  std::atomic<uint64_t> generation_ = 0;  // Increases whenever earlier tasks become outdated.
  std::atomic<double> task_seconds_ = 0;
  std::atomic<double> input_wait_seconds_ = 0;
  std::atomic<double> stolen_task_seconds_ = 0;
  std::atomic<bool> is_cold_ = false;           // As in wire::Member.
  std::atomic<bool> is_filling_cache_ = false;  // As in wire::MemberStatistics.
  std::atomic<uint32_t> unfinished_probe_count_ = 0;
  std::shared_ptr<const AnnounceTiles> announcement_;
  LookupState lookup_state_ = LookupState::kNone;
  uint64_t next_planned_task_index_ = 0;  // Earlier tasks of read_plan_ have started or were skipped.

  std::mutex read_plan_mutex_;
  std::shared_ptr<ReadPlan> read_plan_;        // Of announcement_. Tasks are numbered by tile, and then by shard.
  std::shared_ptr<BlockLoader> block_loader_;  // Of announcement_, if the input is on S3.

  std::mutex preparation_mutex_;  // Held for every use of program_.
  std::shared_mutex step_mutex_;  // Shared by tasks. Exclusive while the program advances.
  std::optional<JobContext> context_;
  std::shared_ptr<ShardHistory> shard_history_;  // Referenced, so that the job does not evict it.
  std::optional<Reservation> shard_list_charge_;
  uint64_t recorded_epoch_ = 0;  // In the last two.
  std::optional<Reservation> large_tile_charge_;
  std::optional<Reservation> slice_charge_;
  std::shared_ptr<void> request_rate_share_;  // Used only on the event loop.
  std::unique_ptr<JobProgram> program_;
  std::unique_ptr<Step> step_;
  std::vector<uint64_t> applied_checksums_;  // DecisionLog::get_checksums of the decisions that program_ has applied.
};

}  // namespace exactsplit
