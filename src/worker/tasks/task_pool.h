#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <future>
#include <list>
#include <map>
#include <mutex>
#include <string>
#include <tuple>
#include <vector>

#include "common/job_priority.h"
#include "common/preemption.h"
#include "common/task_runner.h"
#include "worker/tasks/activity_recorder.h"
#include "worker/tasks/scan_order.h"
#include "worker/tasks/thread_states.h"

namespace exactsplit {

class TaskQueue;

// What orders one job's tasks among those of other jobs. All members of the job know the same values, except is_urgent.
struct JobClass {
  JobPriority priority = JobPriority::kNormal;
  std::string submitter;
  double cell_count = 0;
  int64_t submission_time_ms = 0;
  bool is_urgent = false;
};

// The worker's compute threads. The queues of one submitter and priority form a share. A free thread serves the share
// that has used the least time, where each priority level divides the time by 16. Within a share, the smallest and
// oldest job goes first, with a bounded lead. It may leave the thread to a job on the same rows (ScanOrder).
//
// Urgent queues precede the others, but get at most half of the time, or 15/16 beside a lower priority. If they have
// threads of their own, the other threads' tasks are suspended in yield_to_small_jobs, instead of being waited for.
// Otherwise, and for all other queues, a long task must call TaskQueue::should_release_thread.
//
// Replacement threads stand in for blocked ones. They serve the queues whose input is not blocked, belong to neither
// group, and end when they are idle or no longer needed.
// Thread-safe. Must outlive its queues.
class TaskPool final : private Preemptor {
 public:
  explicit TaskPool(size_t thread_count, std::chrono::milliseconds max_scan_wait = std::chrono::seconds(9));
  ~TaskPool();

  // Ends the threads for urgent jobs after their running tasks. Unless `scratch_memory` is null, starts `thread_count`
  // new ones, which hold it.
  void replace_urgent_threads(std::shared_ptr<void> scratch_memory, size_t thread_count);

  // Call it periodically. Threads count as blocked only while `has_blocked_input` is true.
  void detect_blocked_threads(bool has_blocked_input);
  // Returns whether a task waits that a further replacement thread may run.
  [[nodiscard]] bool needs_replacement_thread();
  // The thread holds `scratch_memory`. Does nothing at the process's thread limit.
  void start_replacement_thread(std::shared_ptr<void> scratch_memory);

  [[nodiscard]] double get_task_seconds() const;

 private:
  friend class TaskQueue;

  enum class ThreadKind : uint8_t { kRegular, kUrgent, kReplacement };

  struct Task {
    std::function<void()> function;
    TaskLabel label;
    ScanTask scan;
  };

  struct Share {
    double virtual_seconds = 0;
    double max_queue_seconds = 0;  // The greatest virtual time at which one of its queues has started a task.
  };
  using ShareKey = std::tuple<bool, JobPriority, std::string>;  // With JobClass::is_urgent.

  struct QueueState {
    std::shared_ptr<ActivityRecorder> recorder;
    std::multimap<uint64_t, Task> tasks;
    std::atomic<bool> is_urgent = false;
    std::atomic<bool> is_input_blocked = false;
    std::atomic<bool> is_cancelled = false;
    JobClass job_class;
    std::shared_ptr<Share> share;
    std::shared_ptr<ScanParticipant> scan_participant = std::make_shared<ScanParticipant>();
    std::chrono::steady_clock::time_point creation_time = std::chrono::steady_clock::now();
    size_t running_count = 0;
    double virtual_seconds = 0;  // Within its share.
    double last_task_seconds = 0;

    // Returns whether a ScanOrder orders the tasks of both.
    [[nodiscard]] bool shares_scan(const QueueState& other) const;
  };

  // The urgent queues, or the others.
  struct Group {
    std::condition_variable task_available;  // For the group's own threads.
    size_t running_count = 0;                // Without suspended tasks.
    double virtual_seconds = 0;              // The greatest at which one of its shares has started a task.
    int priority_level = 0;                  // Of the last started task.
  };

  // `scratch_memory` is null unless the thread is for urgent jobs.
  void run_tasks(const std::shared_ptr<void>& scratch_memory);
  void run_replacement_tasks();
  // The task's time counts for `payer`, whose thread it is.
  void run_next_task(const std::shared_ptr<QueueState>& payer, ThreadStates::State& thread,
                     std::unique_lock<std::mutex>& lock);
  void wait_for_core() override;

