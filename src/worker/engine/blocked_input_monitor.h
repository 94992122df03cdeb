#pragma once

#include <chrono>
#include <mutex>
#include <string>
#include <vector>

#include "worker/admission/memory_budget.h"
#include "worker/tasks/task_pool.h"

namespace exactsplit {

// Detects system calls on input files that have been blocked for `timeout`, and replaces the compute threads that wait
// for them, as far as the memory budget has room for their scratch memory.
class BlockedInputMonitor {
 public:
  BlockedInputMonitor(TaskPool& pool, MemoryBudget& budget, Cache& cache, std::chrono::milliseconds timeout)
      : pool_(pool), budget_(budget), cache_(cache), timeout_(timeout) {}

  // Call it on the event loop. Starts at most one thread. If a job `awaits_late_reply`, its threads are blocked by
  // another member's input.
  void handle_tick(bool awaits_late_reply);

  // Returns the result of list_blocked_uris at the last tick. Thread-safe.
  [[nodiscard]] std::vector<std::string> get_blocked_uris() const;

 private:
  TaskPool& pool_;
  MemoryBudget& budget_;
  Cache& cache_;
  const std::chrono::milliseconds timeout_;
  mutable std::mutex mutex_;
  std::vector<std::string> blocked_uris_;
};

}  // namespace exactsplit
