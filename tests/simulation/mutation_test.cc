// Shows that the simulator detects the removal of each check in coverage.h and history_checksum.h. The definitions
// below take the place of the library's at link time.

#include <gtest/gtest.h>

#include "common/hash.h"
#include "protocol/core/history_checksum.h"
#include "protocol/reduction/coverage.h"
#include "simulation/partial_memory.h"
#include "simulation/random_faults.h"
#include "simulation/simulated_worker.h"

namespace exactsplit {

namespace production {
#include "protocol/core/history_checksum.cc"
#include "protocol/reduction/coverage.cc"
}  // namespace production

namespace {

enum class Check {
  kNone,
  kPlan,
  kStep,
  kRound,
  kHistory,
  kRowCoverage,
  kTileCoverage,
  kGridRowCoverage,
  kRequest,
  kReply,
  kLinkBudget,
  kMergerBudget
};
Check disabled_check = Check::kNone;

// kError means that one of the remaining checks stopped the job.
enum class Outcome { kExact, kWrongResult, kExcessMemory, kError, kNoProgress };

Outcome run_seed(uint64_t seed) {
  try {
    return run_with_random_faults(create_random_options(seed)) ? Outcome::kExact : Outcome::kNoProgress;
  } catch (const MemoryViolation&) {
    return Outcome::kExcessMemory;
  } catch (const SafetyViolation&) {
    return Outcome::kWrongResult;
  } catch (const std::exception&) {
    return Outcome::kError;
  }
}

bool find_outcome(Check check, Outcome outcome) {
  disabled_check = check;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    if (run_seed(seed) != outcome) continue;
    fmt::println("seed={}", seed);
    return true;
  }
  return false;
}

TEST(MutationTest, FinishesExactlyWithAllChecks) {
  disabled_check = Check::kNone;
  for (uint64_t seed = 0; seed < 300; ++seed) EXPECT_EQ(run_seed(seed), Outcome::kExact) << "seed=" << seed;
}

// Row coverage also rejects most sums of another plan. Here a restarted owner has the same rows as before but no
// cached parents, so a late sum covers the right rows with the wrong meaning.
void restart_owner_behind_slow_link() {
  SimulatedCluster cluster(
      {.machine_count = 4,
       .radix = 2,
       .window_tile_count = 32,
       .job = {.row_count = 4'000'000, .step_count = 2, .min_tile_count = 8, .max_tile_count = 8, .group_count = 4},
       .replica_count = 1});
  const auto is_counting_second_step = [&] {
    const Participant* participant = cluster.workers[2]->get_participant();
    return participant != nullptr && participant->get_state().history.get_step_index() == 1 &&
           participant->get_reducer() != nullptr;
  };
  ASSERT_TRUE(cluster.run_until(is_counting_second_step, 60));
  cluster.workers[2]->bulk_message_seconds = 0.5;
  cluster.run_until_outcome(0.5);
  cluster.crash_machine(1, /*is_silent=*/false);
  cluster.start_machine(1);
  EXPECT_TRUE(cluster.run_until_outcome(100));
}

TEST(MutationTest, FindsWrongResultWithoutPlanCheck) {
  disabled_check = Check::kNone;
  restart_owner_behind_slow_link();
  disabled_check = Check::kPlan;
  EXPECT_THROW(restart_owner_behind_slow_link(), SafetyViolation);
}

TEST(MutationTest, FindsWrongResultWithoutStepCheck) { EXPECT_TRUE(find_outcome(Check::kStep, Outcome::kWrongResult)); }

// The ids of a late message block those of the next slice, or its rows are counted twice.
TEST(MutationTest, FindsRepeatedRowsWithoutRoundCheck) {
  disabled_check = Check::kRound;
  const auto run_seeds = [] {
    for (uint64_t seed = 0; seed < 100; ++seed) run_with_short_epochs(seed);
  };
  EXPECT_THROW(run_seeds(), Error);
}

TEST(MutationTest, FindsWrongResultWithoutHistoryChecksum) {
  const auto count_wrong_results = [](Check check) {
    disabled_check = check;
    size_t wrong_count = 0;
    for (uint64_t seed = 0; seed < 40; ++seed) {
      try {
        run_with_divergent_histories(seed);
      } catch (const SafetyViolation&) {
        ++wrong_count;
      } catch (const std::exception& exception) {
        EXPECT_NE(check, Check::kNone) << exception.what() << " with seed=" << seed;
      }
    }
    return wrong_count;
  };
  EXPECT_EQ(count_wrong_results(Check::kNone), 0);
  EXPECT_GT(count_wrong_results(Check::kHistory), 0);
}

TEST(MutationTest, FindsWrongResultWithoutRowCoverage) {
  EXPECT_TRUE(find_outcome(Check::kRowCoverage, Outcome::kWrongResult));
}

TEST(MutationTest, FindsWrongResultWithoutTileCoverage) {
  EXPECT_TRUE(find_outcome(Check::kTileCoverage, Outcome::kWrongResult));
}

TEST(MutationTest, FindsMissingRowsWithoutGridRowCoverage) {
  EXPECT_TRUE(find_outcome(Check::kGridRowCoverage, Outcome::kError));
}

TEST(MutationTest, FindsLostTasksWithoutRequestCheck) {
  EXPECT_TRUE(find_outcome(Check::kRequest, Outcome::kNoProgress));
}

TEST(MutationTest, FindsRepeatedRowsWithoutReplyCheck) { EXPECT_TRUE(find_outcome(Check::kReply, Outcome::kError)); }

TEST(MutationTest, FindsExcessMemoryWithoutLinkBudget) {
  EXPECT_TRUE(find_outcome(Check::kLinkBudget, Outcome::kExcessMemory));
}

TEST(MutationTest, FindsExcessMemoryWithoutMergerBudget) {
  EXPECT_TRUE(find_outcome(Check::kMergerBudget, Outcome::kExcessMemory));
}

}  // namespace

