// Bounds the simulated time that slow and stalling members cost, and the connections that polls open.

#include <gtest/gtest.h>

#include "simulation/simulated_cluster.h"
#include "simulation/simulated_worker.h"

namespace exactsplit {
namespace {

constexpr Seconds kFaultTime = 3;
constexpr Seconds kMaxLostTime = 4;

// Two steps of 10 s, with a credit window of 2 s.
SimulationOptions create_options(size_t machine_count = 49) {
  return {.machine_count = machine_count,
          .window_tile_count = 40,
          .job = {.row_count = 4'000'000'000,
                  .step_count = 2,
                  .min_tile_count = 200,
                  .max_tile_count = 200,
                  .group_count = 200}};
}

Seconds measure_job(SimulatedCluster& cluster) {
  EXPECT_TRUE(cluster.run_until_outcome(200));
  return cluster.now;
}

Seconds measure_lost_time(SimulatedCluster& cluster) {
  SimulatedCluster healthy_cluster(cluster.options);
  const Seconds lost_time = measure_job(cluster) - measure_job(healthy_cluster);
  fmt::println("lost {:.2f} s in {} epochs", lost_time, cluster.store.plans.size());
  return lost_time;
}

void stall_in_bursts(SimulatedCluster& cluster, size_t machine) {
  cluster.workers[machine]->pause_end_time = cluster.now + 2.25;
  cluster.schedule_event(2.5, [&cluster, machine] { stall_in_bursts(cluster, machine); });
}

size_t count_max_contacts(const SimulatedCluster& cluster) {
  return std::ranges::max(cluster.contacts, {}, [](const auto& contacts) { return contacts.size(); }).size();
}

// Each machine's five files have their copies on five others, which are a multiple of `stride` away.
Seconds measure_replicated_pass(size_t stride) {
  constexpr size_t kMachineCount = 100;
  constexpr size_t kFileCount = 5;
  constexpr uint64_t kFileRows = 250'000;
  SimulationOptions options{.machine_count = kMachineCount,
                            .window_tile_count = 100,
                            .job = {.row_count = kMachineCount * kFileCount * kFileRows,
                                    .step_count = 1,
                                    .min_tile_count = 250,
                                    .max_tile_count = 250,
                                    .group_count = 250},
                            .tile_seconds = 0.035,
                            .shards_per_machine = 1,
                            .merge_seconds = 0.005,
                            .table_seconds = 0.007};
  options.readable_rows.resize(kMachineCount);
  for (size_t file = 0; file < kMachineCount * kFileCount; ++file) {
    for (const size_t distance : {size_t{0}, stride * (1 + file % kFileCount)}) {
      options.readable_rows[(file / kFileCount + distance) % kMachineCount].insert(
          Range{file * kFileRows, (file + 1) * kFileRows});
    }
  }
  SimulatedCluster cluster(options);
  for (int index = 0; index < 12; ++index)
    cluster.workers[cluster.draw_index(kMachineCount)]->slowdown = 1.5 + cluster.draw_number(0.6);
  return measure_job(cluster);
}

// A stride of 10 forms ten copy sets, and one of 17 connects all machines.
TEST(ReplicaStealingTest, RelievesSlowHoldersWhoseCopiesAreInTheirGridRow) {
  EXPECT_LT(measure_replicated_pass(10), 0.85 * measure_replicated_pass(17));
}

// The parameter is the machine that fails: the root, a relay of the root's polls, or a leaf.
class StragglerTest : public testing::TestWithParam<size_t> {
 protected:
  void expect_one_timely_eviction() {
    EXPECT_LT(measure_lost_time(cluster_), kMaxLostTime);
    EXPECT_LE(cluster_.store.plans.size(), 2);
    EXPECT_EQ(cluster_.get_latest_plan()->get_member_count(), 48);
  }

