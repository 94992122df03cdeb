// Bounds the simulated time, traffic and rebuilt blocks of searches on prepared grids.

#include <gtest/gtest.h>

#include "simulation/guessed_job.h"
#include "simulation/simulated_worker.h"

namespace exactsplit {
namespace {

constexpr uint32_t kColumnGroupCount = 250;
constexpr uint64_t kRowsPerMachine = 6'000'000;

// One pass of about 10 s over stored blocks, and four times that without them. The plan chooses its width.
SimulationOptions create_options(size_t machine_count, bool has_second_copies = true, uint32_t tile_count = 1000) {
  const Seconds tile_seconds = 40.0 / tile_count;
  return {.machine_count = machine_count,
          .window_tile_count = 100,
          .job = {.row_count = kRowsPerMachine * machine_count,
                  .step_count = 1,
                  .min_tile_count = tile_count,
                  .max_tile_count = tile_count,
                  .group_count = tile_count,
                  .row_group_width = 0,
                  .shard_setup_cost = 0.2,
                  .column_group_count = kColumnGroupCount},
          .tile_seconds = tile_seconds,
          .merge_seconds = tile_seconds / 20,
          .table_seconds = tile_seconds / 4,
          .stored_block_cost = 0.25,
          .block_capacity_bytes = has_second_copies ? uint64_t{64} << 30 : 0};
}

// Gives the machines of `options` the blocks that the job `prepare` leaves.
SimulationOptions prepare_blocks(SimulationOptions options) {
  SimulationOptions preparation = options;
  preparation.moves_blocks = true;
  SimulatedCluster cluster(preparation);
  EXPECT_TRUE(cluster.run_until([&] { return !cluster.store.plans.empty(); }, 60));
  const Plan& plan = *cluster.get_latest_plan();
  options.disks.resize(options.machine_count);
  const RowGroups& row_groups = plan.get_row_groups();
  for (const Slot slot : plan.get_topology().get_members()) {
    const RangeSet rows = plan.list_row_group_rows(slot);
    for (uint32_t group = 0; group < options.job.group_count; ++group) {
      const uint32_t column_group = group % kColumnGroupCount;
      if (row_groups.find_holder(slot, column_group) != slot &&
          row_groups.find_second_holder(slot, column_group) != slot)
        continue;
      options.disks[plan.get_member(slot).incarnation() - 1][group] = rows;
    }
  }
  return options;
}

// Returns the part of the job's blocks that were built.
double get_built_fraction(const SimulatedCluster& cluster) {
  return static_cast<double>(cluster.built_row_count) /
         static_cast<double>(cluster.options.job.row_count * cluster.options.job.group_count);
}

Seconds measure_job(SimulatedCluster& cluster) {
  EXPECT_TRUE(cluster.run_until_outcome(400));
  fmt::println("{:.2f} s in {} epochs at width {}; {} tasks and {} stolen, {} sums sent, {:.1f}% of the blocks built",
               cluster.now, cluster.store.plans.size(), cluster.get_latest_plan()->get_row_groups().get_width(),
               cluster.computed_tile_count, cluster.stolen_task_count, cluster.message_counts[wire::Message::kPartial],
               100 * get_built_fraction(cluster));
  return cluster.now;
}

double measure_slowdown(SimulatedCluster& cluster) {
  SimulatedCluster healthy_cluster(cluster.options);
  const Seconds healthy_time = measure_job(healthy_cluster);
  return measure_job(cluster) / healthy_time;
}

TEST(GridTest, SendsNoSumWithOneRowGroup) {
  SimulatedCluster cluster(prepare_blocks(create_options(10)));
  measure_job(cluster);
  EXPECT_EQ(cluster.get_latest_plan()->get_row_groups().get_width(), 10);
  EXPECT_EQ(cluster.message_counts[wire::Message::kPartial], cluster.stolen_task_count);
  EXPECT_LT(cluster.stolen_task_count, 20);
  EXPECT_EQ(cluster.built_row_count, 0);
}

TEST(GridTest, IsFasterThanPlacementByRows) {
  SimulationOptions options = create_options(48);
  SimulatedCluster grid_cluster(options);
  options.job.row_group_width = 1;
  SimulatedCluster row_cluster(options);
  EXPECT_LT(measure_job(grid_cluster), 0.9 * measure_job(row_cluster));
}

// Thieves keep the blocks that they build, and their holders lack them.
TEST(GridTest, ApproachesAPreparedSearchWhenOneIsRepeated) {
  SimulationOptions options = create_options(24);
  SimulatedCluster prepared(prepare_blocks(options));
  Seconds seconds = 0;
  for (options.seed = 0; options.seed < 4; ++options.seed) {
    SimulatedCluster cluster(options);
    seconds = measure_job(cluster);
    options.disks = cluster.disks;
  }
  EXPECT_LT(seconds, 1.1 * measure_job(prepared));
}

TEST(GridTest, LeavesAStolenTileWithTheThiefThatHasBuiltItsBlocks) {
  SimulationOptions options = create_options(10);
  options.job.step_count = 4;
  SimulatedCluster cluster(options);
  cluster.workers[5]->host_slowdown = 2;
  measure_job(cluster);
  EXPECT_GT(cluster.stolen_task_count, 40);
  EXPECT_LT(get_built_fraction(cluster), 1.02);
}

TEST(GridTest, FindsBlocksAtNewAddresses) {
  SimulationOptions options = prepare_blocks(create_options(72));
  SimulatedCluster original(options);
  std::ranges::shuffle(options.disks, std::mt19937_64(1));
  SimulatedCluster cluster(options);
  EXPECT_LT(measure_job(cluster), 1.05 * measure_job(original));
  EXPECT_LT(get_built_fraction(cluster), 0.005);
  EXPECT_LT(cluster.message_counts[wire::Message::kPartial], original.message_counts[wire::Message::kPartial] * 3 / 2);
}

TEST(GridTest, KeepsNearlyAllBlocksWithAFewMoreOrFewerWorkers) {
  for (const size_t machine_count : {68, 76}) {
    SimulationOptions options = prepare_blocks(create_options(72, /*has_second_copies=*/false));
    options.machine_count = machine_count;
    SimulatedCluster cluster(options);
    measure_job(cluster);
    EXPECT_LT(get_built_fraction(cluster), 0.1) << "machine_count=" << machine_count;
  }
}

TEST(GridTest, BuildsLittleMoreThanTheBlocksOfNewRows) {
  SimulationOptions options = prepare_blocks(create_options(72, /*has_second_copies=*/false));
  options.job.row_count += options.job.row_count / 10;
  SimulatedCluster cluster(options);
  measure_job(cluster);
  EXPECT_LT(get_built_fraction(cluster), 0.11);
}

TEST(GridTest, UsesTheGridOnLocalFilesOnlyOnceTheyArePrepared) {
  SimulationOptions options = create_options(12);
  options.replica_count = 1;
  SimulatedCluster first(options);
  measure_job(first);
  EXPECT_EQ(first.get_latest_plan()->get_row_groups().get_width(), 1);
  options.disks = first.disks;
  SimulatedCluster repeated(options);
  measure_job(repeated);
  EXPECT_EQ(repeated.get_latest_plan()->get_row_groups().get_width(), 1);
  EXPECT_EQ(repeated.built_row_count, 0);
  SimulatedCluster prepared(prepare_blocks(options));
  measure_job(prepared);
  EXPECT_GT(prepared.get_latest_plan()->get_row_groups().get_width(), 1);
  EXPECT_EQ(prepared.built_row_count, 0);
}

size_t count_slow_members(const SimulatedCluster& cluster) {
  return std::ranges::count_if(cluster.get_latest_plan()->get_content().slots(), &wire::Member::is_slow);
}

// The others build the blocks of their own rows in its column groups, and it keeps its blocks.
TEST(GridTest, CountsTheLocalColumnGroupsOfASlowHolderByRows) {
  SimulationOptions options = create_options(12, /*has_second_copies=*/false);
  options.replica_count = 1;
  options.job.step_count = 3;
  SimulatedCluster cluster(prepare_blocks(options));
  cluster.workers[5]->host_slowdown = 10;
  EXPECT_LT(measure_slowdown(cluster), 2);
  EXPECT_EQ(count_slow_members(cluster), 1);
  EXPECT_LT(get_built_fraction(cluster), 1.0 / 12);
}

// The parameter is SimulationOptions::replica_count.
class SlowDiskTest : public testing::TestWithParam<size_t> {
 protected:
  static constexpr size_t kMachineCount = 24;
  static constexpr size_t kSlowMachine = 5;

