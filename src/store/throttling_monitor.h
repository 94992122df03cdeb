#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>

namespace exactsplit {

// Derives from the recent throttled requests how much periodic tasks should lower their rate. Thread-safe.
class ThrottlingMonitor {
 public:
  using Clock = std::chrono::steady_clock;

  void record_throttling(Clock::time_point now);

  // Returns 1, 2, 4 or 8. It is 1 after a single throttled request, and at most 17 s after the last one.
  [[nodiscard]] uint32_t get_backoff_factor(Clock::time_point now) const;

 private:
  [[nodiscard]] double compute_decayed_count(Clock::time_point now) const;

  mutable std::mutex mutex_;
  double throttled_count_ = 0;  // At throttling_time_. It decays exponentially.
  Clock::time_point throttling_time_;
};

}  // namespace exactsplit
