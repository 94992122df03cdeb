// Bounds the simulated time and epochs of a job with the steps and costs of a guessed job at full size.

#include "simulation/guessed_job.h"

#include <gtest/gtest.h>

#include "simulation/simulated_worker.h"

namespace exactsplit {
namespace {

constexpr Seconds kMaxLostTime = 4;

Seconds measure_job(SimulatedCluster& cluster) {
  EXPECT_TRUE(cluster.run_until_outcome(400));
  for (const auto& [epoch, plan] : cluster.store.plans) fmt::println("{}: {}", epoch, plan->get_content().reason());
  fmt::println("{:.2f} s", cluster.now);
  return cluster.now;
}

Seconds measure_undisturbed_job() {
  SimulatedCluster cluster(create_guessed_job_options());
  return measure_job(cluster);
}

TEST(GuessedJobTest, LosesLittleToLookupsThatFindNothing) {
  SimulationOptions options = create_guessed_job_options();
  options.job.has_parts = false;
  SimulatedCluster cluster(options);
  EXPECT_LT(measure_undisturbed_job(), 1.02 * measure_job(cluster));
}

TEST(GuessedJobTest, HasOneEpochWhileSpeedsVary) {
  SimulatedCluster cluster(create_guessed_job_options(100));
  vary_speeds(cluster);
  measure_job(cluster);
  EXPECT_EQ(cluster.store.plans.size(), 1);
}

TEST(GuessedJobTest, MarksOnlyTheMemberThatStaysSlowInALargeCluster) {
  SimulatedCluster undisturbed(create_guessed_job_options(100));
  SimulatedCluster cluster(create_guessed_job_options(100));
  for (const size_t machine : {10, 14, 18}) {
    cluster.run_until_outcome(static_cast<Seconds>(machine) - cluster.now);
    cluster.workers[machine]->slowdown = 5;
    cluster.run_until_outcome(1.4);
    cluster.workers[machine]->slowdown = 1;
  }
  cluster.workers[6]->slowdown = 10;
  EXPECT_LT(measure_job(cluster) - measure_job(undisturbed), kMaxLostTime);
  EXPECT_EQ(cluster.store.plans.size(), 2);
}

TEST(GuessedJobTest, SharesEpochsAmongRestartsThatAreOneSecondApart) {
  SimulatedCluster cluster(create_guessed_job_options());
  schedule_rolling_restart(cluster);
  EXPECT_LT(measure_job(cluster), 1.5 * measure_undisturbed_job());
  EXPECT_EQ(cluster.get_latest_plan()->get_content().evictions_size(), 0);
  EXPECT_LE(cluster.store.plans.size(), 12);
}

// Its rejoining would cost two more epochs and a second timeout.
TEST(GuessedJobTest, DoesNotReadmitAWorkerThatWasSilentForAWhile) {
  SimulatedCluster cluster(create_guessed_job_options());
  cluster.run_until_outcome(1);
  cluster.workers[6]->pause_end_time = cluster.now + 5;
  measure_job(cluster);
  EXPECT_EQ(cluster.store.plans.size(), 2);
}

TEST(GuessedJobTest, StartsNoEpochForWorkersThatStartJustBeforeTheEnd) {
  for (const Seconds start_time : {10, 37}) {
    SimulatedCluster cluster(create_guessed_job_options());
    for (size_t machine = 20; machine < 25; ++machine) cluster.crash_machine(machine, /*is_silent=*/false);
    cluster.run_until_outcome(start_time);
    for (size_t machine = 20; machine < 25; ++machine) cluster.start_machine(machine);
    measure_job(cluster);
    EXPECT_EQ(cluster.get_latest_plan()->get_member_count(), start_time == 10 ? 25 : 20);
  }
}

// The parameter is the time of the fault, in seconds.
using SlowdownTimeTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(Seconds, SlowdownTimeTest, testing::Values(0, 1, 3, 10, 22, 28));

TEST_P(SlowdownTimeTest, LosesLittleToAMemberOfATenthOfTheSpeed) {
  SimulationOptions options = create_guessed_job_options();
  // A member that is slow from the start costs 3.7 to 4.4 s by seed, with or without lookups (journal/churn.md).
  options.job.has_parts = GetParam() != 0;
  SimulatedCluster undisturbed(options);
  SimulatedCluster cluster(options);
  cluster.run_until_outcome(GetParam());
  cluster.workers[6]->slowdown = 10;
  EXPECT_LT(measure_job(cluster) - measure_job(undisturbed), kMaxLostTime);
  EXPECT_EQ(cluster.store.plans.size(), 2);
}

}  // namespace
}  // namespace exactsplit
