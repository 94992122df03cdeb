#include "store/throttling_monitor.h"

#include <gtest/gtest.h>

namespace exactsplit {
namespace {

TEST(ThrottlingMonitorTest, RaisesFactorOnlyWhileSeveralRequestsAreThrottled) {
  ThrottlingMonitor monitor;
  const auto now = ThrottlingMonitor::Clock::now();
  EXPECT_EQ(monitor.get_backoff_factor(now), 1);
  monitor.record_throttling(now);
  EXPECT_EQ(monitor.get_backoff_factor(now), 1);
  for (int index = 0; index < 1000; ++index) monitor.record_throttling(now);
  EXPECT_EQ(monitor.get_backoff_factor(now), 8);
  EXPECT_EQ(monitor.get_backoff_factor(now + std::chrono::seconds(17)), 1);
}

}  // namespace
}  // namespace exactsplit
