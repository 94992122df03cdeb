#include "protocol/membership/speed_meter.h"

#include <gtest/gtest.h>

#include "protocol/membership/plan_builder.h"
#include "protocol/membership/speed_comparison.h"

namespace exactsplit {
namespace {

class SpeedMeterTest : public testing::Test {
 protected:
  // Runs `task_count` tasks in turn, of which each takes `seconds` and uses `cpu_seconds`.
  void run_tasks(int task_count, Seconds seconds, Seconds cpu_seconds) {
    for (int index = 0; index < task_count; ++index) {
      now_ += seconds;
      process_cpu_seconds_ += cpu_seconds;
      meter_.record_task(seconds, cpu_seconds);
      if (meter_.is_sample_due(now_)) meter_.finish_sample(now_, process_cpu_seconds_, /*processor_speed=*/1);
      was_slow_ |= is_slow_now();
    }
  }

  [[nodiscard]] bool is_slow_now() const { return is_slow(meter_.get_speed(now_), compute_min_speed({1, 1, 0}), {}); }

  SpeedMeter meter_;
  Seconds now_ = 0;
  Seconds process_cpu_seconds_ = 0;
  bool was_slow_ = false;
};

TEST_F(SpeedMeterTest, FindsATenthOfTheCpuTimeAfterOneSecondOfShortTasks) {
  run_tasks(100, 0.01, 0.01);
  run_tasks(13, 0.1, 0.01);
  EXPECT_TRUE(is_slow_now());
  run_tasks(70, 0.01, 0.01);
  EXPECT_FALSE(is_slow_now());
}

TEST_F(SpeedMeterTest, IgnoresOnePause) {
  run_tasks(100, 0.01, 0.01);
  run_tasks(1, 2.5, 0.01);
  run_tasks(100, 0.01, 0.01);
  EXPECT_FALSE(was_slow_);
}

TEST_F(SpeedMeterTest, ForgetsSlownessWhileIdle) {
  run_tasks(20, 0.1, 0.01);
  ASSERT_TRUE(is_slow_now());
  now_ += 10;
  EXPECT_FALSE(is_slow_now());
}

TEST_F(SpeedMeterTest, OmitsASlowWorkerFromTheFirstPlanOfTheNextJob) {
  run_tasks(20, 0.1, 0.01);
  PlanRequest request;
  request.job.set_row_count(1'000'000);
  for (Incarnation incarnation = 1; incarnation <= 3; ++incarnation) {
    wire::PollReply reply;
    *reply.mutable_readable_rows() = encode_range_set(RangeSet({0, 1'000'000}));
    reply.mutable_speed()->set_latest(1);
    if (incarnation == 1) *reply.mutable_speed() = meter_.get_speed(now_);
    request.candidates.push_back({{incarnation, fmt::format("m{}:1", incarnation), "m:2"}, reply});
  }
  const PlanPointer plan = build_plan(request).plan;
  EXPECT_EQ(plan->get_member_count(), 2);
  EXPECT_FALSE(plan->find_slot(1));

  for (const size_t index : {1, 2}) {
    *request.candidates[index].reply.mutable_readable_rows() = encode_range_set(RangeSet({0, 900'000}));
  }
  const PlanPointer local_plan = build_plan(request).plan;
  EXPECT_TRUE(local_plan->get_member(0).is_slow());
  EXPECT_EQ(local_plan->count_rows(0), 100'000);
}

}  // namespace
}  // namespace exactsplit
