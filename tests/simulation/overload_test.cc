// Many workers share the cores of each host.

#include <gtest/gtest.h>

#include "simulation/simulated_cluster.h"
#include "simulation/simulated_worker.h"

namespace exactsplit {
namespace {

constexpr size_t kHostCount = 3;

// Two steps of 10 s on two-core hosts, if all workers are members.
SimulationOptions create_options(size_t workers_per_host) {
  return {
      .machine_count = kHostCount * workers_per_host,
      .window_tile_count = 40,
      .job = {.row_count = 400'000'000, .step_count = 2, .min_tile_count = 20, .max_tile_count = 20, .group_count = 20},
      .tile_seconds = 0.5,
      .workers_per_host = workers_per_host,
      .host_core_count = 2};
}

SimulationOptions create_default_plan_options() {
  SimulationOptions options = create_options(16);
  options.requests_worker_count = false;
  return options;
}

std::vector<size_t> count_members_by_host(const SimulatedCluster& cluster) {
  std::vector<size_t> counts(kHostCount);
  for (size_t machine = 0; machine < cluster.workers.size(); ++machine) {
    const auto& worker = cluster.workers[machine];
    if (worker && cluster.get_latest_plan()->find_slot(worker->identity.incarnation))
      ++counts[machine / cluster.options.workers_per_host];
  }
  return counts;
}

size_t find_last_member(const SimulatedCluster& cluster) {
  size_t machine = cluster.workers.size() - 1;
  while (!cluster.workers[machine]->is_member()) --machine;
  return machine;
}

TEST(OverloadTest, DefaultPlanHasTwoMembersForEachCore) {
  SimulatedCluster cluster(create_default_plan_options());
  cluster.run_until_outcome(2);
  const size_t poll_count = cluster.message_counts[wire::Message::kPoll];
  ASSERT_TRUE(cluster.run_until_outcome(300));
  EXPECT_EQ(count_members_by_host(cluster), std::vector<size_t>(kHostCount, 4));
  EXPECT_EQ(cluster.store.plans.size(), 1);
  EXPECT_EQ(cluster.message_counts[wire::Message::kPoll], poll_count);
}

TEST(OverloadTest, DefaultPlanHasMoreMembersIfTheirRowsNeedTheMemory) {
  SimulationOptions options = create_default_plan_options();
  options.job.row_count = 12'000'000'000;  // 12 bytes for each need 23 caches of 6 GiB.
  SimulatedCluster cluster(options);
  ASSERT_TRUE(cluster.run_until_outcome(300));
  EXPECT_EQ(count_members_by_host(cluster), std::vector<size_t>(kHostCount, 8));
}

TEST(OverloadTest, DefaultPlanHasEveryWorkerWithFilesOfItsOwn) {
  SimulationOptions options = create_default_plan_options();
  options.replica_count = 1;
  SimulatedCluster cluster(options);
  ASSERT_TRUE(cluster.run_until_outcome(300));
  EXPECT_EQ(count_members_by_host(cluster), std::vector<size_t>(kHostCount, 16));
}

TEST(OverloadTest, SpreadsRequestedMembersEvenly) {
  SimulationOptions options = create_options(16);
  options.member_count = 18;
  SimulatedCluster cluster(options);
  ASSERT_TRUE(cluster.run_until_outcome(300));
  EXPECT_EQ(count_members_by_host(cluster), std::vector<size_t>(kHostCount, 6));
}

TEST(OverloadTest, ReplacesLostMemberWithIdleWorkerOfItsHost) {
  for (const bool is_silent : {false, true}) {
    SimulatedCluster cluster(create_default_plan_options());
    cluster.run_until_outcome(5);
    cluster.crash_machine(find_last_member(cluster), is_silent);
    ASSERT_TRUE(cluster.run_until_outcome(300));
    EXPECT_EQ(count_members_by_host(cluster), std::vector<size_t>(kHostCount, 4));
    EXPECT_EQ(cluster.store.plans.size(), 2);
  }
}

TEST(OverloadTest, BoundsLinksOfEachCore) {
  SimulatedCluster cluster(create_options(42));
  ASSERT_TRUE(cluster.run_until([&] { return cluster.workers[0]->is_member(); }, 10));
  ActionQueue actions;
  size_t link_count = 0;
  for (Slot slot = 0; slot < 42; ++slot)
    link_count += PeerLinks(cluster.get_latest_plan(), slot, {}, 0, nullptr, actions).get_peer_count();
  EXPECT_EQ(cluster.get_latest_plan()->get_member_count(), 126);
  EXPECT_LE(link_count, 2 * 384);
}

TEST(OverloadTest, KeepsMembersThatWaitForTheirHostsCores) {
  SimulatedCluster cluster(create_options(16));
  cluster.run_until_outcome(3);
  for (size_t machine = 0; machine < 16; ++machine) {
    cluster.workers[machine]->cpu_share = 1.0 / 8;
    cluster.workers[machine]->slowdown = 8;
  }
  ASSERT_TRUE(cluster.run_until_outcome(400));
  EXPECT_EQ(cluster.store.plans.size(), 1) << cluster.get_latest_plan()->get_content().reason();
}

TEST(OverloadTest, MarksMemberWithSlowProcessorBesideOthersOfItsHost) {
  SimulatedCluster cluster(create_options(16));
  cluster.run_until_outcome(3);
  cluster.workers[20]->slowdown = 10;
  ASSERT_TRUE(cluster.run_until_outcome(400));
  EXPECT_EQ(cluster.store.plans.at(2)->get_content().reason(), cluster.workers[20]->identity.api_address + " is slow");
}

TEST(OverloadTest, EvictsPausedMemberWithinThreeFailureTimeouts) {
  SimulatedCluster cluster(create_options(42));
  cluster.run_until_outcome(3);
  SimulatedWorker& worker = *cluster.workers[50];
  worker.pause_end_time = cluster.now + 20;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.store.plans.size() == 2; }, 3 * 3 * 1.41));
  EXPECT_EQ(cluster.get_latest_plan()->get_content().reason(), worker.identity.api_address + " does not answer");
}

