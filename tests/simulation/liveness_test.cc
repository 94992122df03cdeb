// Bounds the time in which a job recovers, without a restart, from faults that leave every lease fresh.

#include <gtest/gtest.h>

#include <algorithm>

#include "common/hash.h"
#include "simulation/guessed_job.h"
#include "simulation/simulated_cluster.h"
#include "simulation/simulated_worker.h"

namespace exactsplit {
namespace {

constexpr Timeouts kTimeouts;
constexpr Seconds kForever = 1e9;
// For a job that takes 8 s on all machines.
constexpr Seconds kRecoveryTimeout = 20 * kTimeouts.failure;

SimulationOptions create_options(size_t machine_count, size_t member_count = 0, uint64_t seed = 0) {
  return {
      .seed = seed,
      .machine_count = machine_count,
      .job = {.row_count = 1'000'000, .step_count = 8, .min_tile_count = 20, .max_tile_count = 20, .group_count = 20},
      .member_count = member_count};
}

void run_first_steps(SimulatedCluster& cluster) {
  ASSERT_TRUE(cluster.run_until([&] { return cluster.decision_count == 4; }, 200));
}

std::vector<SimulatedWorker*> list_members(const SimulatedCluster& cluster) {
  std::vector<SimulatedWorker*> members;
  for (const auto& worker : cluster.workers) {
    if (cluster.get_latest_plan()->find_slot(worker->identity.incarnation)) members.push_back(worker.get());
  }
  return members;
}

void refuse_connections(SimulatedCluster& cluster, std::function<bool(size_t, size_t)> is_blocked, Seconds duration) {
  cluster.network = {.is_blocked = std::move(is_blocked), .refuses_blocked_messages = true};
  cluster.run_until_outcome(duration);
  cluster.network = {};
}

TEST(RefusedConnectionTest, ResumesJobOnLocalFiles) {
  for (const Seconds duration : {1, 10, 100}) {
    SimulationOptions options = create_options(3);
    options.replica_count = 1;
    SimulatedCluster cluster(options);
    run_first_steps(cluster);
    refuse_connections(cluster, [](size_t, size_t) { return true; }, duration);
    ASSERT_FALSE(cluster.store.has_outcome);
    EXPECT_TRUE(cluster.run_until_outcome(kRecoveryTimeout)) << "duration=" << duration;
  }
}

TEST(RefusedConnectionTest, ReadmitsBothSidesToJobOnSharedFiles) {
  SimulationOptions options = create_options(8);
  options.job.step_count = 100;
  SimulatedCluster cluster(options);
  run_first_steps(cluster);
  refuse_connections(cluster, [](size_t from, size_t to) { return from % 2 != to % 2; }, 3);
  ASSERT_LT(list_members(cluster).size(), 8);
  EXPECT_TRUE(cluster.run_until([&] { return list_members(cluster).size() == 8; }, kRecoveryTimeout));
}

TEST(BlockedReadTest, ReplacesOnlyMemberAndKeepsItsDecisions) {
  SimulatedCluster cluster(create_options(3, 1));
  run_first_steps(cluster);
  list_members(cluster).front()->blocking_end_time = kForever;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.store.plans.size() == 2; }, 22 * kTimeouts.failure));
  ASSERT_TRUE(cluster.run_until_outcome(kRecoveryTimeout));
  EXPECT_EQ(list_members(cluster).size(), 1);
  EXPECT_LE(cluster.finalized_tile_count, 9 * 20);
}

TEST(BlockedReadTest, ReplacesMajorityOfMembers) {
  for (const auto [member_count, blocked_count] : {std::pair(2, 2), {3, 2}, {5, 4}}) {
    SimulatedCluster cluster(create_options(5, member_count));
    run_first_steps(cluster);
    const std::vector<SimulatedWorker*> members = list_members(cluster);
    for (int index = 0; index < blocked_count; ++index) members[index]->blocking_end_time = kForever;
    EXPECT_TRUE(cluster.run_until_outcome(40 * kTimeouts.failure + kRecoveryTimeout))
        << "member_count=" << member_count;
  }
}

TEST(BlockedReadTest, FindsOnlyWorkerThatCanRead) {
  for (size_t healthy_machine = 0; healthy_machine < 4; ++healthy_machine) {
    SimulatedCluster cluster(create_options(4, 1));
    for (size_t machine = 0; machine < 4; ++machine) {
      if (machine != healthy_machine) cluster.workers[machine]->blocking_end_time = kForever;
    }
    EXPECT_TRUE(cluster.run_until_outcome((20 + 40 + 80) * kTimeouts.failure + kRecoveryTimeout));
  }
}

