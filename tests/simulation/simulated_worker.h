#pragma once

#include <memory>
#include <set>

#include "protocol/membership/disk_meter.h"
#include "protocol/membership/speed_meter.h"
#include "protocol/placement/block_summary.h"
#include "simulation/partial_memory.h"
#include "simulation/simulated_cluster.h"

namespace exactsplit {

// One incarnation of a worker. Performs its Participant's actions on the model job, network and store.
class SimulatedWorker : public std::enable_shared_from_this<SimulatedWorker> {
 public:
  SimulatedWorker(SimulatedCluster& cluster, size_t machine, Incarnation incarnation);

  void start_timers();
  void accept_job();
  // The duplicates of a message share `received`, and the last one to be handled moves from it.
  void receive_message(std::shared_ptr<ReceivedMessage> received);
  void report_connection_failure(Incarnation peer, bool is_terminated);
  void drain_worker();
  // As a job of a higher priority does. Has no effect unless the worker is a member.
  void suspend_job();
  // Continues as the process `previous` of another cluster, `idle_seconds` after that cluster's current time.
  void copy_speeds(const SimulatedWorker& previous, Seconds idle_seconds);
  // Queues one bulk message, and returns the time until it has been sent.
  Seconds reserve_uplink();
  [[nodiscard]] const Participant* get_participant() const { return participant_.get(); }
  [[nodiscard]] bool is_member() const { return participant_ && participant_->get_state().is_member(); }

  const WorkerIdentity identity;
  Seconds pause_end_time = 0;
  Seconds blocking_end_time = 0;  // Until then its reads block, so it completes no task.
  bool can_save = true;
  bool has_store = true;  // Otherwise its store requests hang, and it renews no lease.
  bool has_files = true;
  bool is_busy = false;              // Other jobs use its memory, so it declines polls.
  uint32_t predecessor_count = 0;    // Of the job in its admission queue.
  bool has_internal_errors = false;  // It fails to prepare any step.
  double slowdown = 1;               // Of the tasks that are queued from now on.
  double host_slowdown = 1;          // Of any part of a task that starts from now on.
  double cpu_share = 1;         // The part of its core that the process gets, which explains as much of `slowdown`.
  bool has_other_jobs = false;  // Their threads explain the rest, instead of a slow processor.
  double work_factor = 1;       // Lengthens tasks at the same speed, as a cold cache does.
  // Of counting the stored blocks of other members' rows. Those of its own rows are in memory.
  double disk_slowdown = 1;
  bool is_input_throttled = false;
  bool is_filling_cache = false;
  Seconds bulk_message_seconds = 0;

 private:
  using Event = std::function<void(Participant&)>;

  struct ComputeTask {
    std::function<Seconds(size_t part_index)> run_part;  // Takes effect, and returns the time that it takes.
    size_t part_count = 1;                               // A cancelled task stops between two parts.
    Event reply;                                         // May be empty.
    double slowdown = 1;                                 // When it was queued.
    size_t next_part_index = 0;
  };

  // Runs `event` after `delay` and any pause, unless the worker has crashed.
  template <typename Function>
  void schedule_event(Seconds delay, Function event);
  // The same, unless the participant has been discarded.
  void schedule_reply(Seconds delay, Event reply);
  // Calls `request` after the store's latency. Its argument is false if the caller must see a timeout.
  void schedule_store_request(const std::function<Event(bool is_answered)>& request);
  // One thread runs the tasks, those of the lowest tile first.
  void enqueue_task(uint32_t tile_index, ComputeTask task);
  void enqueue_task(uint32_t tile_index, StepToken token, Seconds seconds, TaskResult result);
  void run_next_task();
  void cancel_tasks();
  // Returns the cost of one tile over `shard`, which is 1 unless the shard is new.
  double count_shard(RowRange shard);
  // Returns the cost of the shard's blocks in a tile, which is 1 unless they are stored.
  double use_blocks(const TileLayout& tile, RowRange shard);
  // Returns whether `shard` is another member's.
  [[nodiscard]] bool is_shared(RowRange shard) const;
  [[nodiscard]] std::vector<StoredStripe> list_stored_stripes(const RangeSet& rows) const;
  [[nodiscard]] ColumnGroupSet find_stored_groups() const;
  [[nodiscard]] uint64_t get_shard_rows() const;
  Event create_result_reply(StepToken token, TaskResult result);
  void record_task_time(Seconds seconds, double task_slowdown);
  [[nodiscard]] Seconds get_meter_time() const { return cluster_.now + meter_time_offset_; }
  wire::Speed measure_speed();
  // Schedules the result of a merge or finalization of `partial_count` sums.
  void schedule_merge(Seconds delay, StepToken token, uint32_t tile_index, size_t partial_count, TaskResult result);
  [[nodiscard]] double compute_share(RowRange rows) const;
  // Returns the time of `cost` tiles over `shard`.
  Seconds draw_task_time(RowRange shard, double cost);
  [[nodiscard]] RangeSet list_readable_rows() const;
  void handle_tick();
  void update_participant(const Event& event, bool may_create);

  void perform_action(SendMessage& action);
  void perform_action(const PrepareStep& action);
  void perform_action(const LookUpTiles& action);
  void perform_action(const ComputeTile& action);
  void perform_action(const ListWorkers& action);
  void perform_action(const MergeTile& action);
  void perform_action(const FinalizeTile& action);
  void perform_action(const ProbeSpeed& action);
  void perform_action(const RequestAdmission& action);
  void perform_action(const LoadStoreSnapshot& action);
  void perform_action(const StorePlan& action);
  void perform_action(const StoreCheckpoints& action);
  void perform_action(const LoadTileCheckpoint& action);
  void perform_action(const CheckOutcome& action);
  void perform_action(const StoreOutcome& action);
  void perform_action(const CancelTasks& /*action*/) { cancel_tasks(); }
  void perform_action(const BeginEpoch& action);
  void perform_action(const AnnounceTiles& /*action*/) {}
  void perform_action(const ReleaseAdmission& /*action*/) {}
  void perform_action(const RecordStatistics& /*action*/) {}

  SimulatedCluster& cluster_;
  size_t machine_;
  bool is_draining_ = false;
  Seconds tick_time_;
  Seconds next_scan_time_ = 0;
  Seconds load_end_time_ = 0;  // Infinite until the participant begins to load the job.
  Seconds uplink_end_time_ = 0;
  PartialMemory partial_memory_;
  std::multimap<uint32_t, ComputeTask> queued_tasks_;
  std::optional<ComputeTask> running_task_;
  Seconds task_seconds_ = 0;
  Seconds process_cpu_seconds_ = 0;
  SpeedMeter speed_meter_;
  DiskMeter disk_meter_{/*thread_count=*/1};
  Seconds meter_time_offset_ = 0;
  DiskMeter::Task disk_reads_;  // Of the running part of a task.
  std::shared_ptr<Participant> participant_;
  uint32_t step_index_ = 0;
  std::set<RowRange> prepared_shards_;  // In this step.
  std::set<RowRange> ordered_shards_;
  uint64_t state_ = 0;
  std::map<uint32_t, StepLayout> layouts_;                    // By step index.
  std::set<std::pair<uint32_t, uint32_t>> finalized_groups_;  // Step index and group index.
  std::set<std::pair<uint32_t, uint32_t>> pinned_tiles_;      // Step index and tile index.
  uint64_t lookup_draw_count_ = 0;
};

}  // namespace exactsplit
