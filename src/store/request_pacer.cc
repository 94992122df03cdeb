#include "store/request_pacer.h"

#include <algorithm>
#include <thread>

namespace exactsplit {
namespace {

// At 4 MiB a request this is 10 Gbit/s, so a single 503 costs no throughput.
constexpr double kInitialRateLimit = 300;
constexpr double kMinRateLimit = 1;
constexpr double kDecreaseFactor = 0.85;
// The nth success after a decrease adds n times this. Processes that share a server thus converge to equal rates.
constexpr double kIncreaseStep = 0.015;

}  // namespace

void RequestPacer::wait_to_send() {
  const std::lock_guard queue_lock(queue_mutex_);
  const std::chrono::duration<double> interval(1 / get_rate_limit());
  const Clock::time_point now = Clock::now();
  send_time_ = std::max(now, send_time_ + std::chrono::duration_cast<Clock::duration>(interval));
  if (send_time_ == now) return;
  std::this_thread::sleep_until(send_time_);
  const std::lock_guard lock(mutex_);
  ++delayed_count_;
}

void RequestPacer::record_success() {
  const std::lock_guard lock(mutex_);
  success_time_ = Clock::now();
  // A request that the limit did not delay is no evidence that a higher rate would succeed.
  if (delayed_count_ == 0) return;
  --delayed_count_;
  rate_limit_ += kIncreaseStep * static_cast<double>(++increase_count_);
}

void RequestPacer::record_throttling() {
  const std::lock_guard lock(mutex_);
  // A server that rejects every request has an outage, which must not lower the rate after its end.
  if (success_time_ > throttling_time_) rate_limit_ *= kDecreaseFactor;
  rate_limit_ = std::clamp(rate_limit_, kMinRateLimit, kInitialRateLimit);
  throttling_time_ = Clock::now();
  increase_count_ = delayed_count_ = 0;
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
