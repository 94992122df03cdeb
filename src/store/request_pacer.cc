#include "store/request_pacer.h"

#include <algorithm>
#include <cmath>
#include <thread>
#include <utility>

namespace exactsplit {
namespace {

// At 4 MiB a request this is 10 Gbit/s, so a single 503 costs no throughput.
constexpr double kInitialRateLimit = 300;
constexpr double kMinRateLimit = 1;
constexpr double kDecreaseFactor = 0.85;
// The nth success after a decrease adds n times this. Processes that share a server thus converge to equal rates.
constexpr double kIncreaseStep = 0.015;
// Consecutive rejections may be an outage, so they lower the rate only to this, and only until the next success.
constexpr double kMinProbeRate = 8;
constexpr double kProbeDecreaseFactor = 0.6;
constexpr uint64_t kMinOverloadRejectionCount = 3;
constexpr std::chrono::milliseconds kBurstDuration{100};

}  // namespace

bool RequestPacer::wait_to_send(double max_rate) {
  const std::lock_guard queue_lock(queue_mutex_);
  const double current_rate = get_current_rate();
  const std::chrono::duration<double> interval((1.0 + priority_request_count_.exchange(0)) /
                                               std::min(current_rate, max_rate));
  const Clock::time_point now = Clock::now();
  send_time_ = std::max(current_rate < max_rate ? now : now - kBurstDuration,
                        send_time_ + std::chrono::duration_cast<Clock::duration>(interval));
  if (send_time_ <= now) return false;
  std::this_thread::sleep_until(send_time_);
  const std::lock_guard lock(mutex_);
  if (rate_limit_ < max_rate) ++delayed_count_;
  return true;
}

void RequestPacer::record_success() {
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  const std::chrono::duration<double> interval = now - std::exchange(success_time_, now);
  const bool was_overloaded = std::exchange(rejection_count_, 0) >= kMinOverloadRejectionCount;
  accepted_rate_ = was_overloaded ? 1 / interval.count() : std::numeric_limits<double>::infinity();
  // A request that the limit did not delay is no evidence that a higher rate would succeed.
  if (delayed_count_ == 0) return;
  --delayed_count_;
  rate_limit_ += kIncreaseStep * static_cast<double>(++increase_count_);
}

void RequestPacer::record_throttling() {
  const std::lock_guard lock(mutex_);
  // A server that rejects every request has an outage, which must not lower the rate after its end.
  if (success_time_ > throttling_time_)
    rate_limit_ = std::min(kDecreaseFactor * rate_limit_, std::max(kMinProbeRate, 2 * accepted_rate_));
  ++rejection_count_;
  rate_limit_ = std::clamp(rate_limit_, kMinRateLimit, kInitialRateLimit);
  throttling_time_ = Clock::now();
  increase_count_ = delayed_count_ = 0;
}

double RequestPacer::get_current_rate() const {
  const std::lock_guard lock(mutex_);
  if (rejection_count_ <= 1) return rate_limit_;
  const double probe_rate = rate_limit_ * std::pow(kProbeDecreaseFactor, rejection_count_ - 1);
  return std::min(rate_limit_, std::max(kMinProbeRate, probe_rate));
}

double RequestPacer::get_rate_limit() const {
  const std::lock_guard lock(mutex_);
  return rate_limit_;
}

RequestPacer::Clock::time_point RequestPacer::get_last_success_time() const {
  const std::lock_guard lock(mutex_);
  return success_time_;
}

}  // namespace exactsplit
