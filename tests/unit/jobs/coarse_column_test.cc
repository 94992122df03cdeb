#include "shard/coarse_column.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "common/error.h"

namespace exactsplit {
namespace {

ManifestColumn create_column(size_t edge_count) {
  std::vector<double> edges(edge_count);
  std::iota(edges.begin(), edges.end(), 0);
  return create_numeric_column("x", edges);
}

TEST(CoarseColumnTest, GivesEachFineBinTheCoarseBinOfItsValues) {
  for (const size_t edge_count : {16, 63, 64, 1000, 1023, 1024, 3001, 4094, 4095}) {
    const ManifestColumn fine = create_column(edge_count);
    const ManifestColumn coarse = coarsen_column(fine);
    EXPECT_EQ(coarse.edges.size(), 15) << edge_count;
    std::vector<uint16_t> fine_bins(fine.get_bin_count());
    std::iota(fine_bins.begin(), fine_bins.end(), 0);
    std::vector<uint16_t> expected_bins;
    for (size_t value = 0; value <= edge_count; ++value)
      expected_bins.push_back(std::ranges::lower_bound(coarse.edges, value) - coarse.edges.begin());
    expected_bins.push_back(coarse.get_missing_bin());
    std::vector<uint16_t> bins;
    const BinOutput output{
        .consume = [&](std::span<const uint16_t> part) { bins.insert(bins.end(), part.begin(), part.end()); }};
    coarsen_output(fine, output).consume(fine_bins);
    EXPECT_EQ(bins, expected_bins) << edge_count;
  }
}

TEST(CoarseColumnTest, RejectsColumnWithFewBins) { EXPECT_THROW(coarsen_column(create_column(15)), Error); }

}  // namespace
}  // namespace exactsplit
