#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "common/task_runner.h"

namespace exactsplit {

class S3Client;

// Measures the progress of one attempt to build an inventory, whose tasks it passes to another runner. Each attempt
// starts at 0, so attempts that keep failing at the same file show no progress. Thread-safe.
class InventoryActivity final : public TaskRunner {
 public:
  // `task_runner` must outlive the calls of run_parallel. `s3_client` may be null.
  InventoryActivity(TaskRunner& task_runner, std::shared_ptr<const S3Client> s3_client);

  void run_parallel(size_t count, const std::function<void(size_t)>& function) override;
  [[nodiscard]] size_t get_thread_count() const override { return task_runner_.get_thread_count(); }

  // Grows with each completed task, and far less with each S3 request, which a later attempt may not need to repeat.
  [[nodiscard]] uint64_t get_activity_count() const;

 private:
  [[nodiscard]] uint64_t get_request_count() const;

  TaskRunner& task_runner_;
  const std::shared_ptr<const S3Client> s3_client_;
  const uint64_t initial_request_count_;
  std::atomic<uint64_t> completed_task_count_ = 0;
};

}  // namespace exactsplit