  SimulatedCluster cluster_{create_options()};
  SimulatedWorker& worker_ = *cluster_.workers[GetParam()];
};

TEST_P(StragglerTest, EvictsAPausedMember) {
  cluster_.run_until_outcome(kFaultTime);
  worker_.pause_end_time = cluster_.now + 6;
  expect_one_timely_eviction();
}

TEST_P(StragglerTest, EvictsAMemberThatPausesBeforeItsFirstMessage) {
  cluster_.run_until([&] { return !cluster_.store.plans.empty(); }, 60);
  worker_.pause_end_time = 1000;
  expect_one_timely_eviction();
}

TEST_P(StragglerTest, OmitsAWorkerThatPausesBeforeThePoll) {
  worker_.pause_end_time = 1000;
  expect_one_timely_eviction();
}

TEST_P(StragglerTest, EvictsAMemberThatStallsInBursts) {
  cluster_.run_until_outcome(kFaultTime);
  stall_in_bursts(cluster_, GetParam());
  expect_one_timely_eviction();
}

TEST_P(StragglerTest, MovesTheWorkOfAMemberThatComputesSlowly) {
  cluster_.run_until_outcome(kFaultTime);
  worker_.slowdown = 10;
  EXPECT_LT(measure_lost_time(cluster_), kMaxLostTime);
  EXPECT_LE(cluster_.store.plans.size(), 2);
  EXPECT_EQ(cluster_.get_latest_plan()->get_member_count(), 49);
}

TEST_P(StragglerTest, EvictsAMemberThatSendsSlowly) {
  cluster_.run_until_outcome(kFaultTime);
  worker_.bulk_message_seconds = 1;
  expect_one_timely_eviction();
}

INSTANTIATE_TEST_SUITE_P(Machines, StragglerTest, testing::Values(0, 7, 47));

TEST(EvictionTest, ReadmitsAMemberThatSendsSlowlyTooRarelyToLoseMuch) {
  SimulationOptions options = create_options(9);
  options.job = {
      .row_count = 1'000'000, .step_count = 40, .min_tile_count = 20, .max_tile_count = 20, .group_count = 20};
  SimulatedCluster cluster(options);
  cluster.workers[3]->bulk_message_seconds = 1;
  cluster.run_until([&] { return cluster.store.plans.size() == 2; }, 60);
  EXPECT_FALSE(cluster.run_until([&] { return cluster.store.plans.size() > 2; }, 30));
  measure_job(cluster);
  EXPECT_EQ(cluster.store.plans.size(), 4);
  EXPECT_EQ(cluster.get_latest_plan()->get_member_count(), 8);
}

// The parameter is the time at which the links become slow.
class SlowLinksTest : public testing::TestWithParam<Seconds> {};

TEST_P(SlowLinksTest, EvictsSeveralMembersThatSendSlowly) {
  struct Case {
    size_t machine_count;
    std::map<size_t, Seconds> message_seconds_by_machine;
  };
  for (const auto& [machine_count, message_seconds_by_machine] :
       {Case{6, {{4, 1}, {5, 1}}}, Case{6, {{0, 1}, {1, 1}}}, Case{6, {{2, 3}, {5, 0.7}}}, Case{4, {{1, 1}, {3, 1}}},
        Case{12, {{4, 1}, {5, 1}}}, Case{9, {{0, 1}, {4, 1}, {8, 1}}}}) {
    SimulatedCluster cluster(create_options(machine_count));
    cluster.run_until_outcome(GetParam());
    for (const auto& [machine, seconds] : message_seconds_by_machine)
      cluster.workers[machine]->bulk_message_seconds = seconds;
    EXPECT_LT(measure_lost_time(cluster), 50);
    for (size_t machine = 0; machine < machine_count; ++machine) {
      EXPECT_NE(cluster.get_latest_plan()->find_slot(cluster.workers[machine]->identity.incarnation).has_value(),
                message_seconds_by_machine.contains(machine))
          << "machine " << machine << " of " << machine_count;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(FaultTimes, SlowLinksTest, testing::Values(0, kFaultTime, 13));

TEST(EvictionTest, EvictsASecondMemberThatSendsSlowlyAfterTheFirst) {
  SimulatedCluster cluster(create_options(6));
  cluster.workers[4]->bulk_message_seconds = 1;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.store.plans.size() == 2; }, 60));
  cluster.workers[5]->bulk_message_seconds = 1;
  EXPECT_LT(measure_lost_time(cluster), 30);
  EXPECT_EQ(cluster.get_latest_plan()->get_member_count(), 4);
}

// The healthy member cannot tell this from its own slow link, so it marks itself slow.
TEST(EvictionTest, RarelyReplansIfTwoOfThreeMembersSendSlowly) {
  SimulatedCluster cluster(create_options(3));
  for (const size_t machine : {1, 2}) cluster.workers[machine]->bulk_message_seconds = 3;
  cluster.run_until_outcome(60);
  EXPECT_LE(cluster.store.plans.size(), 2);
}

// The slowest senders queue a whole credit window, and the queues of the others drain.
TEST(EvictionTest, KeepsMembersWhoseSaturatedLinksAreSlightlySlower) {
  for (const size_t machine_count : {4, 6, 9}) {
    SimulatedCluster cluster(create_options(machine_count));
    for (size_t machine = 0; machine < machine_count; ++machine)
      cluster.workers[machine]->bulk_message_seconds = machine < 2 ? 0.36 : 0.3;
    EXPECT_TRUE(cluster.run_until_outcome(1000));
    EXPECT_EQ(cluster.store.plans.size(), 1) << machine_count;
  }
}

TEST(EvictionTest, KeepsAllMembersOfACongestedNetwork) {
  for (const size_t machine_count : {8, 25}) {
    SimulationOptions options = create_options(machine_count);
    options.shared_link_seconds = 0.12 / static_cast<double>(machine_count);
    SimulatedCluster cluster(options);
    EXPECT_TRUE(cluster.run_until_outcome(1000));
    EXPECT_EQ(cluster.store.plans.size(), 1) << machine_count;
  }
}

TEST(PollTest, StartsWithAllWorkersInOneEpochWhenConnectionsOpenSlowly) {
  for (const Seconds max_connect_time : {3, 10}) {
    SimulationOptions options = create_options(196);
    options.job.min_tile_count = options.job.max_tile_count = 20;
    SimulatedCluster cluster(options);
    cluster.network.max_connect_time = max_connect_time;
    measure_job(cluster);
    EXPECT_EQ(cluster.store.plans.size(), 1);
    EXPECT_EQ(cluster.get_latest_plan()->get_member_count(), options.machine_count);
  }
}

TEST(PollTest, ContactsFewWorkersToPlanAndToReplaceATenthOfThem) {
  SimulatedCluster cluster(create_options(400));
  cluster.run_until_outcome(1);
  EXPECT_LE(count_max_contacts(cluster), 40);  // A row, a column, and the root.
  for (size_t machine = 0; machine < 400; machine += 11) cluster.crash_machine(machine, /*is_silent=*/true);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.store.plans.size() == 2; }, kMaxLostTime));
  EXPECT_EQ(cluster.get_latest_plan()->get_member_count(), 363);
  EXPECT_LE(count_max_contacts(cluster), 100);
}

}  // namespace
}  // namespace exactsplit
