#pragma once

#include <map>

#include "protocol/core/plan.h"
#include "protocol/core/timeouts.h"

namespace exactsplit {

// Compares one member's speed (see SpeedMeter) with its peers', in one epoch. Not thread-safe.
class PaceMonitor {
 public:
  PaceMonitor(Timeouts timeouts, Seconds now) : timeouts_(timeouts), slow_time_(now), fast_time_(now) {}

  void record_peer_speed(Slot peer, const wire::Heartbeat& heartbeat);
  // The member lags once it has been slow for `min_duration`, or at once if `is_receiving_slowly` or its disk is slow.
  void compare_speed(const wire::Speed& speed, bool is_receiving_slowly, Seconds min_duration, Seconds now);

  [[nodiscard]] bool is_lagging() const { return is_lagging_; }
  // Returns the last time at which the member's latest sample was slow, or else the start of the epoch.
  [[nodiscard]] Seconds get_slow_time() const { return slow_time_; }

 private:
  Timeouts timeouts_;
  std::map<Slot, double> peer_speeds_;
  std::map<Slot, double> peer_disk_shares_;
  bool is_lagging_ = false;
  Seconds slow_time_;
  Seconds fast_time_;  // Like slow_time_, for a sample that was not slow.
};

}  // namespace exactsplit
