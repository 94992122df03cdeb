#include "store/request_pacer.h"

#include <gtest/gtest.h>

#include <cmath>
#include <thread>

#include "common/stopwatch.h"
#include "store/request_quota.h"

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

TEST(RequestPacerTest, SpacesRequestsAtMaximumRateAfterOneBurst) {
  RequestPacer pacer;
  const Stopwatch stopwatch;
  for (int index = 0; index < 151; ++index) pacer.wait_to_send(/*max_rate=*/500);
  EXPECT_GE(stopwatch.get_seconds(), 0.199);
}

TEST(RequestPacerTest, AdoptsAcceptedRateOnlyIfRejectionsContinue) {
  for (const int success_count : {1, 2}) {
    RequestPacer pacer;
    pacer.record_success();
    for (int index = 0; index < 5; ++index) pacer.record_throttling();
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    for (int index = 0; index < success_count; ++index) pacer.record_success();
    pacer.record_throttling();
    EXPECT_EQ(pacer.get_rate_limit() <= 20, success_count == 1);
  }
}

TEST(RequestQuotaTest, DividesRateByGreatestCurrentWorkerCount) {
  const auto quota = std::make_shared<RequestQuota>(600);
  const auto small_share = quota->divide_rate(2);
  auto large_share = quota->divide_rate(100);
  EXPECT_EQ(quota->get_own_rate(), 6);
  large_share.reset();
  EXPECT_EQ(quota->get_own_rate(), 300);
}

}  // namespace
}  // namespace exactsplit
