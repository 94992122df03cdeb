// Bounds the tiles that are repeated after several or all members are lost within a step.

#include <gtest/gtest.h>

#include "simulation/simulated_cluster.h"
#include "simulation/simulated_worker.h"

namespace exactsplit {
namespace {

constexpr uint32_t kTileCount = 400;  // A step takes 20 s.
// In one checkpoint interval, one heartbeat interval for each level of the decision tree, and their ticks.
constexpr size_t kMaxRepeatedTileCount = 40;

// Returns a cluster that has finished 85% of the second of two steps.
std::unique_ptr<SimulatedCluster> start_job(size_t machine_count, uint32_t radix = 32, uint32_t row_group_width = 1) {
  auto cluster = std::make_unique<SimulatedCluster>(SimulationOptions{.machine_count = machine_count,
                                                                      .radix = radix,
                                                                      .window_tile_count = 40,
                                                                      .job = {.row_count = 4'000'000'000,
                                                                              .step_count = 2,
                                                                              .min_tile_count = kTileCount,
                                                                              .max_tile_count = kTileCount,
                                                                              .group_count = kTileCount,
                                                                              .row_group_width = row_group_width}});
  EXPECT_TRUE(cluster->run_until([&] { return cluster->finalized_tile_count >= kTileCount * 185 / 100; }, 100));
  return cluster;
}

// Crashes every machine, and starts the first `restarted_count`.
void replace_cluster(SimulatedCluster& cluster, size_t restarted_count, bool is_silent = false) {
  for (size_t machine = 0; machine < cluster.workers.size(); ++machine) cluster.crash_machine(machine, is_silent);
  for (size_t machine = 0; machine < restarted_count; ++machine) cluster.start_machine(machine);
}

size_t count_repeated_tiles(SimulatedCluster& cluster) {
  EXPECT_TRUE(cluster.run_until_outcome(1000));
  fmt::println("{} tiles repeated", cluster.finalized_tile_count - 2 * kTileCount);
  return cluster.finalized_tile_count - 2 * kTileCount;
}

TEST(CheckpointTest, ContinuesOnANewClusterOfAnySize) {
  for (const uint32_t row_group_width : {1, 4}) {
    for (const size_t restarted_count : {1, 5, 16}) {
      const auto cluster = start_job(16, /*radix=*/4, row_group_width);
      replace_cluster(*cluster, restarted_count, /*is_silent=*/restarted_count == 5);
      EXPECT_LE(count_repeated_tiles(*cluster), kMaxRepeatedTileCount) << "restarted_count=" << restarted_count;
    }
  }
}

TEST(CheckpointTest, KeepsLargeResultsAtASuspensionIfTheirCopiesAreReserved) {
  constexpr size_t kEntryBytes = 2 << 20;
  SimulatedCluster cluster({.job = {.row_count = 1000, .step_count = 1, .max_tile_count = 1, .group_count = 1}});
  ASSERT_TRUE(cluster.run_until_outcome(60));
  ParticipantState state{.options = {.identity = cluster.workers[0]->identity}, .plan = cluster.get_latest_plan()};
  const JobSaver saver(state);
  EXPECT_TRUE(saver.create_suspension_checkpoints().tiles->is_stalled());
  EXPECT_EQ(estimate_checkpoint_memory(*state.plan, *saver.create_suspension_checkpoints().tiles), 0);
  state.history.add_own_result({}, 0, {.entries = {{0, Bytes(kEntryBytes, 'x')}}});
  const std::shared_ptr<wire::TileCheckpoint> tiles = saver.create_suspension_checkpoints().tiles;
  ASSERT_NE(tiles, nullptr);
  EXPECT_FALSE(tiles->is_stalled());
  EXPECT_EQ(decode_range_set(tiles->finished_tiles()), RangeSet({0, 1}));
  EXPECT_GE(estimate_checkpoint_memory(*state.plan, *tiles), 3 * kEntryBytes);
}

TEST(CheckpointTest, ContinuesOnAClusterThatIsLargerThanTheFirst) {
  SimulatedCluster cluster(start_job(8)->options);
  for (size_t machine = 2; machine < 8; ++machine) cluster.crash_machine(machine, /*is_silent=*/false);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.finalized_tile_count >= kTileCount * 3 / 2; }, 400));
  replace_cluster(cluster, 8);
  EXPECT_LE(count_repeated_tiles(cluster), kMaxRepeatedTileCount / 4);
  EXPECT_EQ(cluster.get_latest_plan()->get_member_count(), 8);
}