TEST(BlockedReadTest, LetsTasksFinishThatOutlastTheStallTimeout) {
  SimulationOptions options = create_options(2, 1);
  options.job = {.row_count = 1'000'000, .step_count = 2, .min_tile_count = 2, .max_tile_count = 2, .group_count = 2};
  options.tile_seconds = 200;
  options.shards_per_machine = 1;
  SimulatedCluster cluster(options);
  EXPECT_TRUE(cluster.run_until_outcome(2400));  // It computes for 1,600 s.
  EXPECT_LE(cluster.store.plans.size(), 3);
}

TEST(BlockedReadTest, ReplacesMemberWhileStoreRequestsOfFirstMemberHang) {
  for (size_t blocked_index = 0; blocked_index < 3; ++blocked_index) {
    SimulatedCluster cluster(create_options(3));
    run_first_steps(cluster);
    list_members(cluster).front()->has_store = false;
    list_members(cluster)[blocked_index]->blocking_end_time = kForever;
    EXPECT_TRUE(cluster.run_until_outcome(20 * kTimeouts.failure + kRecoveryTimeout)) << blocked_index;
  }
}

// A worker holds the job's memory until it discards its participant.
TEST(BlockedReadTest, DetachesFormerHolderWhoseTasksBlock) {
  for (int run_index = 0; run_index < 20; ++run_index) {
    const bool is_draining = run_index == 0;
    SimulatedCluster cluster(create_guessed_job_options(8));
    ASSERT_FALSE(cluster.run_until_outcome(15 + 0.5 * run_index));
    SimulatedWorker& worker = *cluster.workers.back();
    worker.blocking_end_time = kForever;
    if (is_draining) worker.drain_worker();
    EXPECT_TRUE(cluster.run_until([&] { return worker.get_participant() == nullptr; }, 24 * kTimeouts.failure))
        << "run_index=" << run_index;
    EXPECT_TRUE(cluster.run_until_outcome(2 * kRecoveryTimeout)) << "run_index=" << run_index;
  }
}

TEST(LivenessTest, ReplacesOnlyMemberThatCannotSave) {
  SimulatedCluster cluster(create_options(3, 1));
  run_first_steps(cluster);
  list_members(cluster).front()->can_save = false;
  EXPECT_TRUE(cluster.run_until_outcome(20 * kTimeouts.failure + kRecoveryTimeout));
  EXPECT_EQ(cluster.finalized_tile_count, 8 * 20);
}

// Each file has two holders, of which the empty machine has lost its copies. So its two neighbors are required.
TEST(LivenessTest, EvictsEndOfFailedLinkThatJobCanDoWithout) {
  for (size_t empty_machine = 0; empty_machine < 3; ++empty_machine) {
    for (const size_t offset : {1, 2}) {
      SimulationOptions options = create_options(3);
      options.replica_count = 2;
      SimulatedCluster cluster(options);
      cluster.workers[empty_machine]->has_files = false;
      const std::set ends{empty_machine, (empty_machine + offset) % 3};
      run_first_steps(cluster);
      cluster.network.is_blocked = [ends](size_t from, size_t to) { return ends == std::set{from, to}; };
      EXPECT_TRUE(cluster.run_until_outcome(kRecoveryTimeout)) << "empty_machine=" << empty_machine;
    }
  }
}

size_t count_members(const SimulatedCluster& cluster) {
  return std::ranges::count_if(cluster.workers, [](const auto& worker) {
    return worker && worker->get_participant() != nullptr && worker->get_participant()->get_state().is_member();
  });
}

