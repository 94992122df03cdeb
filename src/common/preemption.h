#pragma once

#include <atomic>

namespace exactsplit {

// Lets a scheduler suspend the long tasks of its threads.
class Preemptor {
 public:
  // Null on a thread that is never suspended.
  static inline thread_local Preemptor* current = nullptr;
  // The time for which the calling thread's current task has been suspended.
  static inline thread_local double suspended_seconds = 0;

  std::atomic<bool> is_preemption_possible = false;

  // Blocks while other tasks should have the calling thread's core.
  virtual void wait_for_core() = 0;

 protected:
  ~Preemptor() = default;
};

// Lends the core to the tasks of much smaller jobs, if there are any. Call it about once a millisecond in a long task.
// It blocks for a bounded time, so the caller may hold locks.
inline void yield_to_small_jobs() {
  Preemptor* preemptor = Preemptor::current;
  if (preemptor != nullptr && preemptor->is_preemption_possible.load(std::memory_order_relaxed)) {
    preemptor->wait_for_core();
  }
}

}  // namespace exactsplit
