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

enum class Check { kNone, kPlan, kRowCoverage, kTileCoverage };
Check disabled_check = Check::kNone;

size_t count_wrong_results(Check check) {
  disabled_check = check;
  size_t wrong_result_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    try {
      run_with_random_faults(create_random_options(seed));
    } catch (const SafetyViolation&) {
      ++wrong_result_count;
    } catch (const std::exception&) {
      EXPECT_NE(check, Check::kNone) << "seed=" << seed;  // One of the remaining checks stopped the job.
    }
  }
  fmt::println("{} of 300 seeds gave a wrong result", wrong_result_count);
  return wrong_result_count;
}

TEST(MutationTest, FindsNoWrongResultWithAllChecks) { EXPECT_EQ(count_wrong_results(Check::kNone), 0); }
TEST(MutationTest, FindsWrongResultWithoutPlanCheck) { EXPECT_GT(count_wrong_results(Check::kPlan), 0); }
TEST(MutationTest, FindsWrongResultWithoutRowCoverage) { EXPECT_GT(count_wrong_results(Check::kRowCoverage), 0); }
TEST(MutationTest, FindsWrongResultWithoutTileCoverage) { EXPECT_GT(count_wrong_results(Check::kTileCoverage), 0); }

}  // namespace

bool is_from_plan(const wire::Message& message, const Plan& plan) {
  return disabled_check == Check::kPlan || production::exactsplit::is_from_plan(message, plan);
}

bool are_rows_disjoint(const RangeSet& merged_slots, const RangeSet& added_slots) {
  return disabled_check == Check::kRowCoverage || production::exactsplit::are_rows_disjoint(merged_slots, added_slots);
}

bool covers_all_rows(const RangeSet& merged_slots, const Plan& plan) {
  return disabled_check == Check::kRowCoverage || production::exactsplit::covers_all_rows(merged_slots, plan);
}

bool covers_all_tiles(const RangeSet& finished_tiles, const RangeSet& required_tiles) {
  return disabled_check == Check::kTileCoverage ||
         production::exactsplit::covers_all_tiles(finished_tiles, required_tiles);
}

}  // namespace exactsplit