TEST(OverloadTest, EvictsOnlyTheMembersOfHostThatIsCutOff) {
  SimulatedCluster cluster(create_options(16));
  cluster.run_until_outcome(3);
  cluster.network.is_blocked = [](size_t from, size_t to) { return (from < 32) != (to < 32); };
  ASSERT_TRUE(cluster.run_until([&] { return cluster.store.plans.size() == 2; }, 3 * 3 * 1.15));
  EXPECT_EQ(count_members_by_host(cluster), (std::vector<size_t>{16, 16, 0}));
}

TEST(OverloadTest, SendsOnePlanToEvictedWorkerThatHasMissedIt) {
  SimulationOptions options = create_options(8);
  options.member_count = options.machine_count - 1;
  SimulatedCluster cluster(options);
  cluster.run_until_outcome(3);
  const size_t machine = find_last_member(cluster);
  cluster.workers[machine]->has_store = false;
  cluster.network.is_blocked = [machine](size_t from, size_t to) { return from == machine || to == machine; };
  ASSERT_TRUE(cluster.run_until([&] { return cluster.store.plans.size() == 2; }, 10));
  cluster.run_until_outcome(3);
  cluster.network.is_blocked = nullptr;
  const size_t announcement_count = cluster.message_counts[wire::Message::kPlanAnnouncement];
  ASSERT_TRUE(cluster.run_until([&] { return !cluster.workers[machine]->is_member(); }, 1));
  cluster.run_until_outcome(0.1);
  EXPECT_LE(cluster.message_counts[wire::Message::kPlanAnnouncement] - announcement_count, 2);
}

// A burst of handshakes delays every member's messages, and some beyond the failure timeout.
TEST(OverloadTest, KeepsAllMembersIfMostPauseAtOnce) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SimulationOptions options = create_options(16);
    options.seed = seed;
    SimulatedCluster cluster(options);
    cluster.run_until_outcome(3);
    for (size_t machine = 8; machine < cluster.workers.size(); ++machine)
      cluster.workers[machine]->pause_end_time = cluster.now + 3 + cluster.draw_number(3);
    ASSERT_TRUE(cluster.run_until_outcome(200));
    EXPECT_EQ(cluster.store.plans.size(), 1) << seed << ": " << cluster.store.plans.at(2)->get_content().reason();
  }
}

}  // namespace
}  // namespace exactsplit