TEST(CheckpointTest, KeepsTheTilesOfOwnersThatAreLostWithTheirNeighbors) {
  for (const bool loses_root : {false, true}) {
    const auto cluster = start_job(16, /*radix=*/4);
    // Whole grid rows, and the root with the child that holds its backups.
    for (size_t machine = loses_root ? 0 : 4; machine < 14; ++machine)
      cluster->crash_machine(machine, /*is_silent=*/false);
    EXPECT_LE(count_repeated_tiles(*cluster), loses_root ? kMaxRepeatedTileCount : kMaxRepeatedTileCount / 2);
  }
}

TEST(CheckpointTest, AdvancesWhileAllMembersAreLostWithinTheCheckpointInterval) {
  constexpr Seconds kJobSeconds = 6;
  constexpr Seconds kLifetime = 0.4;
  constexpr size_t kMaxReplacementCount = 60;  // The members then have lived for 4 times kJobSeconds.
  // The job keeps its progress as decisions, as finished tiles, or as saved sums.
  for (const auto& [step_count, tile_count] : {std::pair(60U, 1U), std::pair(1U, 120U), std::pair(1U, 1U)}) {
    SimulatedCluster cluster({.machine_count = 2,
                              .job = {.row_count = 4'000'000'000,
                                      .step_count = step_count,
                                      .min_tile_count = tile_count,
                                      .max_tile_count = tile_count,
                                      .group_count = tile_count},
                              .tile_seconds = kJobSeconds / step_count / tile_count,
                              .shards_per_machine = 16,
                              .tick_seconds = 0.05});
    size_t replacement_count = 0;
    for (; replacement_count <= kMaxReplacementCount; ++replacement_count) {
      const size_t plan_count = cluster.store.plans.size();
      cluster.run_until([&] { return cluster.store.plans.size() > plan_count; }, 60);
      if (cluster.run_until_outcome(kLifetime)) break;
      replace_cluster(cluster, 2);
    }
    fmt::println("{} replacements", replacement_count);
    EXPECT_LE(replacement_count, kMaxReplacementCount) << "step_count=" << step_count << ", tile_count=" << tile_count;
  }
}

TEST(CheckpointTest, RepeatsOnlyTheStepIfItsCheckpointIsLost) {
  const auto cluster = start_job(8);
  replace_cluster(*cluster, 8);
  cluster->run_until_outcome(0.1);
  cluster->store.tile_checkpoints.clear();
  EXPECT_EQ(count_repeated_tiles(*cluster), kTileCount * 85 / 100);
}

TEST(CheckpointTest, StartsAnEpochWithoutTheCheckpointIfTheNewRootHasNoStore) {
  const auto cluster = start_job(8);
  cluster->workers[1]->has_store = false;
  cluster->crash_machine(0, /*is_silent=*/false);
  const size_t finalized_tile_count = cluster->finalized_tile_count;
  EXPECT_TRUE(cluster->run_until([&] { return cluster->finalized_tile_count > finalized_tile_count + 40; }, 12));
  EXPECT_LE(count_repeated_tiles(*cluster), kMaxRepeatedTileCount);
}

TEST(CheckpointTest, HasOneWriteAtATimeWhileTheStoreStalls) {
  const auto cluster = start_job(8);
  cluster->store.stall_end_time = cluster->now + 100;
  const size_t request_count = cluster->store.request_count;
  cluster->run_until_outcome(2.9);
  EXPECT_EQ(cluster->store.request_count, request_count + 1);
  EXPECT_GT(cluster->finalized_tile_count, 2 * kTileCount - 10);
}

TEST(CheckpointTest, WritesRarelyInALongStep) {
  SimulationOptions options = start_job(2)->options;
  options.job.step_count = 1;
  options.job.min_tile_count = options.job.max_tile_count = 2000;
  options.tile_seconds = 0.5;
  SimulatedCluster cluster(options);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.finalized_tile_count >= 1900; }, 2000));
  EXPECT_LE(cluster.store.checkpoint_write_count, 250);
  EXPECT_GE(cluster.store.count_stored_tiles(), 1900 * 97 / 100);
}

TEST(ThousandWorkerTestOfCheckpoints, WritesAtTheSameRateOn600Members) {
  const auto cluster = start_job(600);
  EXPECT_LE(cluster->store.checkpoint_write_count, cluster->now / Timeouts().get_checkpoint_interval());
  const size_t stored_count = cluster->store.count_stored_tiles();
  EXPECT_LE(kTileCount * 85 / 100 - stored_count, kMaxRepeatedTileCount);
}

}  // namespace
}  // namespace exactsplit