TEST(MissingHolderTest, EndsAllMembershipsAndResumesFromCheckpoint) {
  for (uint64_t seed = 0; seed < 48; ++seed) {
    SimulationOptions options = create_options(2 + seed % 3, 0, seed);
    options.replica_count = 1;
    SimulatedCluster cluster(options);
    run_first_steps(cluster);
    const size_t holder = cluster.draw_index(options.machine_count);
    cluster.crash_machine(holder, /*is_silent=*/seed % 2 == 0);
    ASSERT_TRUE(cluster.run_until([&] { return count_members(cluster) == 0; }, 2 * kRecoveryTimeout))
        << "seed=" << seed;
    ASSERT_FALSE(cluster.run_until_outcome(100));
    EXPECT_EQ(cluster.store.plans.size(), 2) << "seed=" << seed;
    if (seed % 4 < 2) {
      const size_t proposer = std::stoul(cluster.get_latest_plan()->get_member(0).api_address().substr(1));
      cluster.crash_machine(proposer, /*is_silent=*/false);
      cluster.start_machine(proposer);
    }
    const size_t remaining_step_count = options.job.step_count - cluster.store.checkpoints.size();
    const size_t stored_count = cluster.store.count_stored_tiles();
    cluster.finalized_tile_count = 0;
    cluster.start_machine(holder);
    EXPECT_TRUE(cluster.run_until_outcome(kRecoveryTimeout)) << "seed=" << seed;
    EXPECT_EQ(cluster.finalized_tile_count, remaining_step_count * 20 - stored_count) << "seed=" << seed;
  }
}

size_t count_proposers(const SimulatedCluster& cluster) {
  return std::ranges::count_if(cluster.workers, [](const auto& worker) {
    return worker && worker->get_participant() != nullptr && !worker->get_participant()->get_proposer().is_idle();
  });
}

// Each file has two adjacent holders, and both holders of one file fail.
TEST(MissingHolderTest, ResumesWhileProposerOfSuspendedPlanIsPartitioned) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SimulationOptions options = create_options(6, 0, seed);
    options.replica_count = 2;
    SimulatedCluster cluster(options);
    run_first_steps(cluster);
    for (const size_t holder : {4, 5}) cluster.crash_machine(holder, /*is_silent=*/false);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_latest_plan()->is_suspended(); }, 2 * kRecoveryTimeout));
    ASSERT_FALSE(cluster.run_until_outcome(30));
    EXPECT_TRUE(cluster.run_until([&] { return count_proposers(cluster) == 1; }, 30)) << "seed=" << seed;
    const size_t proposer = std::stoul(cluster.get_latest_plan()->get_member(0).api_address().substr(1));
    cluster.network.is_blocked = [=](size_t from, size_t to) {
      return to == proposer || (from == proposer && seed % 2 == 0);
    };
    for (const size_t holder : {4, 5}) cluster.start_machine(holder);
    EXPECT_TRUE(cluster.run_until_outcome(kRecoveryTimeout)) << "seed=" << seed;
  }
}

// Gives the only member internal errors, makes all other workers busy, and returns those.
std::vector<SimulatedWorker*> inject_errors_in_busy_pool(SimulatedCluster& cluster) {
  run_first_steps(cluster);
  SimulatedWorker* member = list_members(cluster).front();
  member->has_internal_errors = true;
  std::vector<SimulatedWorker*> busy_workers;
  for (const auto& worker : cluster.workers) {
    worker->is_busy = worker.get() != member;
    if (worker->is_busy) busy_workers.push_back(worker.get());
  }
  return busy_workers;
}

TEST(WithdrawalTest, PrefersIdleWorkerToBusyOnes) {
  for (size_t idle_index = 0; idle_index < 3; ++idle_index) {
    SimulatedCluster cluster(create_options(4, 1));
    inject_errors_in_busy_pool(cluster)[idle_index]->is_busy = false;
    EXPECT_TRUE(cluster.run_until_outcome(kRecoveryTimeout)) << "idle_index=" << idle_index;
  }
}

// Two members that kept their memory could wait for each other.
TEST(WithdrawalTest, WaitsForBusyWorkersWithoutMembership) {
  for (const size_t machine_count : {2, 3, 12}) {
    SimulatedCluster cluster(create_options(machine_count, 1));
    const std::vector<SimulatedWorker*> busy_workers = inject_errors_in_busy_pool(cluster);
    ASSERT_FALSE(cluster.run_until_outcome(200));
    EXPECT_EQ(count_members(cluster), 0) << "machine_count=" << machine_count;
    EXPECT_EQ(cluster.store.plans.size(), 2) << "machine_count=" << machine_count;
    for (SimulatedWorker* worker : busy_workers) worker->is_busy = false;
    EXPECT_TRUE(cluster.run_until_outcome(2 * kRecoveryTimeout)) << "machine_count=" << machine_count;
  }
}

