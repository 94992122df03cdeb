#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "common/task_runner.h"
#include "worker/engine/activity_recorder.h"

namespace exactsplit {

class TaskQueue;

// The worker's compute threads. A free thread serves the queue that has used the least time, so each job gets an equal
// share and a small job waits for at most one task of a large one. Thread-safe. Must outlive its queues.
class TaskPool {
 public:
  explicit TaskPool(size_t thread_count);
  ~TaskPool();

  [[nodiscard]] double get_task_seconds() const;

 private:
  friend class TaskQueue;

  struct Task {
    std::function<void()> function;
    TaskLabel label;
  };

  struct QueueState {
    std::shared_ptr<ActivityRecorder> recorder;
    std::multimap<uint64_t, Task> tasks;
    double virtual_seconds = 0;
    double last_task_seconds = 0;
  };

  void run_tasks();

  mutable std::mutex mutex_;
  std::condition_variable task_available_;
  std::vector<std::shared_ptr<QueueState>> ready_queues_;  // The queues that have a task.
  double virtual_seconds_ = 0;
  double task_seconds_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

// One job's tasks. Thread-safe.
class TaskQueue : public TaskRunner {
 public:
  TaskQueue(TaskPool& pool, std::shared_ptr<ActivityRecorder> recorder)
      : pool_(pool), state_(std::make_shared<TaskPool::QueueState>(std::move(recorder))) {}

  [[nodiscard]] ActivityRecorder& get_recorder() const { return *state_->recorder; }

  // Tasks start in the order of `priority`, lowest first, then of submission. `task` must not throw.
  void submit_task(uint64_t priority, std::function<void()> task, TaskLabel label = {});

  // Makes current and later calls of run_parallel throw kUnavailable.
  void cancel_loops() { is_cancelled_ = true; }

  void run_parallel(size_t count, const std::function<void(size_t)>& function) override;
  [[nodiscard]] size_t get_thread_count() const override { return pool_.threads_.size(); }

 private:
  TaskPool& pool_;
  std::shared_ptr<TaskPool::QueueState> state_;
  std::atomic<bool> is_cancelled_ = false;
};

}  // namespace exactsplit
