// Bounds the simulated time that joins, restarts and changes of speed cost within one step.

#include <gtest/gtest.h>

#include "simulation/simulated_cluster.h"
#include "simulation/simulated_worker.h"

namespace exactsplit {
namespace {

// Two steps of about 13 s, of which merging takes a quarter.
SimulationOptions create_options(size_t machine_count, uint32_t tile_count = 200, uint32_t row_group_width = 1) {
  return {.machine_count = machine_count,
          .window_tile_count = 40,
          .job = {.row_count = 4'000'000'000,
                  .step_count = 2,
                  .min_tile_count = tile_count,
                  .max_tile_count = tile_count,
                  .group_count = tile_count,
                  .row_group_width = row_group_width},
          .merge_seconds = 0.005};
}

void run_first_step(SimulatedCluster& cluster) {
  ASSERT_TRUE(cluster.run_until([&] { return cluster.decision_count == 1; }, 1000));
}

// Returns the time of the second step, at whose start it calls `disturb`.
Seconds measure_second_step(SimulatedCluster& cluster, const std::function<void()>& disturb) {
  run_first_step(cluster);
  const Seconds start_time = cluster.now;
  disturb();
  EXPECT_TRUE(cluster.run_until_outcome(300));
  for (const auto& [epoch, plan] : cluster.store.plans) fmt::println("{}: {}", epoch, plan->get_content().reason());
  fmt::println("the step took {:.2f} s; in all, {} tiles computed, {} finalized and {} tasks stolen",
               cluster.now - start_time, cluster.computed_tile_count, cluster.finalized_tile_count,
               cluster.stolen_task_count);
  return cluster.now - start_time;
}

Seconds measure_undisturbed_step(const SimulationOptions& options) {
  SimulatedCluster cluster(options);
  return measure_second_step(cluster, [] {});
}

// Drains the worker, and starts another when it has left the job.
void restart_gracefully(SimulatedCluster& cluster, size_t machine, Seconds timeout = 1) {
  cluster.workers[machine]->drain_worker();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.workers[machine]->get_participant() == nullptr; }, timeout));
  cluster.crash_machine(machine, /*is_silent=*/false);
  cluster.start_machine(machine);
}

const wire::Member& get_member(const SimulatedCluster& cluster, size_t machine) {
  const PlanPointer plan = cluster.get_latest_plan();
  return plan->get_member(plan->find_slot(cluster.workers[machine]->identity.incarnation).value());
}

// Returns the size of the last plan.
size_t check_rolling_restart(const SimulationOptions& options) {
  SimulatedCluster cluster(options);
  const Seconds duration = measure_second_step(cluster, [&] {
    for (size_t machine = 0; machine < 12; ++machine) {
      cluster.run_until_outcome(0.5);
      restart_gracefully(cluster, machine);
    }
  });
  EXPECT_LT(duration, 1.5 * measure_undisturbed_step(options));
  EXPECT_EQ(cluster.get_latest_plan()->get_content().evictions_size(), 0);
  EXPECT_LE(cluster.store.plans.size(), 14);
  return cluster.get_latest_plan()->get_member_count();
}

// The step ends before the last worker has waited long enough to join.
TEST(JoinTest, LosesLittleToARollingRestartThatFillsAStep) { EXPECT_GE(check_rolling_restart(create_options(12)), 11); }

TEST(JoinTest, RegainsAllMembersAfterARollingRestartWithinAStep) {
  EXPECT_EQ(check_rolling_restart(create_options(12, 400)), 12);
}

// The parameter is the width of a row group.
using RowGroupJoinTest = testing::TestWithParam<uint32_t>;
INSTANTIATE_TEST_SUITE_P(Widths, RowGroupJoinTest, testing::Values(1, 4));

TEST_P(RowGroupJoinTest, LosesLittleToARollingRestartWithinAStep) {
  EXPECT_GE(check_rolling_restart(create_options(12, 400, GetParam())), 11);
}

