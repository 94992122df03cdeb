#include "store/throttling_monitor.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace exactsplit {
namespace {

constexpr std::chrono::duration<double> kDecayTime{8};
// Below 16, which limits the factor to 8.
constexpr double kMaxThrottledCount = 15;

}  // namespace

void ThrottlingMonitor::record_throttling(Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  throttled_count_ = std::min(compute_decayed_count(now) + 1, kMaxThrottledCount);
  throttling_time_ = now;
}

uint32_t ThrottlingMonitor::get_backoff_factor(Clock::time_point now) const {
  const std::lock_guard lock(mutex_);
  return std::bit_floor(static_cast<uint32_t>(std::max(1.0, compute_decayed_count(now))));
}

double ThrottlingMonitor::compute_decayed_count(Clock::time_point now) const {
  return throttled_count_ * std::exp(-std::max(0.0, (now - throttling_time_) / kDecayTime));
}

}  // namespace exactsplit
