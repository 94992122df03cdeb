#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "input/dataset.h"
#include "input/io/read_ahead.h"

namespace exactsplit {

// Announces the reads of numbered tasks to a Dataset, far enough ahead of the running tasks. Tasks should start in
// about ascending order. A plan changes only time. Thread-safe.
class ReadPlan {
 public:
  // `dataset` must outlive the plan. `list_reads` is called concurrently, and only during start_task. The tasks
  // read at most `max_interleaved_row_count` rows of a column before they read those rows of the next.
  ReadPlan(const Dataset& dataset, uint64_t task_count, std::function<ColumnReads(uint64_t task_index)> list_reads,
           uint64_t max_interleaved_row_count = UINT64_MAX)
      : dataset_(dataset),
        task_count_(task_count),
        list_reads_(std::move(list_reads)),
        max_interleaved_row_count_(max_interleaved_row_count) {}

  // Call it on the task's thread, and hold the result while the task runs. May wait for Parquet footers.
  [[nodiscard]] PlannedReads start_task(uint64_t task_index);

  // Declares that these tasks will not run here. Does not block.
  void skip_tasks(Range task_indices);

  // Frees what was fetched for tasks that have not started. Nothing is planned again until a task needs a fetch.
  void discard_planned_reads();

 private:
  [[nodiscard]] RangeSet copy_skipped_tasks();
  // Sets pass_ and read_ahead_. Requires planning_mutex_.
  void describe_pass(const RangeSet& skipped_tasks);

  const Dataset& dataset_;
  const uint64_t task_count_;
  const std::function<ColumnReads(uint64_t)> list_reads_;
  const uint64_t max_interleaved_row_count_;
  // Until a task needs a fetch, tasks do not wait for each other, and nothing is planned ahead.
  std::atomic<bool> is_active_ = false;

  std::mutex skip_mutex_;
  RangeSet skipped_tasks_;

  std::mutex planning_mutex_;
  uint64_t next_task_index_ = 0;
  ColumnPass pass_;
  std::shared_ptr<ReadAhead> read_ahead_;  // Null until a task needs a fetch from S3.
  std::map<uint64_t, PlannedReads> planned_tasks_;
};

}  // namespace exactsplit
