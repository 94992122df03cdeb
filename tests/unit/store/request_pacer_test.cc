#include "store/request_pacer.h"

#include <gtest/gtest.h>

#include <cmath>

#include "common/stopwatch.h"

namespace exactsplit {
namespace {

void send_successful_requests(RequestPacer& pacer, int request_count) {
  for (int index = 0; index < request_count; ++index) {
    pacer.wait_to_send();
    pacer.record_success();
  }
}

TEST(RequestPacerTest, HasNoLimitUntilThrottled) {
  RequestPacer pacer;
  send_successful_requests(pacer, 100);
  EXPECT_TRUE(std::isinf(pacer.get_rate_limit()));
}

TEST(RequestPacerTest, LowersLimitOnlyWhileSomeRequestsSucceed) {
  RequestPacer pacer;
  pacer.record_throttling();
  const double initial_limit = pacer.get_rate_limit();
  for (int index = 0; index < 100; ++index) pacer.record_throttling();
  EXPECT_EQ(pacer.get_rate_limit(), initial_limit);
  for (int index = 0; index < 1000; ++index) {
    pacer.record_success();
    pacer.record_throttling();
  }
  EXPECT_EQ(pacer.get_rate_limit(), 1);
}

TEST(RequestPacerTest, SpacesRequestsAndRaisesLimitOnlyForDelayedOnes) {
  RequestPacer pacer;
  pacer.record_throttling();
  const double initial_limit = pacer.get_rate_limit();
  for (int index = 0; index < 100; ++index) pacer.record_success();
  EXPECT_EQ(pacer.get_rate_limit(), initial_limit);
  const Stopwatch stopwatch;
  send_successful_requests(pacer, 31);
  EXPECT_GE(stopwatch.get_seconds(), 30 / pacer.get_rate_limit());
  EXPECT_GT(pacer.get_rate_limit(), initial_limit);
}

}  // namespace
}  // namespace exactsplit
