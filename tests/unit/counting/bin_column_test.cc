#include "counting/bin_column.h"

#include <gmock/gmock.h>

#include <numeric>

#include "common/error.h"
#include "unit/counting/random_shard.h"
#include "unit/simd_target_test.h"

namespace exactsplit {
namespace {

EXACTSPLIT_SIMD_TEST_SUITE(BinColumnTest);

TEST_P(BinColumnTest, ReturnsBinsAtEveryBitWidthWhenOnlyLastValueIsMissing) {
  for (const size_t row_count : {0, 1, 570, 20000}) {
    for (uint32_t value_bin_count = 1; value_bin_count <= 65536; value_bin_count *= 2) {
      const uint32_t missing_bin = std::min(value_bin_count, 65535U);
      SCOPED_TRACE(fmt::format("row_count={} missing_bin={}", row_count, missing_bin));
      std::vector<uint16_t> expected = generate_bins(row_count, missing_bin, random_);
      if (row_count > 0) expected.back() = missing_bin;
      const PackedColumn column(expected, missing_bin + 1);

      std::vector<uint16_t> bins;
      BinChunk chunk;
      while (bins.size() < row_count)
        std::ranges::copy(column.view.read_chunk(bins.size(), chunk), std::back_inserter(bins));
      ASSERT_EQ(bins, expected);

      std::vector<uint32_t> rows(row_count);
      std::iota(rows.rbegin(), rows.rend(), 0);
      column.view.gather_bins(rows, bins.data());
      std::ranges::reverse(bins);
      ASSERT_EQ(bins, expected);
    }
  }
}

TEST_P(BinColumnTest, UsesThirteenthBitOnlyIfAValueIsMissing) {
  std::vector<uint16_t> bins = generate_bins(20480, 4096, random_);
  EXPECT_EQ(PackedColumn(bins, 4097).bytes.size() * 8 / bins.size(), 12);
  bins.back() = 4096;
  EXPECT_EQ(PackedColumn(bins, 4097).bytes.size() * 8 / bins.size(), 13);
}

TEST_P(BinColumnTest, RejectsTruncatedBytesAndInvalidBitWidth) {
  const PackedColumn column(generate_bins(1000, 200, random_), 200);
  EXPECT_THROW(BinColumnView({}, 1000, 200), Error);
  EXPECT_THROW(BinColumnView(std::span(column.bytes).first(column.bytes.size() - 1), 1000, 200), Error);
  EXPECT_THROW(BinColumnView(column.bytes, 1000, 100), Error);
}

}  // namespace
}  // namespace exactsplit
