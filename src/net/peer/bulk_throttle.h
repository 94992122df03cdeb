#pragma once

#include <algorithm>
#include <chrono>

namespace exactsplit {

// Decides when backlogged bulk connections pause, so that the network's queues drain for an urgent job. They pause for
// at most half of the time, and never for as long as a peer would take for a delayed link. Not thread-safe.
class BulkThrottle {
 public:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::milliseconds kPauseDuration{5};

  // Returns whether the caller should wait for kPauseDuration, and then ask again.
  bool should_pause(Clock::time_point now) {
    if (now < pause_end_time_) return true;
    credit_ =
        std::min<Clock::duration>(credit_ + std::min<Clock::duration>(now - update_time_, kMaxCredit), kMaxCredit);
    update_time_ = now;
    // Short pauses would end before the queues have drained.
    is_exhausted_ = credit_ < (is_exhausted_ ? kMaxCredit / 2 : kPauseDuration);
    if (is_exhausted_) return false;
    credit_ -= kPauseDuration;
    update_time_ = pause_end_time_ = now + kPauseDuration;
    return true;
  }

 private:
  static constexpr std::chrono::milliseconds kMaxCredit{400};

  Clock::duration credit_ = kMaxCredit;
  Clock::time_point update_time_;
  Clock::time_point pause_end_time_;
  bool is_exhausted_ = false;
};

}  // namespace exactsplit
