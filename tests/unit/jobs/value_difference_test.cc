#include "jobs/diff/value_difference.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

namespace exactsplit {
namespace {

constexpr int kTrialCount = 2000;

// A set of rows with one old and one new treatment.
struct Segment {
  double share;
  uint32_t stratum_index;
  uint32_t old_treatment;
  uint32_t new_treatment;
  double control_rate;
  double uplift_per_treatment;

  [[nodiscard]] double get_rate(uint32_t treatment) const { return control_rate + uplift_per_treatment * treatment; }
};

// The last two are so rare that they often have no row of a treatment.
constexpr std::array<Segment, 7> kSegments = {{{0.4, 0, 1, 1, 0.05, 0.01},
                                               {0.2, 0, 0, 2, 0.02, 0.005},
                                               {0.1, 0, 1, 2, 0.2, -0.02},
                                               {0.2, 1, 3, 0, 0.1, 0.01},
                                               {0.098, 1, 3, 1, 0.03, 0},
                                               {0.001, 0, 3, 0, 0.5, 0.1},
                                               {0.001, 1, 2, 3, 0.05, 0}}};

class ValueDifferenceTest : public testing::TestWithParam<int> {};

TEST_P(ValueDifferenceTest, IntervalCoversTheTrueDifference) {
  const int row_count = GetParam();
  Policy policy;
  policy.settings.treatment.values = {"control", "a", "b", "c"};
  policy.settings.payoffs = {{0, 10}, {-1, 9}, {-1, 12}, {2, -5}};
  policy.nodes = {{.stratum = "first"}, {.stratum = "second"}};
  const ValueDifference difference(policy, policy.settings);

  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::array<std::discrete_distribution<uint32_t>, 2> offers = {{{1, 1, 1, 1}, {4, 1, 1, 2}}};
  double expected = 0;
  for (const Segment& segment : kSegments) {
    for (const auto& [sign, treatment] : {std::pair(-1, segment.old_treatment), {1, segment.new_treatment}}) {
      const auto& [negative, positive] = policy.settings.payoffs[treatment];
      expected += sign * segment.share * std::lerp(negative.get_d(), positive.get_d(), segment.get_rate(treatment));
    }
  }
  int too_high_count = 0;
  int too_low_count = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    std::vector<uint64_t> counters(difference.get_counter_count());
    for (const Segment& segment : kSegments) {
      for (int64_t row = 0; row < std::llround(segment.share * row_count); ++row) {
        const uint32_t offer = offers.at(segment.stratum_index)(random);
        const uint8_t row_class = 2 * offer + std::bernoulli_distribution(segment.get_rate(offer))(random);
        difference.count_row(segment.stratum_index, segment.old_treatment, segment.new_treatment, row_class, counters);
      }
    }
    const nlohmann::json interval = difference.describe_difference(counters, row_count).at("value_difference");
    too_high_count += interval.at("lower") > expected;
    too_low_count += interval.at("upper") < expected;
  }
  RecordProperty("too_high_count", too_high_count);
  RecordProperty("too_low_count", too_low_count);
  // The nominal 2.5% of each side, plus three standard errors.
  EXPECT_LE(too_high_count, 0.0355 * kTrialCount);
  EXPECT_LE(too_low_count, 0.0355 * kTrialCount);
  EXPECT_GE(too_high_count + too_low_count, 0.01 * kTrialCount) << "the interval is too wide";
}

INSTANTIATE_TEST_SUITE_P(RowCounts, ValueDifferenceTest, testing::Values(1000, 5000, 20000));

}  // namespace
}  // namespace exactsplit
