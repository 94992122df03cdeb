#pragma once

#include <chrono>
#include <cstdint>
#include <limits>
#include <mutex>

namespace exactsplit {

// Adapts the rate of one process's requests to a server that throttles them, and that other processes may share
// (journal/s3-throttling.md). It delays nothing until the first throttled request. Thread-safe.
class RequestPacer {
 public:
  using Clock = std::chrono::steady_clock;

  // Blocks until the next request may be sent. Callers return in about the order of their calls.
  void wait_to_send();

  void record_success();
  void record_throttling();

  // Returns requests a second, or infinity.
  [[nodiscard]] double get_rate_limit() const;
  [[nodiscard]] Clock::time_point get_last_success_time() const;

 private:
  std::mutex queue_mutex_;  // Held while the first caller sleeps.
  Clock::time_point send_time_;

  mutable std::mutex mutex_;
  double rate_limit_ = std::numeric_limits<double>::infinity();
  uint64_t increase_count_ = 0;  // Since the last decrease.
  uint64_t delayed_count_ = 0;   // Delayed requests that have not yet increased the limit.
  Clock::time_point success_time_;
  Clock::time_point throttling_time_;
};

}  // namespace exactsplit