// The simulator reports a stored error as a SafetyViolation.
TEST(WithdrawalTest, FailsJobOnSecondFaultyWorkerAfterWaitingForIt) {
  SimulatedCluster cluster(create_options(3, 1));
  const std::vector<SimulatedWorker*> busy_workers = inject_errors_in_busy_pool(cluster);
  ASSERT_FALSE(cluster.run_until_outcome(30));
  for (SimulatedWorker* worker : busy_workers) {
    worker->is_busy = false;
    worker->has_internal_errors = true;
  }
  EXPECT_THROW(cluster.run_until_outcome(kRecoveryTimeout), SafetyViolation);
  EXPECT_EQ(cluster.store.plans.size(), 3);
}

// Queues the job behind 100 others on every worker, or frees the workers' memory.
void set_workers_busy(SimulatedCluster& cluster, bool is_busy) {
  for (const auto& worker : cluster.workers) {
    if (!worker) continue;
    worker->is_busy = is_busy;
    worker->predecessor_count = is_busy ? 100 : 0;
  }
}

TEST(QueuedJobTest, StartsPromptlyOnCurrentWorkers) {
  for (const size_t machine_count : {2, 5, 70}) {
    SimulatedCluster cluster(create_options(machine_count));
    set_workers_busy(cluster, true);
    ASSERT_FALSE(cluster.run_until_outcome(20));
    cluster.crash_machine(machine_count - 1, /*is_silent=*/false);
    cluster.start_machine(machine_count - 1);
    set_workers_busy(cluster, true);
    ASSERT_FALSE(cluster.run_until_outcome(20));
    set_workers_busy(cluster, false);
    ASSERT_TRUE(cluster.run_until([&] { return !cluster.store.plans.empty(); }, kTimeouts.failure));
    EXPECT_EQ(list_members(cluster).size(), machine_count);
    EXPECT_TRUE(cluster.run_until_outcome(kRecoveryTimeout)) << "machine_count=" << machine_count;
  }
}

TEST(QueuedJobTest, StoresNoPlanAfterCancellation) {
  SimulatedCluster cluster(create_options(3));
  set_workers_busy(cluster, true);
  ASSERT_FALSE(cluster.run_until_outcome(20));
  cluster.store.has_outcome = true;
  set_workers_busy(cluster, false);
  EXPECT_FALSE(cluster.run_until([&] { return !cluster.store.plans.empty(); }, kRecoveryTimeout));
}

TEST(QueuedJobTest, StartsAfterStoreStall) {
  SimulatedCluster cluster(create_options(3));
  set_workers_busy(cluster, true);
  ASSERT_FALSE(cluster.run_until_outcome(20));
  cluster.store.stall_end_time = cluster.now + 30;
  set_workers_busy(cluster, false);
  EXPECT_TRUE(cluster.run_until_outcome(30 + kRecoveryTimeout));
}

TEST(BlockedReadTest, AllMembersNameStalledHolderOfOnlyCopy) {
  SimulationOptions options = create_options(4);
  options.replica_count = 1;
  options.job.step_count = 30;
  SimulatedCluster cluster(options);
  run_first_steps(cluster);
  const auto do_all_members_name = [&](const std::string& address) {
    return std::ranges::all_of(cluster.workers, [&](const auto& worker) {
      return worker->get_participant()->find_stalled_member() == address;
    });
  };
  SimulatedWorker& holder = *cluster.workers[2];
  holder.blocking_end_time = kForever;
  EXPECT_TRUE(
      cluster.run_until([&] { return do_all_members_name(holder.identity.api_address); }, 22 * kTimeouts.failure));
  holder.blocking_end_time = 0;
  EXPECT_TRUE(cluster.run_until([&] { return do_all_members_name(""); }, 3 * kTimeouts.failure));
  EXPECT_TRUE(cluster.run_until_outcome(kRecoveryTimeout));
}

// Crashes the writer of each of the next `write_count` store writes before its reply, and then restarts its machine.
void crash_next_writers(SimulatedCluster& cluster, size_t skipped_count, size_t write_count, bool is_silent) {
  cluster.store.handle_write = [=, &cluster, index = size_t{0}](size_t machine) mutable {
    ++index;
    if (index <= skipped_count || index > skipped_count + write_count) return;
    cluster.crash_machine(machine, is_silent);
    cluster.schedule_event(cluster.draw_number(5), [&cluster, machine] { cluster.start_machine(machine); });
  };
}

