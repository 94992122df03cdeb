#include "blocks/read_timeout.h"

#include <gtest/gtest.h>

namespace exactsplit {
namespace {

void record_latencies(ReadTimeout& timeout, size_t count, int milliseconds) {
  for (size_t index = 0; index < count; ++index) timeout.record_latency(std::chrono::milliseconds(milliseconds));
}

TEST(ReadTimeoutTest, IsShortOnlyAfterManyFastReads) {
  ReadTimeout timeout;
  record_latencies(timeout, ReadTimeout::kLatencyCount - 1, /*milliseconds=*/2);
  EXPECT_EQ(timeout.compute_timeout(), ReadTimeout::kMaxTimeout);
  record_latencies(timeout, 1, /*milliseconds=*/2);
  EXPECT_EQ(timeout.compute_timeout(), ReadTimeout::kMinTimeout);
}

TEST(ReadTimeoutTest, FollowsTheSlowestRecentRead) {
  ReadTimeout timeout;
  record_latencies(timeout, 1, /*milliseconds=*/5000);
  record_latencies(timeout, ReadTimeout::kLatencyCount - 1, /*milliseconds=*/500);
  EXPECT_EQ(timeout.compute_timeout(), ReadTimeout::kMaxTimeout);
  record_latencies(timeout, 1, /*milliseconds=*/2);
  EXPECT_EQ(timeout.compute_timeout(), std::chrono::seconds(4));
}

}  // namespace
}  // namespace exactsplit
