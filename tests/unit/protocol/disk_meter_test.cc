#include "protocol/membership/disk_meter.h"

#include <gtest/gtest.h>

#include "protocol/membership/speed_comparison.h"

namespace exactsplit {
namespace {

constexpr uint32_t kDiskThreadCount = 4;
constexpr double kSlowDiskRate = 100e6;

class DiskMeterTest : public testing::Test {
 protected:
  // Each thread runs `task_count` tasks in turn, while the disk supplies kSlowDiskRate.
  void run_tasks(int task_count, Seconds busy_seconds, Seconds wait_seconds) {
    for (int index = 0; index < task_count; ++index) {
      now_ += busy_seconds + wait_seconds;
      const double read_bytes = kSlowDiskRate * (busy_seconds + wait_seconds) / kDiskThreadCount;
      for (uint32_t thread = 0; thread < kDiskThreadCount; ++thread)
        meter_.record_task({busy_seconds, wait_seconds, read_bytes}, now_);
      was_slow_ |= is_slow_now();
    }
  }

  [[nodiscard]] wire::Speed get_speed() const {
    wire::Speed speed;
    meter_.write_disk_shares(now_, speed);
    return speed;
  }

  [[nodiscard]] bool is_slow_now() const { return has_slow_disk(get_speed(), compute_min_speed({1})); }

  void demote_slow_disk() {
    run_tasks(20, 0.025, 0.25);
    meter_.record_demotion(now_);
  }

  DiskMeter meter_{kDiskThreadCount};
  Seconds now_ = 0;
  bool was_slow_ = false;
};

TEST_F(DiskMeterTest, FindsATenthOfTheSpeedAfterFiveSeconds) {
  run_tasks(100, 0.01, 0);
  run_tasks(12, 0.025, 0.25);
  EXPECT_FALSE(was_slow_);
  run_tasks(8, 0.025, 0.25);
  EXPECT_TRUE(is_slow_now());
}

TEST_F(DiskMeterTest, FindsASlowDiskWithFewOfTheBlocksOnlyIfItsWaitsCostMoreThanADemotion) {
  const auto run_passes = [this](int disk_task_count) {
    for (int pass = 0; pass < 20; ++pass) {
      for (uint32_t index = 0; index < 100 * kDiskThreadCount; ++index) meter_.record_task({0.01}, now_);
      now_ += 1;
      run_tasks(disk_task_count, 0.005, 0.1);
    }
  };
  run_passes(2);
  EXPECT_FALSE(was_slow_);
  run_passes(8);
  EXPECT_TRUE(was_slow_);
}

TEST_F(DiskMeterTest, IgnoresOneStallOfAllThreads) {
  run_tasks(550, 0.01, 0);
  run_tasks(1, 0.01, 10);
  run_tasks(500, 0.01, 0);
  EXPECT_FALSE(was_slow_);
}

TEST_F(DiskMeterTest, ReportsItsLowestSampleToPeersForFiveMinutes) {
  run_tasks(8, 0.025, 0.25);
  run_tasks(1000, 0.01, 0);
  EXPECT_LT(get_speed().lowest_disk_share(), 0.1);
  now_ += 300;
  EXPECT_EQ(get_speed().lowest_disk_share(), 1);
}

TEST_F(DiskMeterTest, ForgetsWaitsWithoutADemotion) {
  run_tasks(20, 0.025, 0.25);
  now_ += 10;
  EXPECT_FALSE(is_slow_now());
  EXPECT_FALSE(meter_.try_start_probe(now_));
}

TEST_F(DiskMeterTest, IgnoresADemotionWithAnotherCause) {
  run_tasks(20, 0.25, 0.25);
  meter_.record_demotion(now_);
  EXPECT_FALSE(meter_.try_start_probe(now_));
}

TEST_F(DiskMeterTest, StaysSlowWithoutReadsUntilAProbeIsFaster) {
  demote_slow_disk();
  run_tasks(10'000, 0.01, 0);
  ASSERT_TRUE(meter_.try_start_probe(now_));
  now_ += 30;
  EXPECT_FALSE(meter_.try_start_probe(now_));
  meter_.finish_probe(2 * kSlowDiskRate, now_);
  EXPECT_TRUE(is_slow_now());
  EXPECT_FALSE(meter_.try_start_probe(now_ + 1));
  now_ += 5;
  ASSERT_TRUE(meter_.try_start_probe(now_));
  meter_.finish_probe(4 * kSlowDiskRate, now_);
  EXPECT_EQ(get_speed().lowest_disk_share(), 1);
}

TEST_F(DiskMeterTest, EndsADemotionAfterTenMinutes) {
  demote_slow_disk();
  now_ += 590;
  EXPECT_TRUE(is_slow_now());
  now_ += 20;
  EXPECT_EQ(get_speed().lowest_disk_share(), 1);
}

}  // namespace
}  // namespace exactsplit
