// Bounds the simulated time and epochs of a job with the steps and costs of a guessed job at full size.

#include <gtest/gtest.h>

#include "simulation/simulated_cluster.h"
#include "simulation/simulated_worker.h"

namespace exactsplit {
namespace {

constexpr uint32_t kShortStepCount = 7;
constexpr Seconds kMaxLostTime = 4;

// Seven steps of 0.3 s, and a pass of 30 s in teams of 8.
SimulationOptions create_options(size_t machine_count = 25) {
  return {.machine_count = machine_count,
          .window_tile_count = 75,
          .job = {.row_count = 4'000'000'000,
                  .step_count = kShortStepCount + 1,
                  .min_tile_count = 1000,
                  .max_tile_count = 1000,
                  .group_count = 1000,
                  .team_size = 8,
                  .shard_setup_cost = 30,
                  .stateless_percent = 25,
                  .short_step_count = kShortStepCount},
          .tile_seconds = 0.02,
          .shards_per_machine = 4,
          .merge_seconds = 0.004,
          .table_seconds = 0.012};
}

Seconds measure_job(SimulatedCluster& cluster) {
  EXPECT_TRUE(cluster.run_until_outcome(400));
  for (const auto& [epoch, plan] : cluster.store.plans) fmt::println("{}: {}", epoch, plan->get_content().reason());
  fmt::println("{:.2f} s", cluster.now);
  return cluster.now;
}

Seconds measure_undisturbed_job() {
  SimulatedCluster cluster(create_options());
  return measure_job(cluster);
}

void vary_speed(SimulatedCluster& cluster, size_t machine) {
  cluster.workers[machine]->slowdown = 0.7 + 1.8 * std::pow(cluster.draw_number(), 4);
  cluster.schedule_event(cluster.draw_number(20), [&cluster, machine] { vary_speed(cluster, machine); });
}

TEST(GuessedJobTest, HasOneEpochWhileSpeedsVary) {
  SimulatedCluster cluster(create_options(100));
  for (size_t machine = 0; machine < cluster.workers.size(); ++machine) vary_speed(cluster, machine);
  measure_job(cluster);
  EXPECT_EQ(cluster.store.plans.size(), 1);
}

// The parameter is the time of the fault, in seconds.
using SlowdownTimeTest = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(Seconds, SlowdownTimeTest, testing::Values(0, 1, 3, 10, 22, 28));

TEST_P(SlowdownTimeTest, LosesLittleToAMemberOfATenthOfTheSpeed) {
  SimulatedCluster cluster(create_options());
  cluster.run_until_outcome(GetParam());
  cluster.workers[6]->slowdown = 10;
  EXPECT_LT(measure_job(cluster) - measure_undisturbed_job(), kMaxLostTime);
  EXPECT_EQ(cluster.store.plans.size(), 2);
}

}  // namespace
}  // namespace exactsplit
