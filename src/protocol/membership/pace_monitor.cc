#include "protocol/membership/pace_monitor.h"

#include <algorithm>
#include <ranges>

namespace exactsplit {
namespace {

// Healthy machines differ by 2x to 3x, which stealing evens out.
constexpr double kToleratedSlowdown = 4;

}  // namespace

double compute_min_speed(std::vector<double> speeds) {
  std::erase(speeds, 0);
  if (speeds.empty()) return 0;
  const auto median = speeds.begin() + std::ssize(speeds) / 2;
  std::ranges::nth_element(speeds, median);
  return *median / kToleratedSlowdown;
}

bool is_slow(const wire::Speed& speed, double min_speed, const Timeouts& timeouts) {
  return speed.recent_peak() != 0 && speed.recent_peak() < min_speed && speed.age_seconds() < timeouts.failure;
}

void PaceMonitor::compare_speed(const wire::Speed& speed, bool is_receiving_slowly, Seconds now) {
  const auto peer_speeds = peer_speeds_ | std::views::values;
  const double min_speed = compute_min_speed({peer_speeds.begin(), peer_speeds.end()});
  is_lagging_ = is_receiving_slowly || is_slow(speed, min_speed, timeouts_);
  if (is_receiving_slowly || speed.latest() < min_speed) slow_time_ = now;
}

}  // namespace exactsplit
