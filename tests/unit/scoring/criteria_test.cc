#include "scoring/split/criteria.h"

#include <gtest/gtest.h>

#include "scoring/randomization/balance.h"
#include "scoring/treatment_assignment.h"
#include "unit/error_matcher.h"
#include "unit/scoring/search_fixture.h"

namespace exactsplit {
namespace {

std::string format_gain(Criterion criterion, const ClassCounts& left_counts) {
  return format_rational(
      compute_gain(create_search_settings(criterion, 2), criterion, left_counts, ClassCounts{2, 2, 5, 1}));
}

// The expected gains come from the reference implementation.
TEST(CriteriaTest, ComputesExactGainOfEachCriterion) {
  EXPECT_EQ(format_gain(Criterion::kEuclidean, {3, 1, 1, 4}), "6470209/16552800");
  EXPECT_EQ(format_gain(Criterion::kChiSquared, {3, 1, 1, 4}), "502342/517275");
  EXPECT_EQ(format_gain(Criterion::kKl, {3, 1, 1, 4}), "4144936052687900506829/9638423778513240719360");
  EXPECT_EQ(format_gain(Criterion::kPayoff, {3, 1, 1, 4}), "10/57");
  EXPECT_EQ(format_gain(Criterion::kGini, {3, 1, 1, 4}), "529/16245");
  EXPECT_EQ(format_gain(Criterion::kDeltaDeltaP, {3, 1, 1, 4}), "53/60");
}

TEST(CriteriaTest, ClampsControlRatesOfZeroAndOne) {
  EXPECT_EQ(format_gain(Criterion::kChiSquared, {4, 0, 0, 5}), "9801005008/20691");
  EXPECT_EQ(format_gain(Criterion::kChiSquared, {0, 4, 1, 4}), "9800889976/517275");
  EXPECT_EQ(format_gain(Criterion::kKl, {4, 0, 0, 5}), "-270797581764869237021/3855369511405296287744");
  EXPECT_EQ(format_gain(Criterion::kKl, {0, 4, 1, 4}), "19307043216387364328549/19276847557026481438720");
}

TEST(TreatmentAssignmentTest, SelectsFirstBestTreatmentThatHasRows) {
  Settings settings = create_search_settings(Criterion::kPayoff, 3);
  const ClassCounts counts = {0, 0, 2, 1, 4, 2};
  EXPECT_EQ(find_best_treatment(settings, counts), 1);
  settings.payoffs[2][0] = *parse_rational("1e-30");
  EXPECT_EQ(find_best_treatment(settings, counts), 2);
}

TEST(TreatmentAssignmentTest, KeepsParentTreatmentUnlessZScoreExceedsMinimum) {
  Settings settings = create_search_settings(Criterion::kPayoff, 2);
  const ClassCounts counts = {30, 20, 20, 30};  // The z-score is exactly 2.
  settings.tree->min_z_score = 2;
  EXPECT_EQ(assign_treatment(settings, counts, 0), 0);
  settings.tree->min_z_score -= *parse_rational("1e-29");
  EXPECT_EQ(assign_treatment(settings, counts, 0), 1);
  settings.min_treatment_rows = 51;
  EXPECT_EQ(assign_treatment(settings, counts, 0), 0);
}

TEST(BalanceTest, RefusesOnlyWhenStatisticExceedsBothLimits) {
  Settings settings = create_search_settings(Criterion::kPayoff, 2);
  const auto check_side = [&](uint64_t control_rows, uint64_t treated_rows) {
    const uint64_t row_count = control_rows + treated_rows;
    check_balance(settings, "fico", 3, ClassCounts{row_count, 0, row_count, 0},
                  ClassCounts{control_rows, 0, treated_rows, 0});
  };
  EXPECT_NO_THROW(check_side(37, 0));  // The statistic is 55.5, and the limit 56.
  EXPECT_NO_THROW(check_side(520'000, 480'000));
  EXPECT_THAT(
      [&] { check_side(38, 0); },
      throws_error(ErrorKind::kRefused, R"("fico"; the treatment shares are {"offer_0": 100.0%, "offer_1": 0.0%})"));
  settings.treatment.check_balance = false;
  EXPECT_NO_THROW(check_side(38, 0));
}

}  // namespace
}  // namespace exactsplit
