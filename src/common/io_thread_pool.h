#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <list>
#include <mutex>

namespace exactsplit {

// Runs tasks that block on I/O in order of submission. Threads start on demand and end when idle, so the pool works
// with fewer of them while the process is at its thread limit. Thread-safe.
class IoThreadPool {
 public:
  explicit IoThreadPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  // Waits for the running tasks, and discards the others.
  ~IoThreadPool();

  // Returns false, and discards `task`, if the pool has no thread and cannot start one. `task` must not throw.
  [[nodiscard]] bool try_submit_task(std::function<void()> task);

 private:
  void run_tasks() noexcept;

  const size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable task_available_;
  std::deque<std::function<void()>> tasks_;
  size_t thread_count_ = 0;
  size_t running_count_ = 0;
  bool is_stopping_ = false;
  std::list<std::future<void>> threads_;  // Declared last, so that its destructor waits while the others exist.
};

}  // namespace exactsplit
