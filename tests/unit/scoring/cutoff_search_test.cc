#include "scoring/cutoff/cutoff_search.h"

#include <gtest/gtest.h>

#include "scoring/cutoff/cutoff_objective.h"
#include "unit/error_matcher.h"
#include "unit/scoring/random_node.h"

namespace exactsplit {
namespace {

CutoffResult search_bins(const Settings& settings, const CutoffSettings& cutoff, const BinCounts& bins) {
  return visit_histogram(bins, [&](auto view) { return search_cutoff(settings, cutoff, sum_bins(bins), view); });
}

CutoffResult search_exhaustively(const Settings& settings, const CutoffSettings& cutoff, const BinCounts& bins) {
  const ClassCounts scope_counts = sum_bins(bins);
  ClassCounts counts(scope_counts.size());
  CutoffResult result{.counts = counts};
  if (cutoff.min_selected_fraction == 0) result.status = CutoffStatus::kEmpty;
  Rational best_value = 0;
  const uint32_t edge_count = bins.size() - 2;
  const bool is_above = cutoff.select == Selection::kAbove;
  for (uint32_t position = 0; position <= edge_count; ++position) {
    const uint32_t bin = is_above ? edge_count - position : position;
    counts = add_counts(counts, bins[bin]);
    if (count_rows(bins[bin]) == 0 || count_rows(counts) < cutoff.min_selected_rows) continue;
    const Rational fraction = divide_counts(count_rows(counts), count_rows(scope_counts));
    const Rational rate = divide_counts(count_positives(counts), count_rows(counts));
    if (fraction < cutoff.min_selected_fraction || fraction > cutoff.max_selected_fraction) continue;
    if (rate < cutoff.min_positive_rate || rate > cutoff.max_positive_rate) continue;
    const auto lacks_margin = [&](const Rational& limit) {
      return count_rows(counts) * (rate - limit) * (rate - limit) <
             cutoff.rate_z_score * cutoff.rate_z_score * limit * (1 - limit);
    };
    if (lacks_margin(cutoff.min_positive_rate) || lacks_margin(cutoff.max_positive_rate)) continue;
    const auto objective = compute_objective(settings, cutoff, scope_counts, counts);
    if (!objective || (result.status != CutoffStatus::kInfeasible && objective->value <= best_value)) continue;
    best_value = objective->value;
    result = {CutoffStatus::kSelected, std::nullopt, objective->treatment, counts, round_to_double(best_value)};
    if (position < edge_count) result.edge_index = is_above ? bin - 1 : bin;
  }
  return result;
}

// The constraints equal the fraction and rate of a selection, or differ from them by 10^-30.
CutoffSettings generate_cutoff(RandomNode& node) {
  CutoffSettings cutoff{.select = static_cast<Selection>(node.draw_below(2)),
                        .objective = static_cast<Objective>(node.draw_below(5)),
                        .min_selected_rows = node.draw_from<uint64_t>({1, 1, 100})};
  if (cutoff.objective == Objective::kUplift && node.draw_below(3) == 0) cutoff.treatment = 1;
  if (cutoff.objective == Objective::kUplift) cutoff.min_z_score = node.draw_from({0, 0, 1, 4});
  cutoff.rate_z_score = node.draw_from({0, 0, 0, 1, 3});
  BinCounts bins(node.get_bins().begin(), node.get_bins().end() - 1);
  if (cutoff.select == Selection::kAbove) std::ranges::reverse(bins);
  bins.resize(1 + node.draw_below(bins.size()));
  const ClassCounts counts = sum_bins(bins);
  if (count_rows(counts) == 0) return cutoff;
  const auto set_constraint = [&](Rational& constraint, uint64_t numerator, uint64_t denominator) {
    const Rational offset = *parse_rational(node.draw_from({"0", "1e-30", "-1e-30"}));
    if (node.draw_below(4) == 0)
      constraint = std::clamp<Rational>(divide_counts(numerator, denominator) + offset, 0, 1);
  };
  for (Rational* fraction : {&cutoff.min_selected_fraction, &cutoff.max_selected_fraction}) {
    set_constraint(*fraction, count_rows(counts), count_rows(sum_bins(node.get_bins())));
  }
  for (Rational* rate : {&cutoff.min_positive_rate, &cutoff.max_positive_rate}) {
    set_constraint(*rate, count_positives(counts), count_rows(counts));
  }
  return cutoff;
}

TEST(CutoffSearchTest, EqualsExhaustiveSearch) {
  constexpr uint64_t kNodeCount = 4000;
  const uint64_t first_seed = GTEST_FLAG_GET(random_seed) * kNodeCount;
  for (uint64_t seed = first_seed; seed < first_seed + kNodeCount; ++seed) {
    RandomNode node(seed, Criterion::kPayoff);
    const CutoffSettings cutoff = generate_cutoff(node);
    const CutoffResult result = search_bins(node.get_settings(), cutoff, node.get_bins());
    ASSERT_EQ(result, search_exhaustively(node.get_settings(), cutoff, node.get_bins())) << "seed=" << seed;
    ASSERT_EQ(decode_cutoff_result(encode_cutoff_result(result)), result) << "seed=" << seed;
  }
}

TEST(CutoffSearchTest, SelectsFewerRowsWhenValuesAreEqual) {
  const CutoffSettings cutoff{.objective = Objective::kProfit, .min_selected_rows = 1};
  EXPECT_EQ(search_bins(create_search_settings(Criterion::kGini, 1), cutoff, {{5, 0}, {4, 0}, {1, 3}, {0, 9}}),
            (CutoffResult{CutoffStatus::kSelected, 1, std::nullopt, {1, 3}, 3}));
}

TEST(CutoffSearchTest, RejectsHistogramThatLacksARow) {
  const TestHistogram<uint32_t> histogram({{5, 1}, {4, 2}});
  EXPECT_THAT([&] { search_cutoff(Settings(), {}, ClassCounts{9, 4}, histogram.get_view()); },
              throws_error(ErrorKind::kInternal, "class_index=1 has row_count=3, expected 4"));
}

TEST(CutoffSearchTest, RejectsEncodingWithUnknownStatus) {
  EXPECT_THAT([] { decode_cutoff_result("\x03"); }, throws_error(ErrorKind::kInternal, "status=3"));
}

TEST(CutoffObjectiveTest, ComputesEachObjective) {
  Settings settings = create_search_settings(Criterion::kPayoff, 2);
  settings.payoffs[1] = {-1, 4};
  const auto compute_value = [&](Objective objective) {
    return compute_objective(settings, {.objective = objective}, ClassCounts{10, 2, 10, 4}, ClassCounts{3, 1, 1, 2})
        ->value;
  };
  EXPECT_EQ(compute_value(Objective::kVolume), 7);
  EXPECT_EQ(compute_value(Objective::kProfit), 8);
  EXPECT_EQ(compute_value(Objective::kUplift), Rational(175, 12));
  EXPECT_EQ(compute_value(Objective::kKs), Rational(3, 10));
  EXPECT_EQ(compute_value(Objective::kF1), Rational(6, 13));
}

TEST(CutoffObjectiveTest, IsUndefinedWithoutBothLabelsOrControlRows) {
  const Settings settings = create_search_settings(Criterion::kPayoff, 2);
  for (const Objective objective : {Objective::kKs, Objective::kUplift}) {
    EXPECT_FALSE(
        compute_objective(settings, {.objective = objective}, ClassCounts{9, 0, 9, 0}, ClassCounts{0, 0, 3, 0}));
  }
}

TEST(CutoffObjectiveTest, AcceptsEmptySelectionOnlyWithoutMinimumFraction) {
  EXPECT_TRUE(SelectionConstraints({}, 10, 1).accepts_selection(0, 0));
  EXPECT_FALSE(SelectionConstraints({.min_selected_fraction = Rational(1, 100)}, 10, 1).accepts_selection(0, 0));
}

}  // namespace
}  // namespace exactsplit
