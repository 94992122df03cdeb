// Bounds the simulated time of a pass while its workers keep being replaced, and checks progress during those faults.

#include <gtest/gtest.h>

#include <numeric>

#include "protocol/membership/churn_record.h"
#include "simulation/guessed_job.h"
#include "simulation/simulated_cluster.h"
#include "simulation/simulated_worker.h"

namespace exactsplit {
namespace {

constexpr size_t kMemberCount = 8;
constexpr Seconds kPassSeconds = 14;
constexpr Seconds kStartDelay = 0.1;  // Of a replacement.

enum class Loss { kKill, kKillAndReuseAddress, kSilence, kDrain };

// One pass of about kPassSeconds on kMemberCount machines. A member prepares a shard in 2% of that time.
SimulationOptions create_options(uint64_t seed, uint32_t tile_count = 600) {
  constexpr size_t kMachineCount = 160;
  return {.seed = seed,
          .machine_count = kMachineCount,
          .window_tile_count = 40,
          .job = {.row_count = 4'000'000'000,
                  .step_count = 2,
                  .min_tile_count = tile_count,
                  .max_tile_count = tile_count,
                  .group_count = tile_count,
                  .shard_setup_cost = 24,
                  .short_step_count = 1},
          .tile_seconds = 0.021 * kMemberCount / kMachineCount,
          .shards_per_machine = 1,
          .merge_seconds = 0.002,
          .member_count = kMemberCount,
          .tick_seconds = 0.05,
          .load_seconds = 0.1,
          .started_machine_count = kMemberCount};
}

// A cluster whose pass has just begun, and whose members are replaced by unused machines.
class ChurningCluster : public SimulatedCluster {
 public:
  explicit ChurningCluster(const SimulationOptions& simulation_options) : SimulatedCluster(simulation_options) {
    std::iota(machines_.begin(), machines_.end(), 0);
    EXPECT_TRUE(run_until([this] { return decision_count == 1; }, 60));
    start_time_ = now;
  }

  void replace_member(size_t index, Loss loss) {
    const size_t machine = machines_[index];
    if (loss == Loss::kDrain) {
      workers[machine]->drain_worker();
    } else {
      crash_machine(machine, loss == Loss::kSilence);
    }
    if (loss != Loss::kKillAndReuseAddress) machines_[index] = next_machine_++;
    schedule_event(kStartDelay, [this, index] { start_machine(machines_.at(index)); });
  }

  // Replaces every member in turn, the root too, until the test ends.
  void start_churn(Seconds interval, Loss loss, size_t loss_count = 0) {
    schedule_event(loss_count == 0 ? interval / 2 : interval, [=, this] {
      ASSERT_LT(next_machine_, workers.size());
      replace_member(3 * loss_count % kMemberCount, loss);
      start_churn(interval, loss, loss_count + 1);
    });
  }

  // Returns the time of the pass, and fails unless each period of `max_stall` finishes a tile.
  Seconds finish_pass(Seconds max_stall = 60) {
    while (!store.has_outcome && now - start_time_ < 100) {
      const size_t tile_count = finished_tiles.size();
      if (run_until([&] { return store.has_outcome || finished_tiles.size() > tile_count; }, max_stall)) continue;
      ADD_FAILURE() << "no progress at " << now - start_time_ << " s, after tile_count=" << tile_count;
      break;
    }
    EXPECT_TRUE(store.has_outcome);
    fmt::println("{:.2f} s, {} epochs, {} shards prepared", now - start_time_, store.plans.size(),
                 prepared_shard_count);
    return now - start_time_;
  }

