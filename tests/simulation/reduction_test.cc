// Bounds the simulated time, messages and merges of row groups and task stealing.

#include <gtest/gtest.h>

#include "simulation/simulated_cluster.h"
#include "simulation/simulated_worker.h"

namespace exactsplit {
namespace {

// Two steps of 10 s, with a credit window of 2 s.
SimulationOptions create_options(size_t machine_count, uint32_t row_group_width = 1) {
  return {.machine_count = machine_count,
          .window_tile_count = 40,
          .job = {.row_count = 4'000'000'000,
                  .step_count = 2,
                  .min_tile_count = 200,
                  .max_tile_count = 200,
                  .group_count = 200,
                  .row_group_width = row_group_width}};
}

// Two steps with the costs of a guessed pass at full size, in which tables take 40% of the time without row groups.
SimulationOptions create_pass_options(uint32_t row_group_width) {
  SimulationOptions options = create_options(25, row_group_width);
  options.window_tile_count = 75;
  options.job.min_tile_count = options.job.max_tile_count = options.job.group_count = 1000;
  options.job.shard_setup_cost = 40;
  options.tile_seconds = 0.018;
  options.table_seconds = 0.012;
  return options;
}

Seconds measure_job(SimulatedCluster& cluster) {
  EXPECT_TRUE(cluster.run_until_outcome(400));
  fmt::println("{:.2f} s in {} epochs; {} tasks stolen, {} shards prepared, {} offers", cluster.now,
               cluster.store.plans.size(), cluster.stolen_task_count, cluster.prepared_shard_count,
               cluster.message_counts[wire::Message::kPartialOffer]);
  return cluster.now;
}

Seconds measure_lost_time(SimulatedCluster& cluster) {
  SimulatedCluster healthy_cluster(cluster.options);
  const Seconds healthy_time = measure_job(healthy_cluster);
  return measure_job(cluster) - healthy_time;
}

void alternate_speed(SimulatedCluster& cluster, size_t machine) {
  cluster.workers[machine]->slowdown = cluster.draw_number() < 0.5 ? 0.75 : 1.5;  // The mean speed is 1.
  cluster.schedule_event(cluster.draw_number(10), [&cluster, machine] { alternate_speed(cluster, machine); });
}

void alternate_speeds(SimulatedCluster& cluster) {
  for (size_t machine = 0; machine < cluster.workers.size(); ++machine) alternate_speed(cluster, machine);
}

TEST(MergerTest, MergesEachTileOnceWhileItsInputsFitInMemory) {
  SimulatedCluster cluster(create_options(25));
  measure_job(cluster);
  // The model returns two sums for a quarter of the tiles, and their owners do not merge them.
  EXPECT_EQ(cluster.merge_count, 2 * 50 * 24);
}

TEST(MergerTest, ReturnsNoCreditInAStepThatFitsInMemory) {
  SimulationOptions options = create_options(25);
  options.window_tile_count = 400;
  SimulatedCluster cluster(options);
  measure_job(cluster);
  EXPECT_EQ(cluster.message_counts[wire::Message::kPartial], 400 * 24);
  EXPECT_EQ(cluster.message_counts[wire::Message::kCredit], 0);
}

TEST(MergerTest, FoldsInputsWhenOneTileFillsTheWindow) {
  SimulationOptions options = create_options(32);
  options.window_tile_count = 1;
  options.job.group_count = 1;
  SimulatedCluster cluster(options);
  measure_job(cluster);  // PartialMemory checks the bound.
  EXPECT_GT(cluster.merge_count, 2 * 200 * 20);
}

TEST(StealingTest, StealsNothingAmongEqualMembers) {
  SimulatedCluster cluster(create_options(25));
  measure_job(cluster);
  EXPECT_EQ(cluster.stolen_task_count, 0);
}

TEST(StealingTest, StealsNothingWhileInputIsThrottledOrCachesFill) {
  for (const auto condition : {&SimulatedWorker::is_input_throttled, &SimulatedWorker::is_filling_cache}) {
    SimulatedCluster cluster(create_options(25));
    cluster.workers[3]->slowdown = 2;
    for (const auto& worker : cluster.workers) (*worker).*condition = true;
    measure_job(cluster);
    EXPECT_EQ(cluster.stolen_task_count, 0);
  }
}

TEST(StealingTest, LeavesStoredBlocksToTheirHolderIfS3ObjectsAreSmall) {
  SimulationOptions options = create_options(25, /*row_group_width=*/5);
  options.stored_block_cost = 0.25;
  SimulatedCluster first_cluster(options);
  measure_job(first_cluster);
  options.disks = first_cluster.disks;
  const auto count_built_rows = [&](double object_row_count) {
    options.job.request_seconds = static_cast<double>(options.job.row_count) / object_row_count / 5000;
    SimulatedCluster cluster(options);
    cluster.workers[3]->host_slowdown = 2;
    measure_job(cluster);
    return cluster.built_row_count;
  };
  EXPECT_EQ(count_built_rows(1000), 0);
  EXPECT_GT(count_built_rows(100'000), 0);
}

TEST(StealingTest, StealsNothingAfterAReaderHasCrashed) {
  for (const bool has_crashed_reader : {false, true}) {
    SimulationOptions options = create_options(25);
    options.has_crashed_reader = has_crashed_reader;
    SimulatedCluster cluster(options);
    cluster.workers[3]->slowdown = 2;
    measure_job(cluster);
    EXPECT_EQ(cluster.stolen_task_count == 0, has_crashed_reader);
  }
}

TEST(StealingTest, HasNoHoldersAfterAReaderHasCrashed) {
  const auto count_prepared_shards = [](uint32_t row_group_width) {
    SimulationOptions options = create_options(25, row_group_width);
    options.has_crashed_reader = true;
    SimulatedCluster cluster(options);
    measure_job(cluster);
    return cluster.prepared_shard_count;
  };
  EXPECT_EQ(count_prepared_shards(2), count_prepared_shards(1));
}

TEST(StealingTest, BalancesAMemberOfHalfTheSpeedWithoutANewPlan) {
  for (const size_t replica_count : {0, 3}) {
    SimulationOptions options = create_options(25);
    options.replica_count = replica_count;
    SimulatedCluster cluster(options);
    cluster.workers[3]->slowdown = 2;
    // Without stealing it loses 20 s. Three members that share its rows perfectly lose 4 s.
    EXPECT_LT(measure_lost_time(cluster), replica_count == 0 ? 2 : 6);
    EXPECT_EQ(cluster.store.plans.size(), 1);
  }
}

TEST(StealingTest, StealsNothingAndFormsNoRowGroupWithoutReplicas) {
  SimulationOptions options = create_options(9, /*row_group_width=*/0);
  options.replica_count = 1;
  SimulatedCluster cluster(options);
  cluster.workers[3]->slowdown = 2;
  measure_job(cluster);
  EXPECT_EQ(cluster.stolen_task_count, 0);
  EXPECT_EQ(cluster.computed_tile_count, 9 * 400);
}

TEST(StealingTest, BalancesAStepThatFitsInTheCreditWindow) {
  SimulationOptions options = create_options(25);
  options.window_tile_count = 200;
  SimulatedCluster cluster(options);
  cluster.workers[3]->slowdown = 2;
  EXPECT_LT(measure_lost_time(cluster), 3);
  EXPECT_EQ(cluster.store.plans.size(), 1);
}

TEST(StealingTest, FollowsChangingSpeedsWithoutLookups) {
  SimulationOptions options = create_options(49);
  options.job.has_parts = false;
  SimulatedCluster cluster(options);
  alternate_speeds(cluster);
  EXPECT_LT(measure_lost_time(cluster), 3);
  EXPECT_EQ(cluster.store.plans.size(), 1);
}

TEST(StealingTest, FollowsSpeedsThatChangeWithinAStep) {
  constexpr uint64_t kSeedCount = 8;  // One draw of the speeds loses 1.3 to 4.6 s.
  Seconds lost_time = 0;
  for (SimulationOptions options = create_options(49); options.seed < kSeedCount; ++options.seed) {
    SimulatedCluster cluster(options);
    alternate_speeds(cluster);
    lost_time += measure_lost_time(cluster);
    EXPECT_EQ(cluster.store.plans.size(), 1);
  }
  EXPECT_LT(lost_time / kSeedCount, 3);
}

TEST(StealingTest, FinishesInTheNextEpochAfterTasksWereStolen) {
  for (const uint32_t row_group_width : {1, 4}) {
    SimulatedCluster cluster(create_options(25, row_group_width));
    cluster.run_until([&] { return cluster.decision_count == 1; }, 60);
    cluster.workers[3]->slowdown = 2;
    ASSERT_TRUE(cluster.run_until([&] { return cluster.finalized_tile_count > 320; }, 60));
    ASSERT_GT(cluster.stolen_task_count, 0);
    cluster.workers[5]->report_connection_failure(cluster.workers[6]->identity.incarnation, /*is_terminated=*/false);
    measure_job(cluster);
    EXPECT_EQ(cluster.store.plans.size(), 2);
  }
}

TEST(StealingTest, FollowsSpeedsWhenShardsAndTablesHaveCosts) {
  for (const uint32_t row_group_width : {1, 4}) {
    SimulatedCluster cluster(create_pass_options(row_group_width));
    alternate_speeds(cluster);
    // Without stealing, members alone lose 23 s.
    EXPECT_LT(measure_lost_time(cluster), 6);
    EXPECT_EQ(cluster.store.plans.size(), 1);
  }
}

TEST(RowGroupTest, GivesASlowMemberFewerTilesWithoutPreparingFurtherShards) {
  SimulationOptions options = create_options(4, /*row_group_width=*/4);
  SimulatedCluster cluster(options);
  cluster.workers[3]->slowdown = 2;
  // An eighth of the row group's speed is missing, which must cost 2.9 s.
  EXPECT_LT(measure_lost_time(cluster), 4);
  EXPECT_EQ(cluster.prepared_shard_count, 2 * 4 * 4 * options.shards_per_machine);
  EXPECT_EQ(cluster.store.plans.size(), 1);
}

TEST(RowGroupTest, ReturnsTilesToAMemberThatRecovers) {
  SimulatedCluster cluster(create_options(4, /*row_group_width=*/4));
  cluster.workers[3]->slowdown = 2;
  cluster.run_until_outcome(5);
  ASSERT_GT(cluster.stolen_task_count, 0);
  cluster.workers[3]->slowdown = 1;
  cluster.run_until_outcome(2);
  const size_t stolen_task_count = cluster.stolen_task_count;
  cluster.run_until_outcome(2);
  EXPECT_EQ(cluster.stolen_task_count, stolen_task_count);
}

TEST(RowGroupTest, LosesLittleToALostMember) {
  SimulatedCluster cluster(create_pass_options(/*row_group_width=*/4));
  cluster.run_until([&] { return cluster.finalized_tile_count >= 1500; }, 60);
  cluster.crash_machine(2, /*is_silent=*/false);
  EXPECT_LT(measure_lost_time(cluster), 4);
  EXPECT_EQ(cluster.store.plans.size(), 2);
}

TEST(RowGroupTest, ToleratesAVerySlowOrPausedMember) {
  for (const bool is_paused : {false, true}) {
    SimulatedCluster cluster(create_pass_options(/*row_group_width=*/4));
    cluster.run_until([&] { return cluster.finalized_tile_count >= 1500; }, 60);
    cluster.workers[2]->slowdown = 10;
    if (is_paused) cluster.workers[2]->pause_end_time = 1000;
    EXPECT_LT(measure_lost_time(cluster), 6);
  }
}

TEST(RowGroupTest, SendsOneSumAndOneCreditForEachRowGroupAndTile) {
  SimulatedCluster cluster(create_options(24, /*row_group_width=*/4));
  measure_job(cluster);
  constexpr size_t kTaskCount = 6 * 400;
  EXPECT_EQ(cluster.computed_tile_count + cluster.stolen_task_count, kTaskCount);
  EXPECT_LE(cluster.message_counts[wire::Message::kPartial], kTaskCount);
  EXPECT_LE(cluster.message_counts[wire::Message::kCredit], kTaskCount);
  EXPECT_EQ(cluster.store.plans.size(), 1);
}

}  // namespace
}  // namespace exactsplit
