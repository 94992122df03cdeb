#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <limits>
#include <mutex>

namespace exactsplit {

// Keeps the rate of one process's requests below a maximum, and adapts it to a server that throttles them, and that
// other processes may share (journal/s3-throttling.md, journal/s3-reads.md). Thread-safe.
class RequestPacer {
 public:
  using Clock = std::chrono::steady_clock;

  // Blocks until the next request may be sent, and returns whether it had to. Callers return in about the order of
  // their calls. After a pause, a tenth of a second's requests at `max_rate` may be sent at once.
  bool wait_to_send(double max_rate = std::numeric_limits<double>::infinity());

  // Delays the next wait_to_send for a request that is sent without it. Does not block.
  void record_priority_request() { ++priority_request_count_; }

  void record_success();
  void record_throttling();

  // Returns the requests a second that throttling has left, or infinity.
  [[nodiscard]] double get_rate_limit() const;
  [[nodiscard]] Clock::time_point get_last_success_time() const;

 private:
  // Returns the limit, which each rejection since the last success lowers further.
  [[nodiscard]] double get_current_rate() const;

  std::mutex queue_mutex_;  // Held while the first caller sleeps.
  Clock::time_point send_time_;
  std::atomic<uint32_t> priority_request_count_ = 0;  // Not yet included in send_time_.

  mutable std::mutex mutex_;
  double rate_limit_ = std::numeric_limits<double>::infinity();
  uint64_t increase_count_ = 0;   // Since the last decrease.
  uint64_t delayed_count_ = 0;    // Delayed requests that have not yet increased the limit.
  uint64_t rejection_count_ = 0;  // Since the last success.
  // The inverse of the time between the last two successes if only rejections were between them, or else infinity.
  double accepted_rate_ = std::numeric_limits<double>::infinity();
  Clock::time_point success_time_;
  Clock::time_point throttling_time_;
};

}  // namespace exactsplit
