#include "encoding/rice_coding.h"

#include <vector>

#include "unit/simd_target_test.h"

namespace exactsplit {
namespace {

EXACTSPLIT_SIMD_TEST_SUITE(RiceCodingTest);

// Returns the encoded bits for each count.
double check_round_trip(const std::vector<uint32_t>& counts) {
  Bytes encoded;
  append_rice_code(counts, encoded);
  std::vector<uint32_t> sums(counts.size(), 7);
  ByteReader reader(encoded);
  add_rice_code(reader, sums);
  for (uint32_t& sum : sums) sum -= 7;
  EXPECT_EQ(sums, counts);
  EXPECT_TRUE(reader.is_at_end());
  ByteReader truncated(ByteView(encoded).substr(0, encoded.size() - 1));
  EXPECT_THROW(add_rice_code(truncated, sums), Error);
  return 8.0 * encoded.size() / counts.size();
}

TEST_P(RiceCodingTest, EncodesPoissonCountsNearTheirEntropy) {
  for (const auto [mean, entropy] : {std::pair(0.25, 0.89), {1, 1.88}, {2, 2.46}, {4, 3.01}, {20, 4.2}, {150, 5.66}}) {
    std::vector<uint32_t> counts(4160);
    for (uint32_t& count : counts) count = std::poisson_distribution<uint32_t>(mean)(random_);
    EXPECT_LT(check_round_trip(counts), entropy + 0.45) << "mean=" << mean;
  }
}

TEST_P(RiceCodingTest, ReturnsCountsWithOutliersUpToMaximumSum) {
  for (const size_t size : {64, 576, 65536}) {
    for (const uint32_t outlier_count : {0, 1, 4, 5, 40, 3000}) {
      std::vector<uint32_t> counts(size);
      for (uint32_t index = 0; index < outlier_count; ++index)
        counts[random_() % size] += kMaxRiceCodedSum / outlier_count;
      check_round_trip(counts);
    }
  }
}

}  // namespace
}  // namespace exactsplit