bool is_from_step(const wire::Message& message, StepToken step) {
  return disabled_check == Check::kStep || production::exactsplit::is_from_step(message, step);
}

bool is_from_round(const wire::Message& message, uint32_t round) {
  return disabled_check == Check::kRound || production::exactsplit::is_from_round(message, round);
}

uint64_t extend_history_checksum(uint64_t previous_checksum, ByteView decision) {
  if (disabled_check == Check::kHistory) return previous_checksum + 1;
  return production::exactsplit::extend_history_checksum(previous_checksum, decision);
}

bool is_from_plan(const wire::Message& message, const Plan& plan) {
  return disabled_check == Check::kPlan || production::exactsplit::is_from_plan(message, plan);
}

bool covers_grid_row(const RangeSet& merged_rows, const RangeSet& grid_row_input) {
  return disabled_check == Check::kGridRowCoverage ||
         production::exactsplit::covers_grid_row(merged_rows, grid_row_input);
}

bool is_new_request(uint32_t last_request_id, uint32_t request_id) {
  return disabled_check == Check::kRequest || production::exactsplit::is_new_request(last_request_id, request_id);
}

bool is_awaited_reply(uint32_t awaited_request_id, uint32_t request_id) {
  return disabled_check == Check::kReply || production::exactsplit::is_awaited_reply(awaited_request_id, request_id);
}

bool fits_in_link_budget(uint64_t size_bytes, uint64_t budget_bytes) {
  return disabled_check == Check::kLinkBudget || production::exactsplit::fits_in_link_budget(size_bytes, budget_bytes);
}

bool fits_in_merger_budget(uint64_t size_bytes, uint64_t budget_bytes) {
  return disabled_check == Check::kMergerBudget ||
         production::exactsplit::fits_in_merger_budget(size_bytes, budget_bytes);
}

bool is_first_partial(const RangeSet& merged_ids, uint32_t partial_id) {
  return disabled_check == Check::kRowCoverage || production::exactsplit::is_first_partial(merged_ids, partial_id);
}

bool are_rows_disjoint(const RangeSet& merged_rows, const RangeSet& added_rows) {
  return disabled_check == Check::kRowCoverage || production::exactsplit::are_rows_disjoint(merged_rows, added_rows);
}

bool covers_all_rows(const RangeSet& merged_rows, const Plan& plan) {
  return disabled_check == Check::kRowCoverage || production::exactsplit::covers_all_rows(merged_rows, plan);
}

bool covers_all_tiles(const RangeSet& finished_tiles, const RangeSet& required_tiles) {
  return disabled_check == Check::kTileCoverage ||
         production::exactsplit::covers_all_tiles(finished_tiles, required_tiles);
}

}  // namespace exactsplit