// A worker must leave the job before its process exits.
TEST_P(RowGroupJoinTest, LeavesWithinTheDrainTimeout) {
  constexpr Seconds kDrainTimeout = 12;
  for (const uint32_t tile_count : {200, 400}) {
    SimulatedCluster cluster(create_options(12, tile_count, GetParam()));
    measure_second_step(cluster, [&] {
      for (size_t machine = 0; machine < 12; ++machine) {
        cluster.run_until_outcome(0.5);
        restart_gracefully(cluster, machine, kDrainTimeout);
      }
    });
    EXPECT_EQ(cluster.get_latest_plan()->get_content().evictions_size(), 0);
    EXPECT_LE(cluster.store.plans.size(), 14);
  }
}

TEST_P(RowGroupJoinTest, UsesWorkersThatStartWithinAStep) {
  SimulatedCluster cluster(create_options(12, 200, GetParam()));
  cluster.run_until([&] { return !cluster.store.plans.empty(); }, 60);
  for (size_t machine = 2; machine < 12; ++machine) cluster.crash_machine(machine, /*is_silent=*/false);
  const Seconds duration = measure_second_step(cluster, [&] {
    cluster.run_until_outcome(1);
    for (size_t machine = 2; machine < 12; ++machine) cluster.start_machine(machine);
  });
  EXPECT_LT(duration, 1.5 * measure_undisturbed_step(cluster.options));
}

TEST(JoinTest, FinishesPromptlyWhenRowsMoveJustBeforeTheLastTile) {
  for (size_t tile_count = 390; tile_count < 399; ++tile_count) {
    SimulatedCluster cluster(create_options(4));
    ASSERT_TRUE(cluster.run_until([&] { return cluster.finalized_tile_count >= tile_count; }, 60));
    cluster.workers[2]->drain_worker();
    ASSERT_TRUE(cluster.run_until_outcome(2.5)) << "tile_count=" << tile_count;
  }
}

TEST(JoinTest, ReturnsRowsToARestartedWorker) {
  SimulatedCluster cluster(create_options(9, 400));
  measure_second_step(cluster, [&] {
    cluster.run_until_outcome(8);
    cluster.crash_machine(4, /*is_silent=*/false);
    cluster.start_machine(4);
  });
  EXPECT_EQ(cluster.store.plans.size(), 2);
  EXPECT_EQ(cluster.store.plans.at(2)->get_content().reason(), "m0004:1 has terminated; 1 joined");
  EXPECT_EQ(cluster.store.plans.at(2)->list_rows(4), cluster.store.plans.at(1)->list_rows(4));
}

TEST(JoinTest, StartsNoEpochForAWorkerThatWouldSaveLessThanThatCosts) {
  SimulatedCluster cluster(create_options(100));
  measure_second_step(cluster, [&] { restart_gracefully(cluster, 50); });
  EXPECT_EQ(cluster.store.plans.size(), 2);
}

TEST(JoinTest, SharesEpochsAmongTheRestartsOfALargePlan) {
  SimulatedCluster cluster(create_options(196, 400, 4));
  const Seconds duration = measure_second_step(cluster, [&] {
    for (size_t index = 0; index < 20; ++index) {
      const size_t machine = 9 * index;
      cluster.workers[machine]->drain_worker();
      cluster.schedule_event(6, [&cluster, machine] {
        EXPECT_EQ(cluster.workers[machine]->get_participant(), nullptr);
        cluster.crash_machine(machine, /*is_silent=*/false);
        cluster.start_machine(machine);
      });
      cluster.run_until_outcome(0.5);
    }
  });
  EXPECT_LE(cluster.store.plans.size(), 8);
  EXPECT_LT(duration, 1.5 * measure_undisturbed_step(cluster.options));
}