  // The remaining methods require mutex_.
  // Returns null if the thread has nothing to do.
  std::shared_ptr<QueueState> select_queue(ThreadKind kind);
  // Returns `selected`, or the queue of its priority and scan to which it leaves the thread.
  std::shared_ptr<QueueState> select_queue_in_scan(const std::shared_ptr<QueueState>& selected);
  // Returns whether `queue` leaves even idle threads to an urgent job of high priority.
  [[nodiscard]] bool is_deferred(const QueueState& queue) const;
  [[nodiscard]] bool can_serve(ThreadKind kind, const QueueState& queue) const;
  // Returns whether `queue` is far enough ahead of a ready one of its share to lose its precedence.
  [[nodiscard]] bool has_exhausted_lead(const QueueState& queue) const;
  void assign_class(QueueState& queue, JobClass job_class);
  // Is negative if there are more unblocked replacement threads than needed.
  [[nodiscard]] int64_t count_missing_threads() const;
  void join_ended_threads();
  [[nodiscard]] bool may_use_urgent_thread(const QueueState& queue) const {
    return queue.is_urgent && urgent_thread_memory_;
  }
  Group& get_group(const QueueState& queue) { return queue.is_urgent ? urgent_ : regular_; }
  void update_urgent_credit();
  void change_running_count(Group& group, int change);
  void notify_all_threads();

  static inline thread_local ThreadKind current_kind = ThreadKind::kRegular;
  static inline thread_local const Group* current_group = nullptr;  // That of the running task when it started.

  static inline thread_local bool is_following = false;

  const size_t thread_count_;
  mutable std::mutex mutex_;
  std::vector<std::shared_ptr<QueueState>> ready_queues_;  // The queues that have a task.
  std::map<ShareKey, std::weak_ptr<Share>> shares_;
  std::array<std::chrono::steady_clock::time_point, kPriorityNames.size()> task_end_times_;  // By priority level.
  ScanOrder scan_order_;
  Group regular_;
  Group urgent_;
  double urgent_credit_seconds_ = 0;  // The bounded difference of the groups' task times.
  Stopwatch credit_stopwatch_;
  std::condition_variable core_available_;
  std::shared_ptr<void> urgent_thread_memory_;  // Null unless urgent jobs have threads of their own.
  size_t urgent_thread_count_ = 0;              // If they are all busy, regular threads serve urgent jobs too.
  ThreadStates thread_states_;
  // Blocked tasks distort the groups' times, so no task waits for the other group meanwhile.
  bool has_blocked_input_ = false;
  size_t replacement_count_ = 0;
  std::condition_variable replacement_task_available_;
  double task_seconds_ = 0;
  bool is_stopping_ = false;
  std::list<std::future<void>> threads_;
};

// One job's tasks. Thread-safe.
class TaskQueue : public TaskRunner {
 public:
  TaskQueue(TaskPool& pool, std::shared_ptr<ActivityRecorder> recorder);

  [[nodiscard]] ActivityRecorder& get_recorder() const { return *state_->recorder; }

  // Tasks start in the order of `priority`, lowest first, then of submission. `task` must not throw.
  void submit_task(uint64_t priority, std::function<void()> task, TaskLabel label = {}, const ScanTask& scan = {});
  // Returns whether another job had just started the calling task's columns, and so loads their blocks.
  [[nodiscard]] static bool is_following() { return TaskPool::is_following; }

  void set_scan_id(uint64_t scan_id) { state_->scan_participant->scan_id = scan_id; }
  // Returns whether a task waits whose job has the same scan id and priority.
  [[nodiscard]] bool is_scan_busy() const;

  void set_class(JobClass job_class);
  [[nodiscard]] bool is_urgent() const { return state_->is_urgent; }

  // Returns whether none of the job's tasks runs, and one of a higher priority has ended within `duration`.
  [[nodiscard]] bool is_outranked(std::chrono::milliseconds duration) const;

  // Returns whether the calling task, which has run for `task_seconds`, should end and submit its remaining work as a
  // new task, because another job waits for its thread.
  [[nodiscard]] bool should_release_thread(double task_seconds) const;

  // Makes current and later calls of run_parallel throw kUnavailable.
  void cancel_loops() { state_->is_cancelled = true; }
  [[nodiscard]] bool is_cancelled() const { return state_->is_cancelled; }

  // Keeps the tasks off replacement threads, which they would block too, until cancel_loops is called.
  void set_input_blocked(bool is_blocked) { state_->is_input_blocked = is_blocked; }

  void run_parallel(size_t count, const std::function<void(size_t)>& function) override;
  [[nodiscard]] size_t get_thread_count() const override { return pool_.thread_count_; }

 private:
  TaskPool& pool_;
  std::shared_ptr<TaskPool::QueueState> state_;
};

}  // namespace exactsplit
