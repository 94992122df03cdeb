#pragma once

#include <atomic>
#include <cstdint>

#include "common/stopwatch.h"

namespace exactsplit {

// Counts the reads of input files: system calls, or S3 requests.
struct ReadCounters {
  std::atomic<uint64_t> byte_count = 0;
  std::atomic<uint64_t> request_count = 0;
};

// Marks a time in which its thread waits for S3 or for a background read. Scopes may be nested.
class InputWaitScope {
 public:
  InputWaitScope() = default;
  InputWaitScope(const InputWaitScope&) = delete;
  InputWaitScope& operator=(const InputWaitScope&) = delete;
  ~InputWaitScope() { thread_seconds = initial_seconds_ + stopwatch_.get_seconds(); }

  // Returns the total time of the calling thread's scopes.
  static double get_thread_seconds() { return thread_seconds; }

 private:
  static inline thread_local double thread_seconds = 0;

  double initial_seconds_ = thread_seconds;
  Stopwatch stopwatch_;
};

}  // namespace exactsplit
