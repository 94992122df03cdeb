#pragma once

#include <atomic>
#include <cstdint>

#include "common/task_runner.h"

namespace exactsplit {

// Measures the progress of one attempt to build an inventory, whose tasks it passes to another runner. Each attempt
// starts at 1, so attempts that keep failing at the same file show no progress. Thread-safe.
class InventoryActivity final : public TaskRunner {
 public:
  // `task_runner` must outlive the calls of run_parallel.
  explicit InventoryActivity(TaskRunner& task_runner) : task_runner_(task_runner) {}

  void run_parallel(size_t count, const std::function<void(size_t)>& function) override;
  [[nodiscard]] size_t get_thread_count() const override { return task_runner_.get_thread_count(); }

  // For the attempt's ReadingScope.
  [[nodiscard]] std::atomic<uint64_t>& get_operation_count() { return operation_count_; }

  // Grows with each completed task, and far less with each operation, which a later attempt may not need to repeat.
  [[nodiscard]] uint64_t get_activity_count() const;

 private:
  TaskRunner& task_runner_;
  std::atomic<uint64_t> completed_task_count_ = 0;
  std::atomic<uint64_t> operation_count_ = 0;
};

}  // namespace exactsplit
