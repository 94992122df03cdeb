#pragma once

#include <chrono>
#include <utility>

namespace exactsplit {

// Measures seconds on the monotonic clock, from its construction.
class Stopwatch {
 public:
  [[nodiscard]] double get_seconds() const { return Seconds(Clock::now() - start_).count(); }

  // Returns get_seconds() and measures from now on.
  double restart() {
    const Clock::time_point now = Clock::now();
    return Seconds(now - std::exchange(start_, now)).count();
  }

 private:
  using Clock = std::chrono::steady_clock;
  using Seconds = std::chrono::duration<double>;

  Clock::time_point start_ = Clock::now();
};

}  // namespace exactsplit
