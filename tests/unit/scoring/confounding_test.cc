#include "scoring/randomization/confounding.h"

#include <gtest/gtest.h>

#include "unit/error_matcher.h"
#include "unit/scoring/search_fixture.h"

namespace exactsplit {
namespace {

// Two groups, in each of which one treatment has all rows. The statistic is 1.5 times `row_count`.
BinCounts create_separated_groups(uint64_t row_count) { return {{row_count, 0, 0, 0}, {0, 0, 0, row_count}}; }

TEST(ConfoundingTest, RequiresPositiveExcess) {
  EXPECT_EQ(compute_confounding_excess(create_separated_groups(41), 1), std::nullopt);
  EXPECT_EQ(compute_confounding_excess(create_separated_groups(42), 1).value(), 1);
  EXPECT_EQ(compute_confounding_excess(create_separated_groups(3 * 41), 3), std::nullopt);
  EXPECT_EQ(compute_confounding_excess(create_separated_groups(3 * 42), 3).value(), 3);
}

TEST(ConfoundingTest, RequiresBiasAboveStandardError) {
  // The treatment shares are 25% and 75%, and the standard error of the uplift is 1 / 400.
  const auto create_groups = [](uint64_t shift) {
    const uint64_t low = 10'000 - shift;
    const uint64_t high = 10'000 + shift;
    return BinCounts{{low, high, 3 * low, 3 * high}, {3 * high, 3 * low, high, low}};
  };
  EXPECT_FALSE(compute_confounding_excess(create_groups(50), 1).has_value());
  EXPECT_TRUE(compute_confounding_excess(create_groups(51), 1).has_value());
}

TEST(ConfoundingTest, IgnoresGroupsAndTreatmentsWithoutRows) {
  EXPECT_EQ(compute_confounding_excess(BinCounts{{42, 0, 0, 0, 0, 0}, ClassCounts(6), {0, 0, 0, 0, 0, 42}}, 1).value(),
            1);
  EXPECT_EQ(compute_confounding_excess(BinCounts{{0, 0, 99, 0, 0, 0}, {0, 0, 0, 0, 0, 99}}, 1), std::nullopt);
  EXPECT_EQ(compute_confounding_excess({}, 1), std::nullopt);
}

TEST(ConfoundingTest, GroupsOnlyNumericColumnsWithAtLeast256Edges) {
  for (const size_t edge_count : {255, 256, 257, 4095}) {
    BinCounts bins;
    BinCounts groups(18, ClassCounts(2));
    for (size_t bin = 0; bin < edge_count + 2; ++bin) {
      ClassCounts& group = groups[(16 * bin + edge_count - 1) / edge_count];
      group = add_counts(group, bins.emplace_back(ClassCounts{1, bin}));
    }
    const TestHistogram<uint32_t> histogram(bins);
    EXPECT_EQ(group_bins(ColumnKind::kNumeric, histogram.get_view()), edge_count < 256 ? bins : groups);
    EXPECT_EQ(group_bins(ColumnKind::kCategorical, histogram.get_view()), bins);
  }
}

TEST(ConfoundingTest, NamesFirstColumnWithGreatestExcessInAnyMergeOrder) {
  std::array entries = {create_confounding_entry("a", create_separated_groups(50), 1).value(),
                        create_confounding_entry("b", create_separated_groups(51), 1).value(),
                        create_confounding_entry("c", create_separated_groups(51), 1).value()};
  do {
    Bytes merged = entries[0];
    for (const Bytes& entry : entries) merge_confounding_entry(entry, merged);
    EXPECT_THAT([&] { throw_confounding_error(merged); }, throws_error(ErrorKind::kRefused, R"(column "b")"));
  } while (std::ranges::next_permutation(entries).found);
}

}  // namespace
}  // namespace exactsplit
