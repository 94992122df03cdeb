#pragma once

#include <algorithm>
#include <chrono>
#include <deque>

namespace exactsplit {

// Estimates after how long a read of one disk has stalled, from the latencies of its recent reads. Not thread-safe.
class ReadTimeout {
 public:
  using Duration = std::chrono::steady_clock::duration;

  static constexpr Duration kMinTimeout = std::chrono::seconds(1);
  static constexpr Duration kMaxTimeout = std::chrono::seconds(10);
  static constexpr size_t kLatencyCount = 64;

  void record_latency(Duration latency) {
    if (latencies_.size() == kLatencyCount) latencies_.pop_front();
    latencies_.push_back(latency);
  }

  // Returns kMaxTimeout until there are kLatencyCount latencies.
  [[nodiscard]] Duration compute_timeout() const {
    constexpr int kLatencyFactor = 8;
    if (latencies_.size() < kLatencyCount) return kMaxTimeout;
    return std::clamp(kLatencyFactor * std::ranges::max(latencies_), kMinTimeout, kMaxTimeout);
  }

 private:
  std::deque<Duration> latencies_;
};

}  // namespace exactsplit
