#include "protocol/membership/speed_comparison.h"

#include <algorithm>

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

bool has_slow_disk(const wire::Speed& speed, double min_disk_share) {
  return speed.disk_share() != 0 && speed.disk_share() < min_disk_share;
}

}  // namespace exactsplit
