#pragma once

#include <condition_variable>
#include <cstddef>
#include <functional>
#include <mutex>
#include <vector>

namespace exactsplit {

// A set of tasks that all callers need. Each caller runs unclaimed tasks, so threads that would block on a
// single-flight lock share the work instead. Thread-safe.
class SharedTasks {
 public:
  // Returns once `function` has succeeded exactly once for each index below `task_count`, in this call or another. All
  // calls pass the same count and equivalent functions. An exception reaches only its own caller, and leaves the index
  // to the other callers.
  void run_tasks(size_t task_count, const std::function<void(size_t)>& function);

 private:
  std::mutex mutex_;
  std::condition_variable state_changed_;
  size_t next_index_ = 0;
  size_t finished_count_ = 0;
  std::vector<size_t> failed_indices_;
};

}  // namespace exactsplit
