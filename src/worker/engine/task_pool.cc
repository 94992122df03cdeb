#include "worker/engine/task_pool.h"

#include <algorithm>
#include <optional>

#include "common/error.h"
#include "common/stopwatch.h"
#include "input/io/read_statistics.h"
#include "worker/engine/crash_reporter.h"

namespace exactsplit {
namespace {

thread_local TaskLabel current_label;

// The shared state of one run_parallel call. Its helper tasks may start after the call has returned.
class ParallelLoop {
 public:
  ParallelLoop(size_t count, std::function<void(size_t)> function) : count_(count), function_(std::move(function)) {}

  void run_iterations() {
    std::unique_lock lock(mutex_);
    while (next_index_ < count_ && !exception_) {
      const size_t index = next_index_++;
      ++running_count_;
      lock.unlock();
      try {
        function_(index);
        lock.lock();
      } catch (...) {
        lock.lock();
        if (!exception_) exception_ = std::current_exception();
        next_index_ = count_;
      }
      if (--running_count_ == 0) finished_.notify_all();
    }
  }

  void wait_for_iterations() {
    std::unique_lock lock(mutex_);
    finished_.wait(lock, [this] { return running_count_ == 0; });
    if (exception_) std::rethrow_exception(std::exchange(exception_, nullptr));
  }

 private:
  size_t count_;
  std::function<void(size_t)> function_;
  std::mutex mutex_;
  std::condition_variable finished_;
  size_t next_index_ = 0;
  size_t running_count_ = 0;
  std::exception_ptr exception_;
};

}  // namespace

TaskPool::TaskPool(size_t thread_count) {
  for (size_t index = 0; index < thread_count; ++index) threads_.emplace_back([this] { run_tasks(); });
}

TaskPool::~TaskPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  task_available_.notify_all();
}

double TaskPool::get_task_seconds() const {
  const std::lock_guard lock(mutex_);
  return task_seconds_;
}

void TaskPool::run_tasks() {
  std::unique_lock lock(mutex_);
  while (true) {
    task_available_.wait(lock, [this] { return is_stopping_ || !ready_queues_.empty(); });
    if (ready_queues_.empty()) return;
    const std::shared_ptr<QueueState> queue = std::ranges::min(ready_queues_, {}, &QueueState::virtual_seconds);
    auto task = queue->tasks.extract(queue->tasks.begin());
    if (queue->tasks.empty()) std::erase(ready_queues_, queue);
    virtual_seconds_ = std::max(virtual_seconds_, queue->virtual_seconds);
    // Charged in advance, so that one job does not take every thread before its first task ends.
    const double estimated_seconds = queue->last_task_seconds;
    queue->virtual_seconds += estimated_seconds;

    lock.unlock();
    const Stopwatch stopwatch;
    const double initial_wait_seconds = InputWaitScope::get_thread_seconds();
    const size_t lane_index = queue->recorder->begin_task();
    current_label = task.mapped().label;
    task.mapped().function();
    task = {};
    queue->recorder->end_task(lane_index, current_label, InputWaitScope::get_thread_seconds() - initial_wait_seconds);
    lock.lock();

    queue->last_task_seconds = stopwatch.get_seconds();
    queue->virtual_seconds += queue->last_task_seconds - estimated_seconds;
    task_seconds_ += queue->last_task_seconds;
  }
}

void TaskQueue::submit_task(uint64_t priority, std::function<void()> task, TaskLabel label) {
  state_->recorder->record_submission();
  {
    const std::lock_guard lock(pool_.mutex_);
    if (state_->tasks.empty()) {
      pool_.ready_queues_.push_back(state_);
      // A job that waited for its peers keeps a little of the time that it did not use, so short steps run first.
      constexpr double kMaxCreditSeconds = 0.05;
      state_->virtual_seconds = std::max(state_->virtual_seconds, pool_.virtual_seconds_ - kMaxCreditSeconds);
    }
    state_->tasks.emplace(priority, TaskPool::Task{std::move(task), label});
  }
  pool_.task_available_.notify_one();
}

void TaskQueue::run_parallel(size_t count, const std::function<void(size_t)>& function) {
  const ReadingScope* caller_scope = ReadingScope::get_current();
  const auto loop = std::make_shared<ParallelLoop>(count, [&](size_t index) {
    if (is_cancelled_) throw_unavailable("cannot run a task: the job has ended on this worker");
    const auto scope = caller_scope != nullptr ? std::optional(*caller_scope) : std::nullopt;
    function(index);
  });
  for (size_t index = 1; index < std::min(count, get_thread_count()); ++index) {
    submit_task(0, [loop] { loop->run_iterations(); }, current_label);
  }
  loop->run_iterations();
  loop->wait_for_iterations();
}

}  // namespace exactsplit