TEST(SlowMemberTest, LosesItsMergingAndRowsAndRegainsThem) {
  for (const size_t machine_count : {9, 49}) {
    SimulatedCluster cluster(create_options(machine_count, 1000));
    run_first_step(cluster);
    cluster.workers[3]->slowdown = 10;
    ASSERT_TRUE(cluster.run_until([&] { return get_member(cluster, 3).is_slow(); }, 5));
    cluster.run_until_outcome(10);
    EXPECT_EQ(cluster.store.plans.size(), 2);
    cluster.workers[3]->slowdown = 1;
    ASSERT_TRUE(cluster.run_until([&] { return !get_member(cluster, 3).is_slow(); }, 30));
    const PlanPointer plan = cluster.get_latest_plan();
    EXPECT_EQ(plan->get_content().reason(), "m0003:1 has recovered");
    EXPECT_NEAR(static_cast<double>(plan->count_rows(3) * machine_count) / 4e9, 1, 0.05);
    ASSERT_TRUE(cluster.run_until_outcome(100));
  }
}

TEST(SlowMemberTest, KeepsRowsThatOnlyItCanReadAndLosesItsMerging) {
  SimulationOptions options = create_options(9);
  options.replica_count = 1;
  SimulatedCluster cluster(options);
  measure_second_step(cluster, [&] { cluster.workers[3]->slowdown = 10; });
  EXPECT_EQ(cluster.store.plans.size(), 2);
  EXPECT_TRUE(get_member(cluster, 3).is_slow());
  for (uint32_t group_index = 0; group_index < 200; ++group_index) {
    EXPECT_NE(cluster.get_latest_plan()->get_topology().find_owner(group_index), 3);
  }
}

TEST(SlowMemberTest, StartsNoEpochForAMachineThatIsBusyForFourSeconds) {
  for (const size_t replica_count : {0, 1}) {
    SimulationOptions options = create_options(25);
    options.replica_count = replica_count;
    SimulatedCluster cluster(options);
    measure_second_step(cluster, [&] {
      cluster.workers[3]->slowdown = 3;
      cluster.run_until_outcome(4);
      cluster.workers[3]->slowdown = 1;
    });
    EXPECT_EQ(cluster.store.plans.size(), 1);
  }
}

TEST(SlowMemberTest, IsNotMarkedWhileItsTasksHaveMoreWork) {
  SimulatedCluster cluster(create_options(9));
  measure_second_step(cluster, [&] { cluster.workers[3]->work_factor = 10; });
  EXPECT_EQ(cluster.store.plans.size(), 1);
}

TEST(SlowMemberTest, IsNotMarkedForTheCpuTimeThatItsOtherJobsUse) {
  for (const double cpu_share : {1.0, 0.1}) {
    SimulatedCluster cluster(create_options(9));
    measure_second_step(cluster, [&] {
      cluster.workers[3]->slowdown = 10;
      cluster.workers[3]->cpu_share = cpu_share;
      cluster.workers[3]->has_other_jobs = true;
    });
    EXPECT_EQ(cluster.store.plans.size(), cpu_share == 1 ? 1 : 2);
  }
}

TEST(EpochReasonTest, NamesThePeerOfAFailedConnection) {
  SimulatedCluster cluster(create_options(9));
  measure_second_step(cluster, [&] {
    cluster.workers[5]->report_connection_failure(cluster.workers[6]->identity.incarnation, /*is_terminated=*/false);
  });
  EXPECT_EQ(cluster.get_latest_plan()->get_content().reason(), "m0005:1: cannot send to m0006:1: connection reset");
}

TEST(EpochReasonTest, StartsNoEpochWhenALinkBetweenLiveMembersOnlyDelaysMessages) {
  SimulatedCluster cluster(create_options(9));
  measure_second_step(cluster, [&] { cluster.contacts[5][6] = cluster.now + 6; });
  EXPECT_EQ(cluster.store.plans.size(), 1);
}

}  // namespace
}  // namespace exactsplit
