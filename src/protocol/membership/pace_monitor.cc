#include "protocol/membership/pace_monitor.h"

#include <ranges>

#include "protocol/membership/speed_comparison.h"

namespace exactsplit {

void PaceMonitor::record_peer_speed(Slot peer, const wire::Heartbeat& heartbeat) {
  peer_speeds_[peer] = heartbeat.speed();
  peer_disk_shares_[peer] = heartbeat.lowest_disk_share();
}

void PaceMonitor::compare_speed(const wire::Speed& speed, bool is_receiving_slowly, Seconds min_duration, Seconds now) {
  const auto peer_speeds = peer_speeds_ | std::views::values;
  const double min_speed = compute_min_speed({peer_speeds.begin(), peer_speeds.end()});
  const auto disk_shares = peer_disk_shares_ | std::views::values;
  const bool has_slow_io =
      is_receiving_slowly || has_slow_disk(speed, compute_min_speed({disk_shares.begin(), disk_shares.end()}));
  (has_slow_io || speed.latest() < min_speed ? slow_time_ : fast_time_) = now;
  // A member that waits for others takes no samples, and may have recovered since its last one.
  const Seconds slow_duration = now - speed.age_seconds() - fast_time_;
  is_lagging_ = has_slow_io || (is_slow(speed, min_speed, timeouts_) && slow_duration >= min_duration);
}

}  // namespace exactsplit