 private:
  std::array<size_t, kMemberCount> machines_{};
  size_t next_machine_ = kMemberCount;
  Seconds start_time_ = 0;
};

Seconds measure_undisturbed_pass() { return ChurningCluster(create_options(0)).finish_pass(); }

using SteadyChurnTest = testing::TestWithParam<Loss>;
INSTANTIATE_TEST_SUITE_P(Losses, SteadyChurnTest,
                         testing::Values(Loss::kKill, Loss::kKillAndReuseAddress, Loss::kDrain));

TEST_P(SteadyChurnTest, AdvancesWhileMembersAreReplaced) {
  const Seconds normal_seconds = measure_undisturbed_pass();
  ASSERT_NEAR(normal_seconds, kPassSeconds, 1);
  for (const auto& [replacement_count, max_ratio] : {std::pair(5, 1.6), std::pair(15, 3.0)}) {
    for (uint64_t seed = 0; seed < 3; ++seed) {
      SCOPED_TRACE(fmt::format("replacement_count={}, seed={}", replacement_count, seed));
      ChurningCluster cluster(create_options(seed));
      cluster.start_churn(normal_seconds / replacement_count, GetParam());
      EXPECT_LT(cluster.finish_pass(/*max_stall=*/2), max_ratio * normal_seconds);
      for (const auto& [epoch, plan] : cluster.store.plans) EXPECT_GE(plan->get_member_count(), kMemberCount - 2);
    }
  }
}

// The survivors have the state of a lost member's rows, so only its successor's own tiles wait for that successor.
TEST(GridChurnTest, LosesLessThanPlacementByRowsWhileMembersAreReplaced) {
  const auto measure_ratio = [](uint32_t width, int replacement_count) {
    SimulationOptions options = create_options(0);
    options.job.row_group_width = width;
    options.shared_setup_share = 0.1;
    const Seconds normal_seconds = ChurningCluster(options).finish_pass();
    ChurningCluster cluster(options);
    cluster.start_churn(normal_seconds / replacement_count, Loss::kKill);
    return cluster.finish_pass(/*max_stall=*/2) / normal_seconds;
  };
  EXPECT_LT(measure_ratio(kMemberCount, 5), 1.6);
  EXPECT_LT(measure_ratio(kMemberCount, 15), std::min(3.0, measure_ratio(1, 15)));
}

TEST(GridChurnTest, CountsOtherTilesWhileAReplacementLoadsTheJob) {
  SimulationOptions options = create_options(0);
  options.job.row_group_width = kMemberCount;
  options.shared_setup_share = 0.1;
  options.load_seconds = 0.8;
  ChurningCluster cluster(options);
  for (size_t index = 1; index < 3; ++index) {
    cluster.replace_member(index, Loss::kKill);
    cluster.run_until_outcome(2);
  }
  cluster.replace_member(3, Loss::kKill);
  const uint64_t epoch = cluster.get_latest_plan()->get_epoch();
  const auto has_joined = [&] {
    const Plan& plan = *cluster.get_latest_plan();
    return plan.get_epoch() > epoch && plan.get_content().churn().has_new_members();
  };
  ASSERT_TRUE(cluster.run_until(has_joined, 10));
  cluster.run_until_outcome(0.1);
  const size_t tile_count = cluster.finished_tiles.size();
  cluster.run_until_outcome(0.6);
  EXPECT_GT(cluster.finished_tiles.size(), tile_count + 5);
  cluster.finish_pass();
}

TEST(StreamingTest, LastsOnlyWhileMembersAreLostSoonAfterTheyJoin) {
  // A member has 5 * 10^8 cells.
  for (const auto& [interval, is_streaming] : {std::pair(0.7, true), std::pair(2.5, false)}) {
    ChurningCluster cluster(create_options(0));
    for (size_t index = 1; index < 5; ++index) {
      EXPECT_EQ(estimate_streaming_duration(*cluster.get_latest_plan()) > 0, is_streaming && index > 2) << interval;
      cluster.replace_member(index, Loss::kKill);
      cluster.run_until_outcome(interval);
    }
    EXPECT_LT(estimate_streaming_duration(*cluster.get_latest_plan()), 4 * interval);
    cluster.run_until_outcome(4);
    cluster.replace_member(5, Loss::kKill);
    cluster.run_until_outcome(0.5);
    EXPECT_EQ(estimate_streaming_duration(*cluster.get_latest_plan()), 0);
  }
}

// As the members of a job on S3 do while they load their blocks.
TEST(StreamingTest, BeginsIfMembersAreLostWhileNoTileFinishes) {
  ChurningCluster cluster(create_options(0));
  cluster.run_until_outcome(1);
  for (size_t machine = 0; machine < kMemberCount; ++machine) cluster.workers[machine]->blocking_end_time = HUGE_VAL;
  cluster.start_churn(2.5, Loss::kKill);
  cluster.run_until_outcome(4);
  EXPECT_EQ(estimate_streaming_duration(*cluster.get_latest_plan()), 0);
  cluster.run_until_outcome(10);
  EXPECT_GT(estimate_streaming_duration(*cluster.get_latest_plan()), 0);
}

// A new member needs longer to load the job and prepare its rows than any epoch lasts.
TEST(SlowJoinTest, AdvancesBetweenBatchesOfJoins) {
  SimulationOptions options = create_options(0, 100);
  options.tile_seconds *= 6;
  options.job.shard_setup_cost = 14;
  ChurningCluster cluster(options);
  cluster.start_churn(kPassSeconds / 15, Loss::kKill);
  cluster.finish_pass(/*max_stall=*/6);
  for (const auto& [epoch, plan] : cluster.store.plans) EXPECT_GT(plan->get_member_count(), kMemberCount / 2);
}

// Each is lost just after it has joined, which says nothing about the time that a join takes.
TEST(SlowJoinTest, DoesNotDelayReplacementsEverLonger) {
  ChurningCluster cluster(create_options(0, 3000));
  for (size_t loss_count = 0; loss_count < 10; ++loss_count) {
    cluster.replace_member(3, Loss::kKill);
    const auto has_joined = [&] {
      const auto& worker = cluster.workers[kMemberCount + loss_count];
      return worker && worker->is_member();
    };
    ASSERT_TRUE(cluster.run_until(has_joined, 5)) << "loss_count=" << loss_count;
  }
}

// The first losses take the whole failure timeout to notice.
TEST(SilentChurnTest, AdvancesWhileMembersVanishMoreOftenThanTheFailureTimeout) {
  const Seconds normal_seconds = measure_undisturbed_pass();
  for (const auto& [replacement_count, max_ratio] : {std::pair(5, 2.0), std::pair(10, 3.5)}) {
    for (uint64_t seed = 0; seed < 3; ++seed) {
      SCOPED_TRACE(fmt::format("replacement_count={}, seed={}", replacement_count, seed));
      ChurningCluster cluster(create_options(seed));
      cluster.start_churn(normal_seconds / replacement_count, Loss::kSilence);
      EXPECT_LT(cluster.finish_pass(/*max_stall=*/10), max_ratio * normal_seconds);
    }
  }
}

// Each proposer is the next to vanish, so the first losses end all members.
TEST(SilentChurnTest, FinishesWhileTheOldestMemberKeepsVanishing) {
  ChurningCluster cluster(create_options(0));
  for (size_t loss_count = 0; loss_count < 60 && !cluster.run_until_outcome(1.2); ++loss_count) {
    cluster.replace_member(loss_count % kMemberCount, Loss::kSilence);
    // The simulator's scans are rare on machines with a high index.
    cluster.schedule_event(2, [&cluster, loss_count] { cluster.workers[kMemberCount + loss_count]->accept_job(); });
  }
  EXPECT_TRUE(cluster.store.has_outcome);
  cluster.finish_pass();
}

TEST(SilentChurnTest, RestoresTheTimeoutsWhenSilentMembersReturn) {
  ChurningCluster cluster(create_options(0, 2000));
  const auto get_silence_factor = [&] {
    return cluster.workers[0]->get_participant()->get_state().get_timeouts().silence_factor;
  };
  for (const size_t machine : {3, 4}) cluster.workers[machine]->pause_end_time = cluster.now + 6;
  cluster.run_until_outcome(5);
  EXPECT_LT(get_silence_factor(), 0.2);
  cluster.run_until_outcome(2);
  EXPECT_EQ(get_silence_factor(), 1);
  cluster.workers[5]->pause_end_time = cluster.now + 1;
  cluster.finish_pass();
  for (const auto& [epoch, plan] : cluster.store.plans)
    EXPECT_TRUE(plan->find_slot(cluster.workers[5]->identity.incarnation));
}

TEST(SilentChurnTest, FinishesWhenHalfOfTheMembersVanish) {
  for (const size_t first_machine : {0, 1}) {
    ChurningCluster cluster(create_options(0));
    cluster.run_until_outcome(kPassSeconds / 2);
    for (size_t machine = first_machine; machine < kMemberCount; machine += 2)
      cluster.crash_machine(machine, /*is_silent=*/true);
    // Without the first member, the survivors are a majority only once the other leases are overdue.
    EXPECT_LT(cluster.finish_pass(), 1.6 * kPassSeconds + 5);
    EXPECT_EQ(cluster.store.plans.size(), 2);
  }
}

TEST(ReplacementTest, JoinsAtOnce) {
  for (const Loss loss : {Loss::kKill, Loss::kKillAndReuseAddress}) {
    ChurningCluster cluster(create_options(0));
    cluster.run_until_outcome(2);
    cluster.replace_member(3, loss);
    cluster.run_until_outcome(0.6);
    EXPECT_GT(cluster.get_latest_plan()->get_epoch(), 1);
    EXPECT_EQ(cluster.get_latest_plan()->get_member_count(), kMemberCount);
  }
}

TEST(ReplacementTest, WaitingWorkerTakesTheSlotAndRowsInThePlanThatRemovesTheMember) {
  for (const bool is_silent : {false, true}) {
    ChurningCluster cluster(create_options(0));
    cluster.start_machine(kMemberCount);
    cluster.run_until_outcome(2);
    cluster.crash_machine(3, is_silent);
    cluster.finish_pass();
    ASSERT_EQ(cluster.store.plans.size(), 2);
    const Plan& plan = *cluster.get_latest_plan();
    EXPECT_EQ(plan.find_slot(cluster.workers[kMemberCount]->identity.incarnation), 3);
    for (Slot slot = 0; slot < kMemberCount; ++slot)
      EXPECT_EQ(plan.list_rows(slot), cluster.store.plans.at(1)->list_rows(slot));
  }
}

TEST(ReplacementTest, CostsLittleLateInThePass) {
  const Seconds normal_seconds = measure_undisturbed_pass();
  ChurningCluster cluster(create_options(0));
  cluster.run_until_outcome(0.8 * normal_seconds);
  for (const size_t index : {0, 3, 6}) cluster.replace_member(index, Loss::kKill);
  EXPECT_LT(cluster.finish_pass(), 1.15 * normal_seconds);
}

TEST(ReplacementTest, ResumesLongBeforeTheLeasesOfKilledMembersExpire) {
  ChurningCluster cluster(create_options(0));
  for (size_t index = 0; index < kMemberCount; ++index) cluster.replace_member(index, Loss::kKill);
  cluster.run_until_outcome(0.5);
  cluster.workers[kMemberCount]->accept_job();
  EXPECT_TRUE(cluster.run_until([&] { return cluster.store.plans.size() == 2; }, 1.5));
  EXPECT_EQ(cluster.get_latest_plan()->get_member_count(), kMemberCount);
}

TEST(ReplacementTest, WorkerBehindAFirewallDoesNotTakeTheJobOver) {
  ChurningCluster cluster(create_options(0));
  cluster.network = {.is_blocked = [](size_t from, size_t to) { return from == kMemberCount || to == kMemberCount; },
                     .refuses_blocked_messages = true};
  cluster.start_machine(kMemberCount);
  cluster.workers[kMemberCount]->accept_job();
  cluster.finish_pass();
  EXPECT_EQ(cluster.store.plans.size(), 1);
}

TEST(ReplacementTest, CrashLoopStartsEverFewerEpochs) {
  ChurningCluster cluster(create_options(0, 3000));
  while (cluster.run_until([&] { return cluster.store.has_outcome || cluster.workers[3]->is_member(); }, 200) &&
         !cluster.store.has_outcome) {
    cluster.crash_machine(3, /*is_silent=*/false);
    cluster.start_machine(3);
  }
  EXPECT_TRUE(cluster.store.has_outcome);
  EXPECT_LE(cluster.store.plans.size(), 14);
}

TEST(EpochCostTest, PlansDoNotGrowWithTheNumberOfLostMachines) {
  ChurningCluster cluster(create_options(0, 6000));
  cluster.start_churn(0.5, Loss::kKill);
  cluster.run_until_outcome(70);
  const wire::Plan& plan = cluster.get_latest_plan()->get_content();
  EXPECT_GT(plan.epoch(), 130);
  EXPECT_LE(plan.evictions_size(), 80);
  for (const wire::Member& member : plan.slots()) EXPECT_LE(member.rows_size(), 10);
}

TEST(StallReportTest, NamesTheEpochsThatEndBeforeATileAndThenClears) {
  SimulationOptions options = create_options(0);
  options.tile_seconds *= 50;
  options.job.shard_setup_cost = 0;
  ChurningCluster cluster(options);
  const Participant& participant = *cluster.workers[0]->get_participant();
  cluster.run_until_outcome(2);
  EXPECT_EQ(participant.describe_stall(), "");
  for (size_t index = 1; index < kMemberCount; ++index) {
    cluster.replace_member(index, Loss::kKill);
    cluster.run_until_outcome(0.7);
  }
  EXPECT_TRUE(participant.describe_stall().starts_with("no progress for ")) << participant.describe_stall();
  EXPECT_NE(participant.describe_stall().find("m0007:1 has terminated"), std::string::npos);
  cluster.run_until_outcome(15);
  EXPECT_EQ(participant.describe_stall(), "");
  cluster.crash_machine(kMemberCount, /*is_silent=*/true);
  cluster.run_until_outcome(2);
  EXPECT_EQ(participant.describe_stall(), "worker m0000:1 has lost contact with worker m0008:1");
}

// Hosts that are shared with other tenants slow their machines down, or pause them, for a moment.
void start_host_noise(SimulatedCluster& cluster) {
  SimulatedWorker& worker = *cluster.workers[cluster.draw_index(cluster.workers.size())];
  if (cluster.draw_number() < 0.5) {
    worker.pause_end_time = cluster.now + cluster.draw_number(1.2);
  } else {
    worker.host_slowdown = 5 + cluster.draw_number(10);
    cluster.schedule_event(cluster.draw_number(3), [&worker] { worker.host_slowdown = 1; });
  }
  cluster.schedule_event(cluster.draw_number(0.5), [&cluster] { start_host_noise(cluster); });
}

using NoisyThousandWorkerTest = testing::TestWithParam<size_t>;
INSTANTIATE_TEST_SUITE_P(MachineCounts, NoisyThousandWorkerTest, testing::Values(600));
// Takes several minutes.
INSTANTIATE_TEST_SUITE_P(DISABLED_MachineCounts, NoisyThousandWorkerTest, testing::Values(1000));

TEST_P(NoisyThousandWorkerTest, RunsInOneEpoch) {
  SimulatedCluster cluster(create_guessed_job_options(GetParam()));
  cluster.network.max_connect_time = 2;
  vary_speeds(cluster);
  start_host_noise(cluster);
  ASSERT_TRUE(cluster.run_until_outcome(200));
  for (const auto& [epoch, plan] : cluster.store.plans) fmt::println("{}: {}", epoch, plan->get_content().reason());
  fmt::println("{:.1f} s", cluster.now);
  EXPECT_EQ(cluster.store.plans.size(), 1);
  EXPECT_EQ(cluster.get_latest_plan()->get_member_count(), GetParam());
}

}  // namespace
}  // namespace exactsplit
