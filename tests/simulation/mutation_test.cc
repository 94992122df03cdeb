// Shows that the simulator detects the removal of each check in protocol/coverage.h. The definitions below take the
// place of the library's at link time.

#include <gtest/gtest.h>

#include "protocol/reduction/coverage.h"
#include "simulation/random_faults.h"

namespace exactsplit {

namespace production {
#include "protocol/reduction/coverage.cc"
}

namespace {

enum class Check { kNone, kPlan, kRowCoverage, kTileCoverage, kStolenTask };
Check disabled_check = Check::kNone;

bool find_wrong_result(Check check, uint64_t seed_count = 300) {
  disabled_check = check;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    try {
      run_with_random_faults(create_random_options(seed));
    } catch (const SafetyViolation& violation) {
      fmt::println("seed={}: {}", seed, violation.what());
      return true;
    } catch (const std::exception&) {
      EXPECT_NE(check, Check::kNone) << "seed=" << seed;  // One of the remaining checks stopped the job.
    }
  }
  return false;
}

TEST(MutationTest, FindsNoWrongResultWithAllChecks) { EXPECT_FALSE(find_wrong_result(Check::kNone)); }
// Row coverage also rejects most sums of another plan, so few seeds give a wrong result.
TEST(MutationTest, FindsWrongResultWithoutPlanCheck) { EXPECT_TRUE(find_wrong_result(Check::kPlan, 6000)); }
TEST(MutationTest, FindsWrongResultWithoutRowCoverage) { EXPECT_TRUE(find_wrong_result(Check::kRowCoverage)); }
TEST(MutationTest, FindsWrongResultWithoutTileCoverage) { EXPECT_TRUE(find_wrong_result(Check::kTileCoverage)); }
TEST(MutationTest, FindsWrongResultWithoutStolenTaskCheck) { EXPECT_TRUE(find_wrong_result(Check::kStolenTask)); }

}  // namespace

bool is_from_plan(const wire::Message& message, const Plan& plan) {
  return disabled_check == Check::kPlan || production::exactsplit::is_from_plan(message, plan);
}

bool is_task_pending(const RangeSet& pending_rows, RowRange shard) {
  return disabled_check == Check::kStolenTask || production::exactsplit::is_task_pending(pending_rows, shard);
}

bool is_first_partial(const RangeSet& merged_senders, Slot sender) {
  return disabled_check == Check::kRowCoverage || production::exactsplit::is_first_partial(merged_senders, sender);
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
