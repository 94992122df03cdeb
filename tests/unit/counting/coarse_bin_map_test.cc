#include "counting/coarse_bin_map.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "encoding/histogram_view.h"
#include "unit/simd_target_test.h"

namespace exactsplit {
namespace {

EXACTSPLIT_SIMD_TEST_SUITE(CoarseBinMapTest);

std::vector<uint16_t> map_all_bins(const CoarseBinMap& map, uint32_t bin_count) {
  std::vector<uint16_t> bins(bin_count);
  std::iota(bins.begin(), bins.end(), 0);
  map.map_bins(bins, bins.data());
  return bins;
}

void check_runs(uint32_t bin_count, uint32_t max_coarse_bin_count, const std::vector<uint16_t>& isolated_bins) {
  SCOPED_TRACE(testing::Message() << "bin_count=" << bin_count << " isolated=" << isolated_bins.size());
  const CoarseBinMap map(bin_count, max_coarse_bin_count, isolated_bins);
  const std::vector<uint16_t> coarse_bins = map_all_bins(map, bin_count);
  ASSERT_TRUE(std::ranges::is_sorted(coarse_bins));
  ASSERT_LT(coarse_bins.back(), max_coarse_bin_count);
  std::vector<uint16_t> run_lengths(coarse_bins.back() + 1);
  for (const uint16_t bin : coarse_bins) ++run_lengths[bin];
  EXPECT_TRUE(std::ranges::equal(map.get_run_lengths(), run_lengths));
  EXPECT_EQ(run_lengths.back(), 1);
  for (const uint16_t bin : isolated_bins) EXPECT_EQ(run_lengths[coarse_bins[bin]], 1);
}

TEST_P(CoarseBinMapTest, KeepsOrderAndIsolatesMissingAndFrequentBins) {
  for (const uint32_t max_coarse_bin_count : {256, 512, 4096}) {
    for (const uint32_t bin_count : {257, 258, 513, 768, 1025, 1026, 2870, 4097, 4098, 32770, 65535, 65536}) {
      if (bin_count <= max_coarse_bin_count) continue;
      std::vector<uint16_t> isolated_bins;
      check_runs(bin_count, max_coarse_bin_count, isolated_bins);
      for (const uint32_t bin : {bin_count / 2, bin_count / 2 - 1, 0U, bin_count - 2}) {
        isolated_bins.push_back(bin);
        check_runs(bin_count, max_coarse_bin_count, isolated_bins);
      }
    }
  }
}

TEST_P(CoarseBinMapTest, SumsCountsAsItMapsBins) {
  constexpr uint32_t kBinCount = 3001;
  const CoarseBinMap map(kBinCount, 256, {0, 700});
  const std::vector<uint16_t> coarse_bins = map_all_bins(map, kBinCount);
  const auto check_sums = [&]<typename Count>(Count max_count) {
    std::vector<Count> counts(HistogramShape{1, kBinCount}.get_stride());
    std::vector<Count> expected(256);
    for (uint32_t bin = 0; bin < kBinCount; ++bin) expected[coarse_bins[bin]] += counts[bin] = random_() % max_count;
    std::vector<Count> coarse_counts(expected.size(), 1);
    map.sum_counts(counts, coarse_counts);
    EXPECT_EQ(coarse_counts, expected);
  };
  check_sums(UINT32_MAX / kBinCount);
  check_sums(uint64_t{1} << 40);
}

}  // namespace
}  // namespace exactsplit
