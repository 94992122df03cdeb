#pragma once

#include <map>
#include <vector>

#include "protocol/reduction/tile_tasks.h"

namespace exactsplit {

// The victim's side of task stealing in one step: gives the first queued tasks, or some of their shards, to members of
// its grid row that are further ahead. A task is given at most once, and never taken back. Not thread-safe.
class StealHandler {
 public:
  // The arguments must outlive the handler.
  StealHandler(const StepSchedule& schedule, TileTasks& tasks);

  // Returns the estimated time of the stealable tasks, or 0 if that is short or the member waits for credit.
  [[nodiscard]] Seconds estimate_backlog() const;

  // Duplicates are ignored.
  void handle_request(Slot thief, const wire::StealRequest& request);

 private:
  // What a request says about the cost of tasks on its sender.
  struct Thief {
    Slot slot = 0;
    size_t max_task_count = 0;
    Seconds row_duration = 0;
    Seconds cold_task_time = 0;  // Of the tasks without blocks that it has stolen in this step.
    // Only a member of the row group has the others.
    ColumnGroupSet stored_groups;
    RangeSet ordered_rows;
    Seconds ordering_seconds_per_row = 0;

    [[nodiscard]] Seconds estimate_ordering_time(const RangeSet& rows) const;
  };

  // Returns the rows of the shards that the thief should count.
  RangeSet select_rows(Slot thief, const wire::StealRequest& request);
  // Limits the number of members that `shard` can crash.
  [[nodiscard]] bool may_read_shard(Slot thief, RowRange shard) const;
  // Returns whether the thief may take a task with TileLayout::stores_blocks, which takes it `thief_time`.
  [[nodiscard]] bool may_store_blocks(Slot thief, const wire::StealRequest& request, Seconds thief_time,
                                      Seconds lead) const;
  // Returns the first shards of `task` in the thief's order, which take it about `budget`. Subtracts their time.
  [[nodiscard]] CountingTask split_task(const CountingTask& task, const Thief& thief, Seconds& budget) const;
  // Returns parts of the first `tasks`, within `rows`, for which the thief builds blocks in at most `max_time`.
  [[nodiscard]] std::vector<CountingTask> select_parts(std::span<const CountingTask> tasks, const RangeSet& rows,
                                                       const Thief& thief, Seconds max_time) const;
  [[nodiscard]] std::vector<CountingTask> select_tasks(Slot slot, const wire::StealRequest& request,
                                                       const RangeSet& rows) const;

  const StepSchedule& schedule_;
  TileTasks& tasks_;
  std::map<Slot, uint32_t> last_request_ids_;
  std::map<RowRange, Slot> thieves_by_shard_;  // Only if the job reads files.
  size_t granted_shard_count_ = 0;             // That thieves outside the row group had to prepare.
};

}  // namespace exactsplit
