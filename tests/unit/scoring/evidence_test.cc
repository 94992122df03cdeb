#include "scoring/evidence.h"

#include <gtest/gtest.h>

#include "scoring/cutoff/cutoff_objective.h"
#include "scoring/treatment_assignment.h"
#include "unit/scoring/random_node.h"

namespace exactsplit {
namespace {

Settings create_format_2_settings(uint32_t treatment_count) {
  Settings settings = create_search_settings(Criterion::kPayoff, treatment_count);
  settings.format = 2;
  return settings;
}

TEST(EvidenceTest, RequiresZScoreStrictlyAboveMinimum) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    const RandomNode node(seed, Criterion::kPayoff);
    Settings settings = node.get_settings();
    settings.format = 2;
    ClassCounts counts = sum_bins(node.get_bins());
    counts.resize(4);
    if (!has_treatment_rows(counts, 1)) continue;
    const Rational pooled_rate = divide_counts(count_positives(counts) + 1, count_rows(counts) + 2);
    Rational variance = 0;
    for (const uint32_t treatment : {0, 1}) {
      const Rational rate = compute_positive_rate(counts, treatment);
      const Rational spread = compute_payoff_spread(settings.payoffs, treatment);
      variance += spread * spread * std::max<Rational>(rate * (1 - rate), pooled_rate * (1 - pooled_rate)) /
                  count_treatment_rows(counts, treatment);
    }
    const Rational difference =
        compute_mean_payoff(settings.payoffs, counts, 1) - compute_mean_payoff(settings.payoffs, counts, 0);
    for (const char* offset : {"-1e-3", "-1e-13", "-1e-30", "0", "1e-13", "1e-3"}) {
      Rational squared_z_score = 1 + *parse_rational(offset);
      if (variance > 0) squared_z_score *= difference * difference / variance;
      ASSERT_EQ(EvidenceRule(settings, squared_z_score).beats_treatment(counts, 1, 0),
                difference > 0 && (variance == 0 || offset[0] == '-'))
          << "seed=" << seed << " offset=" << offset;
    }
  }
}

TEST(EvidenceTest, KeepsParentTreatmentWithoutPositivesOnlyInFormat2) {
  Settings settings = create_format_2_settings(2);
  settings.payoffs[1] = {-1, 300};
  const ClassCounts counts = {50, 0, 50, 0};
  EXPECT_EQ(assign_treatment(settings, counts, 1), 1);
  settings.format = 1;
  EXPECT_EQ(assign_treatment(settings, counts, 1), 0);
}

TEST(EvidenceTest, AssignsRootBestTreatmentThatBeatsControl) {
  Settings settings = create_format_2_settings(3);
  const ClassCounts counts = {9000, 1000, 8800, 1200, 8, 2};
  EXPECT_EQ(assign_root_treatment(settings, counts), 1);
  EXPECT_EQ(assign_root_treatment(settings, ClassCounts{90, 10, 88, 12, 8, 2}), 0);
  settings.tree->min_z_score = 0;
  EXPECT_EQ(assign_root_treatment(settings, counts), 2);
  settings.tree.reset();
  EXPECT_EQ(assign_root_treatment(settings, counts), 1);
  settings.format = 1;
  EXPECT_EQ(assign_root_treatment(settings, counts), 2);
}

TEST(EvidenceTest, DefinesUpliftOnlyForTreatmentsThatBeatControl) {
  const Settings settings = create_format_2_settings(3);
  const ClassCounts counts = {9000, 1000, 8800, 1200, 8, 2};
  const auto compute_uplift = [&](int z_score) {
    return compute_objective(settings, {.objective = Objective::kUplift, .min_z_score = z_score}, counts, counts);
  };
  EXPECT_EQ(compute_uplift(0).value().treatment, 2);
  EXPECT_EQ(compute_uplift(4).value().treatment, 1);
  EXPECT_FALSE(compute_uplift(5));
}

TEST(EvidenceTest, AcceptsRateAtExactlyRateZScore) {
  // The standard error of 400 rows at either limit is 8 positives.
  CutoffSettings cutoff{.min_positive_rate = Rational(1, 5), .max_positive_rate = Rational(4, 5), .rate_z_score = 2};
  for (const uint64_t margin : {16, 17}) {
    const SelectionConstraints constraints(cutoff, 400, 1);
    for (uint64_t positive_count = 0; positive_count <= 400; ++positive_count) {
      EXPECT_EQ(constraints.accepts_selection(400, positive_count),
                positive_count >= 80 + margin && positive_count <= 320 - margin);
    }
    cutoff.rate_z_score += *parse_rational("1e-29");
  }
}

}  // namespace
}  // namespace exactsplit
