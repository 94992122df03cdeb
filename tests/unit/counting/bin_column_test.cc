#include "counting/bin_column.h"

#include <gmock/gmock.h>

#include <numeric>

#include "common/error.h"
#include "unit/counting/random_shard.h"
#include "unit/simd_target_test.h"

namespace exactsplit {
namespace {

EXACTSPLIT_SIMD_TEST_SUITE(BinColumnTest);

TEST(RowOrderTest, SortsStablyByClassAndDropsFilteredRows) {
  const RowOrder order(std::vector<uint8_t>{3, 0, 255, 3, 1, 0}, 4);
  EXPECT_THAT(order.get_rows(), testing::ElementsAre(1, 5, 4, 0, 3));
  EXPECT_EQ(order.get_class_positions(2), (Range{3, 3}));
  EXPECT_EQ(order.get_class_positions(3), (Range{3, 5}));
}

TEST_P(BinColumnTest, ReturnsPermutedBinsAtEveryBitWidth) {
  for (const size_t row_count : {0, 1, 570, 20000}) {
    const RowOrder order(generate_classes(row_count, 6, random_), 6);
    for (uint32_t bin_count = 2; bin_count <= 65536; bin_count *= 2) {
      SCOPED_TRACE(fmt::format("row_count={} bin_count={}", row_count, bin_count));
      const std::vector<uint16_t> row_bins = generate_bins(row_count, bin_count, random_);
      const PackedColumn column(row_bins, order, bin_count);
      const std::vector<uint16_t> expected = select_bins(row_bins, order.get_rows());

      std::vector<uint16_t> bins(expected.size());
      unpack_bins(column.view, 0, std::span(bins).first(bins.size() / 3));
      unpack_bins(column.view, bins.size() / 3, std::span(bins).subspan(bins.size() / 3));
      ASSERT_EQ(bins, expected);

      std::vector<uint32_t> positions(expected.size());
      std::iota(positions.rbegin(), positions.rend(), 0);
      gather_bins(column.view, positions, bins);
      ASSERT_EQ(bins, select_bins(expected, positions));
    }
  }
}

TEST_P(BinColumnTest, UsesThirteenthBitOnlyIfAValueIsMissing) {
  std::vector<uint16_t> bins = generate_bins(20000, 4096, random_);
  const RowOrder order(std::vector<uint8_t>(bins.size()), 2);
  EXPECT_EQ(PackedColumn(bins, order, 4097).view.bit_width, 12);
  bins.back() = 4096;
  EXPECT_EQ(PackedColumn(bins, order, 4097).view.bit_width, 13);
}

TEST_P(BinColumnTest, RejectsTruncatedBytesAndInvalidBitWidth) {
  const RowOrder order(std::vector<uint8_t>(1000), 2);
  const PackedColumn column(generate_bins(1000, 200, random_), order, 200);
  EXPECT_THROW(view_packed_bins({}, 1000, 200), Error);
  EXPECT_THROW(view_packed_bins(std::span(column.bytes).first(column.bytes.size() - 1), 1000, 200), Error);
  EXPECT_THROW(view_packed_bins(column.bytes, 1000, 100), Error);
}

}  // namespace
}  // namespace exactsplit
