#include "counting/fingerprint.h"

#include <array>
#include <set>

#include "unit/counting/random_shard.h"
#include "unit/simd_target_test.h"

namespace exactsplit {
namespace {

EXACTSPLIT_SIMD_TEST_SUITE(FingerprintTest);

struct Row {
  uint8_t class_index = 0;
  uint16_t fico_bin = 0;
  uint16_t income_bin = 0;
};

Fingerprint compute_fingerprint(const std::vector<Row>& rows) {
  std::vector<uint8_t> classes;
  std::vector<uint16_t> fico_bins;
  std::vector<uint16_t> income_bins;
  for (const Row& row : rows) {
    classes.push_back(row.class_index);
    fico_bins.push_back(row.fico_bin);
    income_bins.push_back(row.income_bin);
  }
  const PackedColumn fico(fico_bins, 65536);
  const PackedColumn income(income_bins, 4097);
  std::vector<uint64_t> row_sums(rows.size());
  add_fingerprint_columns(std::array{FingerprintColumn{compute_fingerprint_key("income"), income.view},
                                     FingerprintColumn{compute_fingerprint_key("fico"), fico.view}},
                          0, row_sums);
  return finish_fingerprint(row_sums, classes, 4);
}

std::vector<Row> create_rows() {
  std::vector<Row> rows(10001);
  for (size_t index = 0; index < rows.size(); ++index) {
    rows[index] = {static_cast<uint8_t>(index % 4), static_cast<uint16_t>(index * 7),
                   static_cast<uint16_t>(index % 4097)};
  }
  return rows;
}

// The expected values come from a Python implementation of docs/fingerprint.md. They must never change.
TEST_P(FingerprintTest, MatchesGoldenValues) {
  EXPECT_EQ(compute_fingerprint({{0, 0, 7}, {3, 65535, 1}, {3, 65535, 1}}).to_string(),
            "a40ae5f3258ea26b6318222e4701ea22");
  EXPECT_EQ(compute_fingerprint(create_rows()).to_string(), "6b600345ae88c203f9d5b11e961234af");
}

TEST_P(FingerprintTest, IsIndependentOfRowOrderShardsAndFilteredRows) {
  std::vector<Row> rows = create_rows();
  const Fingerprint expected = compute_fingerprint(rows);
  rows.push_back({255, 1, 2});
  std::ranges::shuffle(rows, random_);
  Fingerprint sum = compute_fingerprint({rows.begin(), rows.begin() + 777});
  sum += compute_fingerprint({rows.begin() + 777, rows.end()});
  EXPECT_EQ(sum, expected);
}

TEST_P(FingerprintTest, ChangesWhenValuesAreSwappedOrRowsAreDuplicated) {
  const Fingerprint original = compute_fingerprint({{0, 1, 2}, {1, 3, 4}});
  EXPECT_NE(compute_fingerprint({{0, 1, 4}, {1, 3, 2}}), original);
  EXPECT_NE(compute_fingerprint({{1, 1, 2}, {0, 3, 4}}), original);
  EXPECT_NE(compute_fingerprint({{0, 2, 1}, {1, 4, 3}}), original);
  EXPECT_NE(compute_fingerprint({{0, 1, 2}, {1, 3, 4}, {1, 3, 4}, {1, 3, 4}}), original);
}

uint32_t mix_cell(uint32_t value) {
  value = (value ^ value >> 16) * 0x85EBCA6B;
  value = (value ^ value >> 13) * 0xC2B2AE35;
  return value ^ value >> 16;
}

TEST_P(FingerprintTest, SumsCellHashesWithoutWrappingAtAnyLength) {
  for (const size_t row_count : {0, 1, 31, 32, 33, 1000, 65'536, 200'003}) {
    std::vector<uint16_t> bins(row_count);
    std::vector<uint16_t> anchors(row_count);
    uint64_t expected = 0;
    for (size_t row = 0; row < row_count; ++row) {
      bins[row] = random_();
      anchors[row] = row % 7 == 3 ? kFilteredAnchor : compute_anchor(random_(), row % 128, row % 256);
      if (row % 7 != 3) expected += mix_cell(uint32_t{anchors[row]} << 16 | bins[row]);
    }
    EXPECT_EQ(sum_cell_hashes(bins, anchors.data()), expected) << "row_count=" << row_count;
  }
}

TEST_P(FingerprintTest, GivesEachClassAndStratumOfEqualBinsItsOwnAnchor) {
  std::set<uint16_t> anchors{kFilteredAnchor};
  const uint64_t row_sum = random_();
  for (uint32_t index = 0; index < 128 * 256; ++index)
    anchors.insert(compute_anchor(row_sum, index % 128, index / 128));
  EXPECT_EQ(anchors.size(), 1 + 128 * 256);
}

TEST_P(FingerprintTest, ConvertsBetweenTheAnchorsOfAnyGroupAndBaseAnchors) {
  std::vector<uint8_t> classes;
  std::vector<uint8_t> strata;
  std::vector<uint16_t> anchors;
  std::vector<uint16_t> base_anchors;
  for (size_t row = 0; row < 500'000; ++row) {
    const uint64_t row_sum = random_();
    const bool is_counted = classes.emplace_back(random_()) < 128;
    strata.push_back(random_());
    anchors.push_back(is_counted ? compute_anchor(row_sum, classes.back(), strata.back()) : kFilteredAnchor);
    base_anchors.push_back(is_counted ? compute_anchor(row_sum, 0, 0) : kFilteredAnchor);
  }
  std::vector<uint16_t> values = anchors;
  convert_to_base_anchors(values, classes.data(), strata.data());
  EXPECT_EQ(values, base_anchors);
  EXPECT_TRUE(convert_from_base_anchors(values, classes.data(), strata.data()));
  EXPECT_EQ(values, anchors);
  classes[std::ranges::find(base_anchors, kFilteredAnchor) - base_anchors.begin()] = 0;
  EXPECT_FALSE(convert_from_base_anchors(base_anchors, classes.data(), strata.data()));
}

}  // namespace
}  // namespace exactsplit
