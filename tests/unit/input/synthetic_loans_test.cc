#include "input/synthetic/synthetic_loans.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "common/hash.h"

namespace exactsplit {
namespace {

constexpr uint64_t kRowWithCarry = uint64_t{1} << 32;
constexpr size_t kSampleRowCount = 100'000;

std::vector<float> generate_values(const SyntheticLoans& loans, uint32_t column, uint64_t first_row = 0,
                                   size_t row_count = kSampleRowCount) {
  std::vector<float> values(row_count);
  loans.generate_column(column, first_row, values);
  return values;
}

double compute_share(const std::vector<float>& values, float value) {
  return static_cast<double>(std::ranges::count(values, value)) / kSampleRowCount;
}

TEST(SyntheticLoansTest, KeepsPermanentValuesOnEveryInstructionSet) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    const SyntheticLoans loans({.feature_count = 17, .treatment_count = 8, .seed = 5});
    ByteWriter writer;
    for (uint32_t column = 0; column < loans.get_column_names().size(); ++column) {
      for (const uint64_t first_row : {uint64_t{0}, kRowWithCarry - 500, uint64_t{40'000'000'000}}) {
        for (const float value : generate_values(loans, column, first_row, 2003)) writer.write_fixed(value);
      }
    }
    EXPECT_EQ(compute_sha256(writer.take_bytes()), "e3c1dbb51f0e275fbb21878938e2104476bb7c1db4f4182b1b812dbf94a344b5")
        << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(SyntheticLoansTest, GeneratesSameValuesInBatchesAsInSingleRowRanges) {
  const SyntheticLoans loans({.feature_count = 7});
  std::vector<float> values(203);
  for (const uint64_t base_row : {uint64_t{0}, kRowWithCarry - 100, 9 * kRowWithCarry + 1}) {
    for (uint32_t column = 0; column < loans.get_column_names().size(); ++column) {
      loans.generate_column(column, base_row, values);
      for (size_t index = 0; index < values.size(); ++index) {
        const float expected = generate_values(loans, column, base_row + index, 1)[0];
        ASSERT_EQ(std::bit_cast<uint32_t>(values[index]), std::bit_cast<uint32_t>(expected)) << column << " " << index;
      }
    }
  }
}

TEST(SyntheticLoansTest, DependsOnSeedAndUpperHalfOfRowNumber) {
  const SyntheticLoans loans({.feature_count = 1});
  EXPECT_NE(generate_values(loans, 0, 0, 8), generate_values(loans, 0, kRowWithCarry, 8));
  EXPECT_NE(generate_values(loans, 0, 0, 8), generate_values(SyntheticLoans({.feature_count = 1, .seed = 2}), 0, 0, 8));
}

TEST(SyntheticLoansTest, HasDocumentedFeatureDistributions) {
  const SyntheticLoans loans({.feature_count = 15});
  for (uint32_t column = 0; column < 15; ++column) {
    SCOPED_TRACE(column);
    std::vector<float> values = generate_values(loans, column);
    const size_t missing_count = std::erase_if(values, [](float value) { return std::isnan(value); });
    EXPECT_NEAR(static_cast<double>(missing_count) / kSampleRowCount, column % 3 == 1 ? 0.05 : 0, 0.004);
    EXPECT_EQ(loans.has_missing_values(column), missing_count > 0);
    EXPECT_EQ(std::abs(compute_share(values, 0) - 0.3) < 0.01, column % 5 == 3);
    std::ranges::sort(values);
    const size_t distinct_count = values.size() - std::ranges::unique(values).size();
    EXPECT_TRUE(column % 5 == 4 ? distinct_count <= 32 : distinct_count > kSampleRowCount / 2) << distinct_count;
  }
}

TEST(SyntheticLoansTest, HasUnevenTreatmentsAndTenPercentPositives) {
  for (const uint32_t treatment_count : {2, 8, 64}) {
    const SyntheticLoans loans({.feature_count = 20, .treatment_count = treatment_count});
    EXPECT_NEAR(compute_share(generate_values(loans, loans.get_label_column()), 1), 0.1, 0.006);
    const std::vector<float> treatments = generate_values(loans, loans.get_treatment_column());
    EXPECT_NEAR(compute_share(treatments, 0), 1 / std::sqrt(treatment_count), 0.006);
    EXPECT_EQ(std::ranges::max(treatments), treatment_count - 1);
  }
}

TEST(SyntheticLoansTest, FillsInUriDefaults) {
  EXPECT_EQ(format_synthetic_uri(parse_synthetic_uri("synthetic://loans?features=3&rows=40000000000")),
            "synthetic://loans?rows=40000000000&features=3&treatments=8&seed=1");
}

TEST(SyntheticLoansTest, RejectsInvalidUri) {
  for (const std::string suffix :
       {"cars?rows=1&features=1", "loans?rows=1", "loans?rows=-1&features=1", "loans?rows=1&features=0",
        "loans?rows=1&features=4294967297", "loans?rows=1&rows=1&features=1", "loans?rows=1&features=1&treatments=65",
        "loans?rows=1&features=1&x=1", "loans?rows"}) {
    EXPECT_THROW(parse_synthetic_uri("synthetic://" + suffix), Error) << suffix;
  }
}

}  // namespace
}  // namespace exactsplit
