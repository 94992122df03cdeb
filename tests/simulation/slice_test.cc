// Checks that a job advances, and stays exact, while its epochs are shorter than its tiles.

#include <gtest/gtest.h>

#include "simulation/random_faults.h"
#include "simulation/simulated_worker.h"

namespace exactsplit {
namespace {

constexpr size_t kMemberCount = 4;
constexpr Seconds kStepSeconds = 40;
constexpr uint32_t kStepCount = 2;
constexpr Seconds kJobSeconds = kStepCount * kStepSeconds;

enum class Interruption { kKill, kDrain, kKillAll, kSuspension };

struct Shape {
  uint32_t tile_count = 0;
  uint32_t row_group_width = 1;
};

SimulationOptions create_options(Shape shape) {
  return {.machine_count = kMemberCount,
          .radix = shape.row_group_width == 1 ? 2U : 32U,
          .window_tile_count = 40,
          .job = {.row_count = 4'000'000'000,
                  .step_count = kStepCount,
                  .min_tile_count = shape.tile_count,
                  .max_tile_count = shape.tile_count,
                  .group_count = shape.tile_count,
                  .row_group_width = shape.row_group_width},
          .tile_seconds = kStepSeconds / shape.tile_count,
          .shards_per_machine = 16,
          .tick_seconds = 0.05,
          .load_seconds = 0.1};
}

void restart_machine(SimulatedCluster& cluster, size_t machine) {
  cluster.crash_machine(machine, /*is_silent=*/false);
  cluster.schedule_event(0.1, [&cluster, machine] { cluster.start_machine(machine); });
}

// Interrupts the job after every `interval` until the test ends. Each member is replaced in turn, the root too.
void interrupt_repeatedly(SimulatedCluster& cluster, Interruption interruption, Seconds interval, size_t count = 0) {
  cluster.schedule_event(interval, [=, &cluster] {
    const size_t machine = count % kMemberCount;
    switch (interruption) {
      case Interruption::kKill:
        restart_machine(cluster, machine);
        break;
      case Interruption::kDrain:
        cluster.workers[machine]->drain_worker();
        cluster.schedule_event(0.5, [&cluster, machine] { restart_machine(cluster, machine); });
        break;
      case Interruption::kKillAll:
        for (size_t index = 0; index < kMemberCount; ++index) restart_machine(cluster, index);
        break;
      case Interruption::kSuspension:
        for (const auto& worker : cluster.workers) worker->suspend_job();
        break;
    }
    interrupt_repeatedly(cluster, interruption, interval, count + 1);
  });
}

using InterruptedJobTest = testing::TestWithParam<Interruption>;
INSTANTIATE_TEST_SUITE_P(Interruptions, InterruptedJobTest,
                         testing::Values(Interruption::kKill, Interruption::kDrain, Interruption::kKillAll,
                                         Interruption::kSuspension));

TEST_P(InterruptedJobTest, FinishesAlthoughNoEpochOutlastsATile) {
  // After all are killed, the job waits for a scan, and the first checkpoint for half of a failure timeout.
  const bool restarts_all = GetParam() == Interruption::kKillAll;
  for (const Shape shape : {Shape{1}, Shape{4}, Shape{12, kMemberCount}}) {
    SCOPED_TRACE(fmt::format("tile_count={}, row_group_width={}", shape.tile_count, shape.row_group_width));
    SimulatedCluster cluster(create_options(shape));
    interrupt_repeatedly(cluster, GetParam(), restarts_all ? 9 : 2);
    EXPECT_TRUE(cluster.run_until_outcome(4 * kJobSeconds));
    EXPECT_GE(cluster.continued_tile_count, kStepCount * shape.tile_count);
    fmt::println("{:.2f} times the job's duration, {} epochs", cluster.now / kJobSeconds, cluster.store.plans.size());
  }
}

TEST(SliceTest, FinishesAStepWithManyTilesThatEachOutlastTheEpochs) {
  constexpr uint32_t kTileCount = 40;
  SimulationOptions options = create_options({kTileCount});
  options.job.step_count = 1;
  options.tile_seconds = 3;
  SimulatedCluster cluster(options);
  interrupt_repeatedly(cluster, Interruption::kKill, 2);
  EXPECT_TRUE(cluster.run_until_outcome(4 * kTileCount * options.tile_seconds));
}

TEST(SliceTest, CountsNoSliceWithoutAFaultOrAfterOne) {
  for (const bool has_fault : {false, true}) {
    SimulatedCluster cluster(create_options({1}));
    if (has_fault) cluster.schedule_event(kStepSeconds / 2, [&] { cluster.crash_machine(0, /*is_silent=*/false); });
    EXPECT_TRUE(cluster.run_until_outcome(3 * kJobSeconds));
    EXPECT_EQ(cluster.continued_tile_count, 0);
  }
}

using ShortEpochTest = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(SeedBatches, ShortEpochTest, testing::Range<uint64_t>(0, 2));

TEST_P(ShortEpochTest, FinishesExactlyUnderRandomFaults) {
  constexpr uint64_t kSeedCount = 120;
  size_t sliced_job_count = 0;
  for (uint64_t seed = GetParam() * kSeedCount; seed < (GetParam() + 1) * kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SliceOutcome outcome;
    EXPECT_NO_THROW(outcome = run_with_short_epochs(seed));
    EXPECT_TRUE(outcome.has_outcome);
    sliced_job_count += outcome.continued_tile_count != 0 ? 1 : 0;
  }
  EXPECT_GT(sliced_job_count, kSeedCount / 2);
}

}  // namespace
}  // namespace exactsplit
