#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "protocol/reduction/step_schedule.h"

namespace exactsplit {

// One tile over some shards.
struct CountingTask {
  size_t position = 0;
  RangeSet rows;           // Whole shards.
  bool is_shared = false;  // The member counts it as a holder, over the rows of its row group.
};

// Returns those of `shards` that are in `rows`.
std::vector<RowRange> select_shards(std::span<const RowRange> shards, const RangeSet& rows);

// The tasks of one member in one step: the tiles that it holds over its row group's rows, and those without a holder
// over its own. Starts them in tile order, only a few ahead of the threads so that the others can still be stolen, and
// only while their results fit in the credit window. Not thread-safe.
class TileTasks {
 public:
  // `schedule` must outlive this object.
  explicit TileTasks(const StepSchedule& schedule);

  // Of the row group, beginning with the member's own. They are cut to the round's slice.
  [[nodiscard]] const std::vector<RowRange>& get_shards() const {
    if (sliced_shards_) return *sliced_shards_;
    return shared_shards_ ? *shared_shards_ : schedule_.resources.shards;
  }
  // The tasks that have not started, by position.
  [[nodiscard]] const std::deque<CountingTask>& get_queue() const { return queue_; }
  // Returns the position of the first queued task, or else the tile count.
  [[nodiscard]] size_t get_next_position() const;
  // The same, but includes the running tasks.
  [[nodiscard]] size_t get_lowest_position() const;
  // True if each holder of a row group has only a few tasks in the step.
  [[nodiscard]] bool is_step_short() const;
  // True if the member leaves the task for last, because it would have to order all of its rows. Their own members need
  // not.
  [[nodiscard]] bool is_deferred(const CountingTask& task) const;
  [[nodiscard]] bool is_stealable(const CountingTask& task) const;
  [[nodiscard]] bool has_running_task() const { return !running_positions_.empty(); }
  // True if the threads need another task. Those that wait for a thread should start within `lookahead`.
  [[nodiscard]] bool has_free_capacity(Seconds lookahead) const;
  // True if the first queued task waits for credit.
  [[nodiscard]] bool is_window_full() const;
  // Returns the number of stolen tasks whose results there is memory for.
  [[nodiscard]] size_t count_stealing_credits() const;

  void start_queued_tasks();
  // `shards` includes those of the task.
  void start_stolen_task(const CountingTask& task, std::span<const RowRange> shards);
  // Removes the rows of each of `tasks`, which are in order, from the queue.
  void remove_tasks(std::span<const CountingTask> tasks);

  // Returns whether the thief of `task` should keep its tile for later steps, because only it will have the blocks.
  [[nodiscard]] bool should_move_tile(const CountingTask& task, Slot thief) const;
  // Both the victim and the thief call it, before the step can end.
  void record_moved_tile(size_t position, bool is_thief);

  // Ends a running task. Its caller charges the result's memory.
  PartialSums finish_task(TileComputed result);
  // Charges a result to the window, and returns the function that releases it.
  [[nodiscard]] std::function<void()> charge_result(uint64_t size_bytes);

  void advance_time(Seconds elapsed);
  // Returns the cost of a task for a member with the blocks of `stored_groups`, in rows that are read from the input.
  [[nodiscard]] double estimate_cost(const CountingTask& task, const ColumnGroupSet& stored_groups) const;
  // The same for this member.
  [[nodiscard]] double estimate_own_cost(const CountingTask& task) const;
  [[nodiscard]] bool lacks_blocks(const CountingTask& task) const {
    return estimate_own_cost(task) == estimate_cost(task, {});
  }
  // Returns whether a task that lacked its blocks has finished.
  [[nodiscard]] bool has_built_blocks() const { return has_built_blocks_; }
  // Returns the estimated time of the stealable tasks before `end_position`.
  [[nodiscard]] Seconds estimate_duration(size_t end_position) const;
  // Returns the estimated time until the running tasks have finished.
  [[nodiscard]] Seconds estimate_running_time() const;
  // Returns the member's recent time for one unit of cost, or 0 if it is unknown.
  [[nodiscard]] Seconds estimate_row_duration() const;

 private:
  // Returns whether this member counts the tile over its row group, or nothing if each member counts its own rows.
  [[nodiscard]] std::optional<bool> is_held(const TileLayout& tile) const;
  [[nodiscard]] bool should_split_tasks() const;
  [[nodiscard]] bool needs_ordering(const CountingTask& task) const;
  [[nodiscard]] double estimate_part_count(const CountingTask& task) const;
  // Returns the shards of `task` that start now.
  [[nodiscard]] CountingTask select_first_part(const CountingTask& task) const;
  void start_task(const CountingTask& task, std::span<const RowRange> shards, bool is_stolen);
  [[nodiscard]] uint64_t estimate_result_size(size_t position) const;
  [[nodiscard]] bool has_charge() const { return has_running_task() || charged_result_count_ != 0; }

  const StepSchedule& schedule_;
  std::optional<std::vector<RowRange>> shared_shards_;  // Absent in a row group of one.
  std::optional<std::vector<RowRange>> sliced_shards_;  // Absent if the slice is the whole step.
  std::deque<CountingTask> queue_;
  bool splits_tasks_ = false;
  bool defers_ordering_ = false;
  size_t first_planned_position_ = 0;         // The planned reads have passed the earlier tasks.
  std::optional<size_t> split_position_;      // Of the latest task that started in parts.
  std::map<uint64_t, uint32_t> tile_counts_;  // By group key.
  std::set<size_t> moved_positions_;          // This member has stolen such a tile in an earlier step.
  uint64_t max_result_bytes_ = 1;             // Of any tile, as estimated.
  uint64_t charged_bytes_ = 0;                // Includes estimates for the running tasks.
  size_t charged_result_count_ = 0;
  std::multiset<size_t> running_positions_;
  bool has_built_blocks_ = false;
  double running_cost_ = 0;
  size_t running_shard_count_ = 0;
  Seconds seconds_since_completion_ = 0;  // In which a task was running.
  // Exponentially decaying sums over the finished tasks.
  double recent_cost_ = 0;
  Seconds recent_seconds_ = 0;
};

}  // namespace exactsplit