  // Three passes of about 10 s in one row group.
  static SimulationOptions create_prepared_options() {
    SimulationOptions options = create_options(kMachineCount, /*has_second_copies=*/false);
    options.replica_count = GetParam();
    options.job.step_count = 3;
    return prepare_blocks(options);
  }

  // Returns a cluster for the job after that of `previous`, whose workers have not restarted.
  static std::unique_ptr<SimulatedCluster> create_next_cluster(const SimulatedCluster& previous) {
    SimulationOptions options = previous.options;
    options.disks = previous.disks;
    auto cluster = std::make_unique<SimulatedCluster>(options);
    for (size_t machine = 0; machine < kMachineCount; ++machine)
      cluster->workers[machine]->copy_speeds(*previous.workers[machine], /*idle_seconds=*/30);
    return cluster;
  }
};
INSTANTIATE_TEST_SUITE_P(ReplicaCounts, SlowDiskTest, testing::Values(0, 1, 2));

TEST_P(SlowDiskTest, AvoidsASlowDiskInLaterSearchesUntilItRecovers) {
  SimulatedCluster healthy(create_prepared_options());
  const Seconds healthy_time = measure_job(healthy);
  SimulatedCluster first(healthy.options);
  first.workers[kSlowMachine]->disk_slowdown = 20;
  EXPECT_LT(measure_job(first), 1.6 * healthy_time);
  EXPECT_EQ(first.store.plans.size(), 2);

  const auto second = create_next_cluster(first);
  EXPECT_LT(measure_job(*second), 1.25 * healthy_time);
  EXPECT_EQ(second->store.plans.size(), 1);
  EXPECT_LT(get_built_fraction(*second), 1.0 / kMachineCount);

  const auto third = create_next_cluster(*second);
  third->workers[kSlowMachine]->disk_slowdown = 1;
  EXPECT_LT(measure_job(*third), 1.1 * healthy_time);
  EXPECT_EQ(third->get_latest_plan()->get_member_count(), kMachineCount);
  EXPECT_EQ(count_slow_members(*third), 0);
  EXPECT_LT(get_built_fraction(*third), get_built_fraction(healthy) + 0.005);
}

TEST_P(SlowDiskTest, UsesAWorkerWithASlowDiskInAJobWithoutBlocks) {
  SimulatedCluster first(create_prepared_options());
  first.workers[kSlowMachine]->disk_slowdown = 20;
  ASSERT_TRUE(first.run_until([&] { return first.store.plans.size() == 2; }, 30));
  first.run_until_outcome(1);
  SimulatedCluster second({.machine_count = kMachineCount, .job = {.row_count = first.options.job.row_count}});
  second.workers[kSlowMachine]->copy_speeds(*first.workers[kSlowMachine], /*idle_seconds=*/30);
  measure_job(second);
  EXPECT_EQ(second.store.plans.size(), 1);
  EXPECT_EQ(second.get_latest_plan()->get_member_count(), kMachineCount);
}

TEST_P(SlowDiskTest, KeepsThePlanIfAllDisksAreSlow) {
  SimulatedCluster cluster(create_prepared_options());
  // The members begin to wait at different times.
  for (size_t machine = 0; machine < kMachineCount; ++machine) {
    cluster.schedule_event(machine == kSlowMachine ? 1 : 3,
                           [&cluster, machine] { cluster.workers[machine]->disk_slowdown = 8; });
  }
  measure_job(cluster);
  EXPECT_EQ(cluster.store.plans.size(), 1);
}

TEST_P(SlowDiskTest, FindsASlowProcessorAfterAllDisksWereSlow) {
  SimulatedCluster cluster(create_prepared_options());
  for (const auto& worker : cluster.workers) worker->disk_slowdown = 20;
  cluster.run_until_outcome(5);
  for (const auto& worker : cluster.workers) worker->disk_slowdown = 1;
  cluster.workers[kSlowMachine]->host_slowdown = 10;
  measure_job(cluster);
  EXPECT_EQ(count_slow_members(cluster), 1);
}

TEST_P(SlowDiskTest, KeepsThePlanAfterOneStalledRead) {
  SimulatedCluster cluster(create_prepared_options());
  cluster.schedule_event(3, [&] { cluster.workers[kSlowMachine]->disk_slowdown = 2000; });
  cluster.schedule_event(3.1, [&] { cluster.workers[kSlowMachine]->disk_slowdown = 1; });
  measure_job(cluster);
  EXPECT_EQ(cluster.store.plans.size(), 1);
}

// A preparation of about 60 s, with one tile for each column group.
SimulationOptions create_preparation_options(bool has_spare_room = true) {
  SimulationOptions options = create_options(21, has_spare_room, kColumnGroupCount);
  options.tile_seconds *= 1.5;
  options.moves_blocks = options.job.stores_blocks = true;
  return options;
}

TEST(PreparationTest, StealsNothingAtEqualSpeeds) {
  SimulatedCluster cluster(create_preparation_options());
  measure_job(cluster);
  EXPECT_EQ(cluster.stolen_task_count, 0);
}

// Such a member is not marked slow, as one that waits for its disk is not.
TEST(PreparationTest, GivesWholeColumnGroupsOfASlowHolderToOthers) {
  SimulatedCluster cluster(create_preparation_options());
  cluster.workers[3]->work_factor = 4;
  EXPECT_LT(measure_slowdown(cluster), 1.75);
  EXPECT_EQ(cluster.store.plans.size(), 1);
  EXPECT_EQ(get_built_fraction(cluster), 1);
  for (const SimulatedDisk& disk : cluster.disks) {
    EXPECT_LE(disk.size(), kColumnGroupCount / cluster.disks.size() + 2);
    for (const auto& [group, rows] : disk) EXPECT_EQ(rows.size(), cluster.options.job.row_count);
  }

  SimulationOptions options = create_options(21, /*has_second_copies=*/true, kColumnGroupCount);
  options.disks = cluster.disks;
  SimulatedCluster search(options);
  measure_job(search);
  const Plan& plan = *search.get_latest_plan();
  for (uint32_t group = 0; group < kColumnGroupCount; ++group) {
    const Slot holder = plan.get_row_groups().find_holder(0, group).value();
    EXPECT_TRUE(cluster.disks[plan.get_member(holder).incarnation() - 1].contains(group)) << group;
  }
}

TEST(PreparationTest, WaitsForASlowHolderIfTheOthersLackRoom) {
  SimulatedCluster cluster(create_preparation_options(/*has_spare_room=*/false));
  cluster.workers[3]->work_factor = 4;
  measure_job(cluster);
  EXPECT_EQ(cluster.stolen_task_count, 0);
}

TEST(GridTest, ReturnsColumnGroupsToAWorkerThatRestartsWithItsDisk) {
  SimulationOptions options = prepare_blocks(create_options(48));
  options.job.step_count = 3;
  SimulatedCluster cluster(options);
  cluster.run_until_outcome(3);
  for (const size_t machine : {6, 7}) cluster.crash_machine(machine, /*is_silent=*/false);
  cluster.run_until_outcome(1);
  for (const size_t machine : {7, 6}) cluster.start_machine(machine);
  measure_job(cluster);
  EXPECT_EQ(cluster.get_latest_plan()->get_member_count(), 48);
  EXPECT_LT(get_built_fraction(cluster), 0.02);
}

// The parameters are the machine count, and whether the disks have room for second copies.
class HolderFaultTest : public testing::TestWithParam<std::pair<size_t, bool>> {
 protected:
  // Without second copies, about 12 survivors build the holder's remaining blocks at four times the cost: 1.25x.
  static double get_max_slowdown() { return GetParam().second ? 1.2 : 1.3; }
};
INSTANTIATE_TEST_SUITE_P(Clusters, HolderFaultTest,
                         testing::Values(std::pair(12, true), std::pair(24, true), std::pair(24, false),
                                         std::pair(96, true), std::pair(96, false)));

TEST_P(HolderFaultTest, LosesLittleToALostHolder) {
  SimulatedCluster cluster(prepare_blocks(create_options(GetParam().first, GetParam().second)));
  cluster.run_until_outcome(3);
  cluster.crash_machine(5, /*is_silent=*/false);
  EXPECT_LT(measure_slowdown(cluster), get_max_slowdown());
}

TEST_P(HolderFaultTest, LosesLittleToAHolderOfATenthOfTheSpeed) {
  SimulatedCluster cluster(prepare_blocks(create_options(GetParam().first, GetParam().second)));
  cluster.run_until_outcome(3);
  cluster.workers[5]->host_slowdown = 10;
  EXPECT_LT(measure_slowdown(cluster), get_max_slowdown());
}

TEST_P(HolderFaultTest, LosesLittleToHoldersOfHalfTheSpeed) {
  SimulatedCluster cluster(prepare_blocks(create_options(GetParam().first, GetParam().second)));
  for (size_t machine = 5; machine < cluster.workers.size(); machine += 25) cluster.workers[machine]->host_slowdown = 2;
  EXPECT_LT(measure_slowdown(cluster), 1.2);
  EXPECT_EQ(cluster.store.plans.size(), 1);
}

// The protocol expects a task without blocks to cost four times as much as one with them.
TEST(GridTest, GainsFromThievesThatBuildBlocksAtTenTimesTheCost) {
  SimulationOptions options = create_options(22, /*has_second_copies=*/false, /*tile_count=*/2000);
  options.job.row_group_width = 22;
  options.tile_seconds = 0.05;
  options.stored_block_cost = 0.1;
  options.job.shard_setup_cost = 0.08;
  options.tick_seconds = 0.05;
  options.thread_count = 2;
  SimulatedCluster cluster(prepare_blocks(options));
  cluster.workers[5]->host_slowdown = 1.3;
  cluster.workers[6]->host_slowdown = 1.2;
  EXPECT_LT(measure_slowdown(cluster), 1.12);
}

// Five steps of 1.3 s, as in a guess at full size under a filter: a holder's first task takes five times as long as its
// other twelve, and ordering the row group's rows would take a thief 4 s.
SimulationOptions create_short_step_options(uint64_t seed) {
  SimulationOptions options = create_options(44, /*has_second_copies=*/false, /*tile_count=*/kColumnGroupCount);
  options.seed = seed;
  options.job.step_count = 5;
  options.job.row_group_width = 22;
  options.job.shard_setup_cost = 0.85;
  options.window_tile_count = 200;
  options.tile_seconds = 0.032;
  options.table_seconds = 0.002;
  options.merge_seconds = 0.0007;
  options.stored_block_cost = 0.1;
  options.ordering_cost = 6;
  options.tick_seconds = 0.05;
  options.thread_count = 2;
  return prepare_blocks(options);
}

using ShortStepTest = testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, ShortStepTest, testing::Range<uint64_t>(0, 3));

TEST_P(ShortStepTest, LosesLittleToAHolderOfAThirdOfTheSpeed) {
  SimulatedCluster cluster(create_short_step_options(GetParam()));
  cluster.workers[5]->host_slowdown = 3;
  EXPECT_LT(measure_slowdown(cluster), 1.7);
}

TEST_P(ShortStepTest, LosesLittleToAHolderThatLacksTheBlocksOfOneTile) {
  SimulationOptions options = create_short_step_options(GetParam());
  SimulatedCluster healthy_cluster(options);
  options.disks[5].erase(options.disks[5].begin());
  SimulatedCluster cluster(options);
  EXPECT_LT(measure_job(cluster), measure_job(healthy_cluster) + 2);
}

using ThousandWorkerTestOfGrid = testing::TestWithParam<size_t>;
INSTANTIATE_TEST_SUITE_P(Clusters, ThousandWorkerTestOfGrid, testing::Values(600, 1000));

TEST_P(ThousandWorkerTestOfGrid, HasOneEpochAndOneHopWhileSpeedsVary) {
  SimulatedCluster small_cluster(prepare_blocks(create_options(25)));
  vary_speeds(small_cluster);
  SimulatedCluster cluster(prepare_blocks(create_options(GetParam())));
  vary_speeds(cluster);
  EXPECT_LT(measure_job(cluster), measure_job(small_cluster) / 0.75);
  EXPECT_EQ(cluster.store.plans.size(), 1);
  EXPECT_LE(cluster.message_counts[wire::Message::kPartial],
            cluster.computed_tile_count + 2 * cluster.stolen_task_count);
  EXPECT_LT(cluster.get_latest_plan()->get_bytes().size(), 150 * GetParam());
}

}  // namespace
}  // namespace exactsplit
