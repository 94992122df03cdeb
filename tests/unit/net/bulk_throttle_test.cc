#include "net/peer/bulk_throttle.h"

#include <gtest/gtest.h>

namespace exactsplit {
namespace {

TEST(BulkThrottleTest, PausesAtOnceButForAtMostHalfOfALongPeriod) {
  constexpr int kDurationMs = 20'000;
  BulkThrottle throttle;
  const auto start_time = BulkThrottle::Clock::time_point() + std::chrono::hours(1);
  int paused_ms = 0;
  int pause_ms = 0;
  for (int time_ms = 0; time_ms < kDurationMs; ++time_ms) {
    const bool is_paused = throttle.should_pause(start_time + std::chrono::milliseconds(time_ms));
    ASSERT_TRUE(is_paused || time_ms >= 300);
    paused_ms += is_paused ? 1 : 0;
    pause_ms = is_paused ? pause_ms + 1 : 0;
    ASSERT_LE(pause_ms, 400);
  }
  EXPECT_NEAR(paused_ms, kDurationMs / 2.0, 400);
}

}  // namespace
}  // namespace exactsplit
