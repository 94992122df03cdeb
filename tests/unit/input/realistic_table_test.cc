#include "input/synthetic/realistic_table.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <bit>

#include "common/hash.h"

namespace exactsplit {
namespace {

std::vector<float> generate_values(const SyntheticTable& table, uint32_t column, uint64_t first_row, size_t row_count) {
  std::vector<float> values(row_count);
  table.generate_column(column, first_row, values);
  return values;
}

TEST(RealisticTableTest, KeepsPermanentValuesOnEveryInstructionSet) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    ByteWriter writer;
    for (const uint32_t treatment_count : {2, 8, 64}) {
      const RealisticTable table({.feature_count = 60, .treatment_count = treatment_count, .seed = treatment_count});
      for (uint32_t column = 0; column < table.get_column_names().size(); ++column) {
        for (const uint64_t first_row : {uint64_t{0}, (uint64_t{1} << 32) - 501, uint64_t{1} << 52}) {
          for (const float value : generate_values(table, column, first_row, 1003)) writer.write_fixed(value);
        }
      }
    }
    EXPECT_EQ(compute_sha256(writer.take_bytes()), "b4f717326a8dea9111bf03c6c4464d72b0b7ea49e6eedab770242ebd82da7b5a")
        << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(RealisticTableTest, GeneratesSameValuesInRangesAndSingleRows) {
  constexpr uint64_t kFirstRow = (uint64_t{1} << 32) - 300;
  const RealisticTable table({.feature_count = 60});
  for (uint32_t column = 0; column < table.get_column_names().size(); ++column) {
    const std::vector<float> values = generate_values(table, column, kFirstRow, 700);
    for (size_t index = 0; index < values.size(); ++index) {
      const float expected = generate_values(table, column, kFirstRow + index, 1)[0];
      ASSERT_EQ(std::bit_cast<uint32_t>(values[index]), std::bit_cast<uint32_t>(expected)) << column << " " << index;
    }
  }
}

TEST(RealisticTableTest, KeepsModelInCanonicalUri) {
  EXPECT_EQ(format_synthetic_uri(parse_synthetic_uri("synthetic://realistic?features=3&rows=4")),
            "synthetic://realistic?rows=4&features=3&treatments=8&seed=1");
}

}  // namespace
}  // namespace exactsplit
