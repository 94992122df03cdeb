#include "worker/tasks/task_pool.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "common/error.h"
#include "common/reading_scope.h"
#include "common/stopwatch.h"
#include "input/io/read_statistics.h"

namespace exactsplit {
namespace {

// Urgent jobs may have all threads for this long, if they have left them to the others for as long before.
constexpr double kMaxBurstSeconds = 1;
// Beyond that, their next task waits until the others have made up for this much.
constexpr double kMaxDebtSeconds = 0.05;
// With equal shares, all jobs of a burst would end as late as the last. So the smallest and oldest goes first,
// until it has had all threads for this much longer than another.
constexpr double kMaxLeadSeconds = 1;
// A share that waited for its peers keeps a little of the time that it did not use, so short steps run first.
constexpr double kMaxShareCreditSeconds = 0.05;
// The ratio of the times of two adjacent priorities.
constexpr double kPriorityWeight = 16;
// A job waits about this long for its peers between two tasks. A task that started meanwhile would delay its next one.
constexpr std::chrono::milliseconds kAnticipationDuration{50};
// A task keeps its thread for this long while a job of at most its priority waits. Ending it costs an encoding and a
// merge.
constexpr double kTimeSliceSeconds = 1;
// Replacement threads block in turn if they run the first tasks on further files of a hung mount.
constexpr size_t kMaxReplacementsPerThread = 8;
constexpr std::chrono::seconds kReplacementIdleTimeout{1};

thread_local TaskLabel current_label;

// Returns the virtual time of one second of a task.
double get_virtual_rate(JobPriority priority) { return std::pow(kPriorityWeight, 1 - get_priority_level(priority)); }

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

bool TaskPool::QueueState::shares_scan(const QueueState& other) const {
  return this != &other && scan_participant->scan_id != 0 &&
         scan_participant->scan_id == other.scan_participant->scan_id && is_urgent == other.is_urgent &&
         job_class.priority == other.job_class.priority;
}

TaskPool::TaskPool(size_t thread_count, std::chrono::milliseconds max_scan_wait)
    : thread_count_(thread_count), scan_order_(max_scan_wait) {
  try {
    for (size_t index = 0; index < thread_count; ++index) {
      threads_.push_back(std::async(std::launch::async, [this]() noexcept { run_tasks(nullptr); }));
    }
  } catch (const std::system_error&) {
    // The destructor of threads_ waits for those that have started.
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    notify_all_threads();
    throw;
  }
}

TaskPool::~TaskPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  urgent_thread_memory_.reset();
  notify_all_threads();
}

void TaskPool::replace_urgent_threads(std::shared_ptr<void> scratch_memory, size_t thread_count) {
  const std::lock_guard lock(mutex_);
  if (scratch_memory == urgent_thread_memory_) return;
  urgent_thread_memory_ = std::move(scratch_memory);
  notify_all_threads();
  join_ended_threads();
  for (urgent_thread_count_ = 0; urgent_thread_memory_ && urgent_thread_count_ < thread_count; ++urgent_thread_count_) {
    try {
      threads_.push_back(std::async(std::launch::async, [this, memory = urgent_thread_memory_]() mutable noexcept {
        run_tasks(std::exchange(memory, nullptr));
      }));
    } catch (const std::system_error&) {
      // The process is at its thread limit. Without a thread of their own, urgent jobs use the regular ones.
      if (urgent_thread_count_ == 0) urgent_thread_memory_.reset();
      return;
    }
  }
}

void TaskPool::join_ended_threads() {
  threads_.remove_if(
      [](const auto& thread) { return thread.wait_for(std::chrono::seconds(0)) == std::future_status::ready; });
}

void TaskPool::detect_blocked_threads(bool has_blocked_input) {
  const std::lock_guard lock(mutex_);
  has_blocked_input_ = has_blocked_input;
  has_blocked_input ? thread_states_.sample_threads() : thread_states_.clear_samples();
}

int64_t TaskPool::count_missing_threads() const {
  const size_t needed_count = std::min(thread_count_, thread_states_.count_blocked_threads(/*is_replacement=*/false));
  const size_t unblocked_count = replacement_count_ - thread_states_.count_blocked_threads(/*is_replacement=*/true);
  return static_cast<int64_t>(needed_count) - static_cast<int64_t>(unblocked_count);
}

bool TaskPool::needs_replacement_thread() {
  const std::lock_guard lock(mutex_);
  return count_missing_threads() > 0 && replacement_count_ < kMaxReplacementsPerThread * thread_count_ &&
         select_queue(ThreadKind::kReplacement) != nullptr;
}

void TaskPool::start_replacement_thread(std::shared_ptr<void> scratch_memory) {
  const std::lock_guard lock(mutex_);
  join_ended_threads();
  try {
    threads_.push_back(std::async(std::launch::async, [this, memory = std::move(scratch_memory)]() mutable noexcept {
      run_replacement_tasks();
      memory.reset();
    }));
    ++replacement_count_;
  } catch (const std::system_error&) {
    return;  // needs_replacement_thread stays true, so the caller tries again.
  }
}

double TaskPool::get_task_seconds() const {
  const std::lock_guard lock(mutex_);
  return task_seconds_;
}

void TaskPool::notify_all_threads() {
  regular_.task_available.notify_all();
  urgent_.task_available.notify_all();
  replacement_task_available_.notify_all();
}

void TaskPool::update_urgent_credit() {
  const double weight = urgent_.priority_level > regular_.priority_level ? kPriorityWeight - 1 : 1;
  const double rate = weight * static_cast<double>(regular_.running_count) - static_cast<double>(urgent_.running_count);
  const auto thread_count = static_cast<double>(thread_count_);
  urgent_credit_seconds_ = std::clamp(urgent_credit_seconds_ + rate * credit_stopwatch_.restart(),
                                      -kMaxDebtSeconds * thread_count, kMaxBurstSeconds * thread_count);
}

void TaskPool::change_running_count(Group& group, int change) {
  update_urgent_credit();
  group.running_count += change;
  is_preemption_possible = urgent_.running_count + regular_.running_count > thread_count_;
}

bool TaskPool::is_deferred(const QueueState& queue) const {
  if (queue.is_urgent || queue.is_cancelled || has_blocked_input_ || is_stopping_ || urgent_credit_seconds_ <= 0 ||
      get_priority_level(queue.job_class.priority) >= urgent_.priority_level ||
      urgent_.priority_level != get_priority_level(JobPriority::kHigh))
    return false;
  return urgent_.running_count != 0 ||
         std::chrono::steady_clock::now() - task_end_times_.at(urgent_.priority_level) < kAnticipationDuration;
}

bool TaskPool::can_serve(ThreadKind kind, const QueueState& queue) const {
  if (queue.running_count >= thread_count_) return false;
  if (kind == ThreadKind::kReplacement) return !queue.is_input_blocked || queue.is_cancelled;
  if (!may_use_urgent_thread(queue)) return kind == ThreadKind::kRegular && !is_deferred(queue);
  return urgent_.running_count < thread_count_ &&
         (kind == ThreadKind::kUrgent || urgent_.running_count >= urgent_thread_count_);
}

bool TaskPool::has_exhausted_lead(const QueueState& queue) const {
  const double min_seconds = queue.virtual_seconds - kMaxLeadSeconds * static_cast<double>(thread_count_);
  return std::ranges::any_of(ready_queues_, [&](const auto& other) {
    return other->share == queue.share && other->virtual_seconds < min_seconds;
  });
}

std::shared_ptr<TaskPool::QueueState> TaskPool::select_queue(ThreadKind kind) {
  update_urgent_credit();
  // The tasks of an ended job do nothing but free its memory.
  const auto get_order = [&](const QueueState& queue) {
    const bool may_lead = !has_exhausted_lead(queue);
    return std::tuple(!queue.is_cancelled, queue.is_urgent == (urgent_credit_seconds_ < 0),
                      queue.share->virtual_seconds, !may_lead,
                      may_lead ? queue.job_class.cell_count : queue.virtual_seconds, queue.job_class.submission_time_ms,
                      queue.creation_time);
  };
  std::shared_ptr<QueueState> selected;
  for (const std::shared_ptr<QueueState>& queue : ready_queues_) {
    if (can_serve(kind, *queue) && (!selected || get_order(*queue) < get_order(*selected))) selected = queue;
  }
  return selected;
}

std::shared_ptr<TaskPool::QueueState> TaskPool::select_queue_in_scan(const std::shared_ptr<QueueState>& selected) {
  if (ready_queues_.size() == 1 || selected->is_cancelled) return selected;
  const auto get_candidate = [](const QueueState& queue) {
    return ScanCandidate{queue.scan_participant.get(), queue.tasks.begin()->second.scan};
  };
  std::vector<const std::shared_ptr<QueueState>*> queues = {&selected};
  std::vector<ScanCandidate> candidates = {get_candidate(*selected)};
  for (const std::shared_ptr<QueueState>& queue : ready_queues_) {
    if (!selected->shares_scan(*queue) || !can_serve(current_kind, *queue)) continue;
    queues.push_back(&queue);
    candidates.push_back(get_candidate(*queue));
  }
  return *queues[scan_order_.select_candidate(candidates, std::chrono::steady_clock::now())];
}

void TaskPool::assign_class(QueueState& queue, JobClass job_class) {
  std::erase_if(shares_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<Share>& entry = shares_[{job_class.is_urgent, job_class.priority, job_class.submitter}];
  queue.is_urgent = job_class.is_urgent;
  queue.job_class = std::move(job_class);
  std::shared_ptr<Share> share = entry.lock();
  if (!share) entry = share = std::make_shared<Share>(get_group(queue).virtual_seconds - kMaxShareCreditSeconds);
  if (share == queue.share) return;
  share->virtual_seconds = std::max(share->virtual_seconds, get_group(queue).virtual_seconds - kMaxShareCreditSeconds);
  queue.virtual_seconds = share->max_queue_seconds;
  queue.share = std::move(share);
  if (!queue.tasks.empty()) notify_all_threads();
}

void TaskPool::run_tasks(const std::shared_ptr<void>& scratch_memory) {
  const bool is_urgent_thread = scratch_memory != nullptr;
  current_kind = is_urgent_thread ? ThreadKind::kUrgent : ThreadKind::kRegular;
  std::unique_lock lock(mutex_);
  const auto thread = thread_states_.add_thread(/*is_replacement=*/false);
  while (!is_urgent_thread || scratch_memory == urgent_thread_memory_) {
    const std::shared_ptr<QueueState> queue = select_queue(current_kind);
    // The kernel's shares would give urgent jobs more than their part, because their I/O threads compete too.
    if (queue && is_urgent_thread && urgent_credit_seconds_ < 0 && regular_.running_count != 0 && !has_blocked_input_) {
      urgent_.task_available.wait_for(lock, std::chrono::duration<double>(kMaxDebtSeconds / 4));
    } else if (queue) {
      run_next_task(queue, *thread, lock);
    } else if (is_stopping_) {
      break;
    } else if (!is_urgent_thread && std::ranges::any_of(ready_queues_, [this](const auto& ready) {
                 return ready->running_count < thread_count_ && !ready->is_urgent;
               })) {
      regular_.task_available.wait_for(lock, kAnticipationDuration / 5);  // That queue is deferred.
    } else {
      (is_urgent_thread ? urgent_ : regular_).task_available.wait(lock);
    }
  }
  thread_states_.remove_thread(thread);
}

void TaskPool::run_replacement_tasks() {
  current_kind = ThreadKind::kReplacement;
  std::unique_lock lock(mutex_);
  const auto thread = thread_states_.add_thread(/*is_replacement=*/true);
  while (count_missing_threads() >= 0) {
    if (const std::shared_ptr<QueueState> queue = select_queue(ThreadKind::kReplacement)) {
      run_next_task(queue, *thread, lock);
    } else if (is_stopping_ ||
               replacement_task_available_.wait_for(lock, kReplacementIdleTimeout) == std::cv_status::timeout) {
      break;
    }
  }
  thread_states_.remove_thread(thread);
  --replacement_count_;
  // The other threads may have skipped a queue while this one was among its running_count.
  notify_all_threads();
}

void TaskPool::run_next_task(const std::shared_ptr<QueueState>& payer, ThreadStates::State& thread,
                             std::unique_lock<std::mutex>& lock) {
  const std::shared_ptr<QueueState> queue = select_queue_in_scan(payer);
  auto task = queue->tasks.extract(queue->tasks.begin());
  const ScanCandidate scan_task{queue->scan_participant.get(), task.mapped().scan};
  is_following = scan_order_.start_task(scan_task);
  if (queue->tasks.empty()) std::erase(ready_queues_, queue);
  Group& group = get_group(*queue);
  const void* initial_memory = urgent_thread_memory_.get();
  ++queue->running_count;
  thread.set_running(true);
  if (!thread.is_replacement) change_running_count(group, 1);
  // A regular thread may have left the further urgent tasks to this one.
  if (current_kind == ThreadKind::kUrgent && urgent_thread_count_ < thread_count_) regular_.task_available.notify_one();
  current_group = &group;
  const std::shared_ptr<Share> share = payer->share;
  const JobPriority priority = queue->job_class.priority;
  group.priority_level = get_priority_level(priority);
  if (!payer->is_cancelled) group.virtual_seconds = std::max(group.virtual_seconds, share->virtual_seconds);
  share->max_queue_seconds = std::max(share->max_queue_seconds, payer->virtual_seconds);
  const auto charge_time = [&](double seconds) {
    payer->virtual_seconds += seconds;
    share->virtual_seconds += seconds * get_virtual_rate(priority);
  };
  // Charged in advance, so that one job does not take every thread before its first task ends.
  const double estimated_seconds = queue->last_task_seconds;
  charge_time(estimated_seconds);

  lock.unlock();
  const Stopwatch stopwatch;
  const double initial_wait_seconds = InputWaitScope::get_thread_seconds();
  current_label = task.mapped().label;
  const size_t lane_index = queue->recorder->begin_task(current_label);
  suspended_seconds = 0;
  Preemptor::current = &group == &regular_ && !thread.is_replacement ? static_cast<Preemptor*>(this) : nullptr;
  yield_to_small_jobs();
  task.mapped().function();
  task = {};
  queue->recorder->end_task(lane_index, InputWaitScope::get_thread_seconds() - initial_wait_seconds, suspended_seconds);
  lock.lock();

  --queue->running_count;
  scan_order_.finish_task(scan_task);
  thread.set_running(false);
  if (!thread.is_replacement) change_running_count(group, -1);
  if (ready_queues_.empty() || &group == &urgent_) core_available_.notify_one();
  // Other threads may have skipped an urgent task, for which this one may not return.
  if (&group == &urgent_ && !ready_queues_.empty()) urgent_.task_available.notify_one();
  // The queue's next task may now be for other threads.
  if (&group != &get_group(*queue) || initial_memory != urgent_thread_memory_.get()) notify_all_threads();
  queue->last_task_seconds = stopwatch.get_seconds() - suspended_seconds;
  charge_time(queue->last_task_seconds - estimated_seconds);
  task_end_times_.at(get_priority_level(priority)) = std::chrono::steady_clock::now();
  task_seconds_ += queue->last_task_seconds;
}

void TaskPool::wait_for_core() {
  const Stopwatch stopwatch;
  std::unique_lock lock(mutex_);
  change_running_count(regular_, -1);
  while (!has_blocked_input_ && urgent_credit_seconds_ > 0 &&
         urgent_.running_count + regular_.running_count >= thread_count_) {
    // The credit falls by at most thread_count_ seconds a second.
    core_available_.wait_for(
        lock, std::chrono::duration<double>(urgent_credit_seconds_ / static_cast<double>(thread_count_)));
    update_urgent_credit();
  }
  change_running_count(regular_, 1);
  suspended_seconds += stopwatch.get_seconds();
}

TaskQueue::TaskQueue(TaskPool& pool, std::shared_ptr<ActivityRecorder> recorder)
    : pool_(pool), state_(std::make_shared<TaskPool::QueueState>(std::move(recorder))) {
  set_class({});
}

void TaskQueue::submit_task(uint64_t priority, std::function<void()> task, TaskLabel label, const ScanTask& scan) {
  state_->recorder->record_submission();
  std::unique_lock lock(pool_.mutex_);
  if (state_->tasks.empty()) {
    pool_.ready_queues_.push_back(state_);
    TaskPool::Share& share = *state_->share;
    share.virtual_seconds =
        std::max(share.virtual_seconds, pool_.get_group(*state_).virtual_seconds - kMaxShareCreditSeconds);
    state_->virtual_seconds = std::max(
        state_->virtual_seconds,
        share.max_queue_seconds - kMaxLeadSeconds * static_cast<double>(pool_.thread_count_) - kMaxShareCreditSeconds);
  }
  state_->tasks.emplace(priority, TaskPool::Task{std::move(task), label, scan});
  const bool may_use_urgent_thread = pool_.may_use_urgent_thread(*state_);
  const bool has_replacements = pool_.replacement_count_ != 0;
  lock.unlock();
  if (may_use_urgent_thread) pool_.urgent_.task_available.notify_one();
  pool_.regular_.task_available.notify_one();
  if (has_replacements) pool_.replacement_task_available_.notify_one();
}

bool TaskQueue::is_scan_busy() const {
  const std::lock_guard lock(pool_.mutex_);
  return std::ranges::any_of(pool_.ready_queues_, [this](const auto& queue) { return state_->shares_scan(*queue); });
}

void TaskQueue::set_class(JobClass job_class) {
  const std::lock_guard lock(pool_.mutex_);
  pool_.assign_class(*state_, std::move(job_class));
}

bool TaskQueue::is_outranked(std::chrono::milliseconds duration) const {
  const auto start_time = std::chrono::steady_clock::now() - duration;
  const std::lock_guard lock(pool_.mutex_);
  return state_->running_count == 0 &&
         std::ranges::any_of(
             std::span(pool_.task_end_times_).subspan(get_priority_level(state_->job_class.priority) + 1),
             [start_time](auto time) { return time > start_time && time != decltype(time)(); });
}

bool TaskQueue::should_release_thread(double task_seconds) const {
  const std::lock_guard lock(pool_.mutex_);
  // The job has become urgent, or is no longer urgent, since the task started.
  if (TaskPool::current_group != &pool_.get_group(*state_)) return true;
  pool_.update_urgent_credit();
  if (pool_.is_deferred(*state_)) return true;
  return std::ranges::any_of(pool_.ready_queues_, [&](const auto& queue) {
    if (queue == state_ || (queue->is_urgent != state_->is_urgent && !pool_.can_serve(TaskPool::current_kind, *queue)))
      return false;
    if (task_seconds >= kTimeSliceSeconds || queue->is_cancelled) return true;
    if (queue->is_urgent != state_->is_urgent) return queue->is_urgent && pool_.urgent_credit_seconds_ > 0;
    return get_priority_level(queue->job_class.priority) > get_priority_level(state_->job_class.priority);
  });
}

void TaskQueue::run_parallel(size_t count, const std::function<void(size_t)>& function) {
  const ReadingScope* caller_scope = ReadingScope::get_current();
  const auto loop = std::make_shared<ParallelLoop>(count, [&](size_t index) {
    if (state_->is_cancelled) throw_unavailable("cannot run a task: the job has ended on this worker");
    const auto scope = continue_reading_scope(caller_scope);
    yield_to_small_jobs();
    function(index);
  });
  for (size_t index = 1; index < std::min(count, get_thread_count()); ++index) {
    submit_task(0, [loop] { loop->run_iterations(); }, current_label);
  }
  loop->run_iterations();
  loop->wait_for_iterations();
}

}  // namespace exactsplit
