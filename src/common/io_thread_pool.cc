#include "common/io_thread_pool.h"

#include <system_error>

namespace exactsplit {
namespace {

constexpr std::chrono::seconds kIdleTimeout{2};

}  // namespace

IoThreadPool::~IoThreadPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  task_available_.notify_all();
}

bool IoThreadPool::try_submit_task(std::function<void()> task) {
  const std::lock_guard lock(mutex_);
  if (running_count_ + tasks_.size() >= thread_count_ && thread_count_ < max_thread_count_) {
    threads_.remove_if(
        [](const auto& thread) { return thread.wait_for(std::chrono::seconds(0)) == std::future_status::ready; });
    try {
      threads_.push_back(std::async(std::launch::async, &IoThreadPool::run_tasks, this));
      ++thread_count_;
    } catch (const std::system_error&) {
      if (thread_count_ == 0) return false;
    }
  }
  tasks_.push_back(std::move(task));
  task_available_.notify_one();
  return true;
}

void IoThreadPool::run_tasks() noexcept {
  std::unique_lock lock(mutex_);
  while (task_available_.wait_for(lock, kIdleTimeout, [this] { return is_stopping_ || !tasks_.empty(); }) &&
         !is_stopping_) {
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    ++running_count_;
    lock.unlock();
    task();
    task = nullptr;
    lock.lock();
    --running_count_;
  }
  --thread_count_;
}

}  // namespace exactsplit
