#include "shard/shared_tasks.h"

namespace exactsplit {

void SharedTasks::run_tasks(size_t task_count, const std::function<void(size_t)>& function) {
  std::unique_lock lock(mutex_);
  while (finished_count_ < task_count) {
    size_t index = 0;
    if (!failed_indices_.empty()) {
      index = failed_indices_.back();
      failed_indices_.pop_back();
    } else if (next_index_ < task_count) {
      index = next_index_++;
    } else {
      state_changed_.wait(lock);
      continue;
    }
    lock.unlock();
    try {
      function(index);
    } catch (...) {
      lock.lock();
      failed_indices_.push_back(index);
      state_changed_.notify_all();
      throw;
    }
    lock.lock();
    if (++finished_count_ == task_count) state_changed_.notify_all();
  }
}

}  // namespace exactsplit