TEST(LivenessTest, EndsWithinBoundAfterCrashAtEachStoreWrite) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    size_t crash_count = 0;
    for (bool has_crashed = true; has_crashed; crash_count += has_crashed ? 1 : 0) {
      SimulationOptions options = create_options(4, seed % 3, seed);
      options.replica_count = options.member_count == 0 ? seed / 3 % 2 : 0;
      SimulatedCluster cluster(options);
      crash_next_writers(cluster, crash_count, 1, /*is_silent=*/seed >= 6);
      has_crashed = cluster.run_until([&] { return std::ranges::count(cluster.workers, nullptr) != 0; }, 40);
      EXPECT_TRUE(cluster.run_until_outcome(8 * 4 + kRecoveryTimeout)) << "seed=" << seed << ", write=" << crash_count;
    }
    EXPECT_GE(crash_count, 4) << "seed=" << seed;
  }
}

TEST(LivenessTest, EndsWithinBoundOnceAnnouncementsAndWritersAreNoLongerLost) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SimulationOptions options = create_options(2 + seed % 5, seed % 3, seed);
    options.replica_count = options.member_count == 0 ? seed / 3 % 3 : 0;
    SimulatedCluster cluster(options);
    cluster.network.loses_announcements = seed % 4 != 0;
    crash_next_writers(cluster, cluster.draw_index(3), cluster.draw_index(6), /*is_silent=*/seed % 2 == 0);
    cluster.run_until_outcome(cluster.draw_number(100));
    cluster.network = {};
    cluster.store.handle_write = nullptr;
    const Seconds job_time = 8 * static_cast<double>(options.machine_count);
    EXPECT_TRUE(cluster.run_until_outcome(job_time + kRecoveryTimeout)) << "seed=" << seed;
  }
}

using RecoveryOfThousandWorkerTest = testing::TestWithParam<uint64_t>;

TEST_P(RecoveryOfThousandWorkerTest, DecidesAStepWithinBoundOnceFaultsStop) {
  SimulationOptions options = create_options(1000, GetParam() == 0 ? 1 : 0, GetParam());
  options.job.row_count = 1'000'000'000;
  options.replica_count = GetParam() == 2 ? 2 : 0;
  if (options.member_count == 1) options.tile_seconds /= 1000;
  SimulatedCluster cluster(options);
  run_first_steps(cluster);
  crash_next_writers(cluster, 0, 2, /*is_silent=*/true);
  cluster.network = {.is_blocked = [](size_t from, size_t to) { return (from % 3 == 0) != (to % 3 == 0); },
                     .refuses_blocked_messages = true,
                     .loses_announcements = true};
  for (const auto& worker : cluster.workers) worker->blocking_end_time = cluster.now + 10;
  ASSERT_FALSE(cluster.run_until_outcome(10));
  cluster.network = {};
  cluster.store.handle_write = nullptr;
  const size_t decision_count = cluster.decision_count;
  EXPECT_TRUE(cluster.run_until([&] { return cluster.decision_count > decision_count; }, 2 * kRecoveryTimeout));
}

INSTANTIATE_TEST_SUITE_P(Plans, RecoveryOfThousandWorkerTest, testing::Range<uint64_t>(0, 3));

TEST(LivenessTest, EndsWithinBoundOnceRandomFaultsStop) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SimulationOptions options = create_options(2 + seed % 5, seed % 3, seed);
    options.replica_count = options.member_count == 0 ? seed / 3 % 3 : 0;
    SimulatedCluster cluster(options);
    for (int fault_index = 0; fault_index < 4; ++fault_index) {
      cluster.run_until_outcome(cluster.draw_number(1));
      const Seconds duration = cluster.draw_number(cluster.draw_number() < 0.5 ? 5 : 150);
      const uint64_t key = cluster.draw_index(1'000'000);
      const auto is_blocked = [key](size_t from, size_t to) { return mix_bits(key + from * 1009 + to) % 3 != 0; };
      if (cluster.draw_number() < 0.5) {
        refuse_connections(cluster, is_blocked, duration);
        continue;
      }
      for (const auto& worker : cluster.workers) {
        if (cluster.draw_number() < 0.7) worker->blocking_end_time = cluster.now + duration;
      }
      cluster.run_until_outcome(duration);
    }
    const Seconds job_time = 8 * static_cast<double>(options.machine_count);
    EXPECT_TRUE(cluster.run_until_outcome(job_time + kRecoveryTimeout)) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace exactsplit
