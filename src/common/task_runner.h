#pragma once

#include <cstddef>
#include <functional>

namespace exactsplit {

// Gives a long task access to the worker's other threads. This base class runs everything on the calling thread.
// Thread-safe.
class TaskRunner {
 public:
  virtual ~TaskRunner() = default;

  // Calls `function` once for each index below `count`, on the calling thread and on idle threads, and returns after
  // the last call. Rethrows the first exception. Throws kUnavailable between calls if the job has ended.
  virtual void run_parallel(size_t count, const std::function<void(size_t)>& function) {
    for (size_t index = 0; index < count; ++index) function(index);
  }

  [[nodiscard]] virtual size_t get_thread_count() const { return 1; }
};

}  // namespace exactsplit
