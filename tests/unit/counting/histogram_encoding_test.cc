#include "encoding/histogram_encoding.h"

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

#include "encoding/sparse_histogram.h"
#include "unit/counting/random_shard.h"
#include "unit/simd_target_test.h"

namespace exactsplit {
namespace {

EXACTSPLIT_SIMD_TEST_SUITE(HistogramEncodingTest);

using Counts = std::vector<uint64_t>;

constexpr HistogramShape kShape{2, 1100};

Bytes remove_prefix(ByteView prefixed) {
  ByteReader reader(prefixed);
  Bytes histogram(reader.read_string());
  EXPECT_TRUE(reader.is_at_end());
  return histogram;
}

template <typename Count = uint64_t>
Bytes encode_counts(const Counts& counts, HistogramShape shape = kShape) {
  const std::vector<Count> converted(counts.begin(), counts.end());
  Bytes output;
  encode_histogram(HistogramView<const Count>{shape, converted.data()}, output);
  return remove_prefix(output);
}

template <typename Count = uint64_t>
Counts decode_counts(const std::vector<ByteView>& inputs, HistogramShape shape = kShape) {
  std::vector<Count> counts(shape.get_cell_count(), 7);
  decode_histograms(inputs, HistogramView<Count>{shape, counts.data()});
  return {counts.begin(), counts.end()};
}

Bytes merge_inputs(const std::vector<ByteView>& inputs, HistogramShape shape = kShape) {
  Bytes output;
  merge_histograms(shape, inputs, output);
  return remove_prefix(output);
}

Counts generate_counts(HistogramShape shape, size_t row_count, std::mt19937_64& random) {
  Counts counts(shape.get_cell_count());
  for (const uint16_t bin : generate_bins(row_count, shape.bin_count, random, 10)) {
    ++counts[random() % shape.class_count * shape.get_stride() + bin];
  }
  return counts;
}

Counts add_counts(Counts left, const Counts& right) {
  std::ranges::transform(left, right, left.begin(), std::plus());
  return left;
}

TEST_P(HistogramEncodingTest, PreservesCountsOfEveryBitWidth) {
  for (int bit_width = 0; bit_width <= 64; ++bit_width) {
    SCOPED_TRACE(bit_width);
    Counts counts(kShape.get_cell_count());
    for (size_t bin = 0; bin < kShape.bin_count; ++bin) counts[bin] = 300 + random_() % (1 << std::min(bit_width, 19));
    if (bit_width >= 20) {
      counts[random_() % 1024] += uint64_t{5} << (bit_width - 3);
      counts[kShape.get_stride() + kShape.get_missing_bin()] = uint64_t{7} << (bit_width - 3);
    }
    const Bytes encoded = encode_counts(counts);
    ASSERT_EQ(decode_counts({encoded}), counts);
    if (bit_width > 32) continue;
    ASSERT_EQ(decode_counts<uint32_t>({encoded}), counts);
    ASSERT_EQ(decode_counts({encode_counts<uint32_t>(counts)}), counts);
  }
}

TEST_P(HistogramEncodingTest, MergesEveryCombinationOfDensities) {
  for (const HistogramShape shape : {HistogramShape{128, 2}, HistogramShape{4, 4097}, HistogramShape{1, 65536}}) {
    for (const size_t left_rows : {0, 3, 1500, 50000}) {
      for (const size_t right_rows : {0, 40, 1500, 9000}) {
        const Counts left = generate_counts(shape, left_rows, random_);
        const Counts right = generate_counts(shape, right_rows, random_);
        const Bytes encoded_left = encode_counts<uint32_t>(left, shape);
        const Bytes encoded_right = encode_counts(right, shape);
        const std::vector<ByteView> inputs = {encoded_right, encoded_left, encoded_right};
        const Counts expected = add_counts(add_counts(left, right), right);
        ASSERT_EQ(decode_counts(inputs, shape), expected);
        ASSERT_EQ(decode_counts<uint32_t>({merge_inputs(inputs, shape)}, shape), expected);
      }
    }
  }
}

TEST_P(HistogramEncodingTest, MergesCountsPast32BitsWithoutWrapping) {
  Counts expected = generate_counts(kShape, 50, random_);
  Bytes encoded = encode_counts(expected);
  for (int doubling = 0; doubling < 45; ++doubling) {
    encoded = merge_inputs({encoded, encoded});
    expected = add_counts(expected, expected);
    ASSERT_EQ(decode_counts({encoded}), expected) << "doubling=" << doubling;
  }
}

TEST_P(HistogramEncodingTest, RejectsTotalThatExceedsCountType) {
  Counts counts(kShape.get_cell_count());
  counts[5] = uint64_t{1} << 31;
  const Bytes encoded = encode_counts<uint32_t>(counts);
  EXPECT_THROW(decode_counts<uint32_t>({encoded, encoded}), Error);
  counts[6] = counts[5];
  EXPECT_THROW(decode_counts<uint32_t>({encode_counts<uint32_t>(counts)}), Error);
  EXPECT_EQ(decode_counts({encode_counts<uint32_t>(counts)}), counts);
}

template <typename Count>
Counts subtract_in_place(ByteView parent, const Counts& child) {
  std::vector<Count> counts(child.begin(), child.end());
  const HistogramView<Count> view{kShape, counts.data()};
  subtract_histogram(parent, view, view);
  return {counts.begin(), counts.end()};
}

TEST_P(HistogramEncodingTest, DerivesSiblingFromParentAndChild) {
  for (const size_t row_count : {10, 20000}) {
    const Counts child = generate_counts(kShape, row_count, random_);
    const Counts sibling = generate_counts(kShape, row_count, random_);
    const Bytes parent = encode_counts(add_counts(child, sibling));
    EXPECT_EQ(subtract_in_place<uint32_t>(parent, child), sibling);
    EXPECT_EQ(subtract_in_place<uint64_t>(parent, child), sibling);
  }
}

TEST_P(HistogramEncodingTest, CompactsAndSubtractsSparseSum) {
  for (const size_t row_count : {0, 1, 120}) {
    const Counts first = generate_counts(kShape, row_count, random_);
    const Counts second = generate_counts(kShape, row_count, random_);
    Counts sum = add_counts(first, second);
    SparseHistogram sparse;
    ASSERT_TRUE(sparse.try_decode(kShape, std::array<ByteView, 2>{encode_counts(first), encode_counts(second)}));

    Counts scratch(kShape.get_cell_count(), 7);
    const HistogramView<uint64_t> compacted = sparse.compact_bins(scratch.data());
    const std::span<const uint16_t> kept_bins = sparse.get_kept_bins();
    ASSERT_EQ(kept_bins.size(), compacted.shape.bin_count);
    EXPECT_LE(kept_bins.size(), 2 * row_count + 2);
    EXPECT_TRUE(std::ranges::is_sorted(kept_bins));
    EXPECT_TRUE(std::ranges::equal(kept_bins.last(2), std::array{1098, 1099}));
    Counts expanded(kShape.get_cell_count());
    for (uint32_t class_index = 0; class_index < kShape.class_count; ++class_index) {
      for (size_t index = 0; index < kept_bins.size(); ++index)
        expanded[class_index * kShape.get_stride() + kept_bins[index]] = compacted.get_class_counts(class_index)[index];
    }
    EXPECT_EQ(expanded, sum);

    subtract_rows(sparse.get_encoded_rows(), HistogramView<uint64_t>{kShape, sum.data()});
    EXPECT_EQ(sum, Counts(kShape.get_cell_count()));
  }
}

TEST_P(HistogramEncodingTest, DoesNotDecodeDenseSumAsSparse) {
  const Bytes lists = encode_counts(generate_counts(kShape, 200, random_));
  const Bytes packed = encode_counts(generate_counts(kShape, 500, random_));
  EXPECT_FALSE(SparseHistogram().try_decode(kShape, std::vector<ByteView>(3, lists)));
  EXPECT_FALSE(SparseHistogram().try_decode(kShape, std::vector<ByteView>{packed}));
  EXPECT_THROW(SparseHistogram().try_decode(kShape, std::vector<ByteView>{lists + "x"}), Error);
}

TEST_P(HistogramEncodingTest, SizeFollowsRowCountAndEstimate) {
  const HistogramShape shape{16, 4097};
  for (const size_t row_count : {0, 100, 5000, 20000, 500000}) {
    const size_t size = encode_counts(generate_counts(shape, row_count, random_), shape).size();
    EXPECT_LE(size, 64 + 4 * row_count);
    EXPECT_LE(size, estimate_encoded_size(shape, row_count));
    EXPECT_LE(estimate_encoded_size(shape, row_count), 100 + 3 * size);
  }
}

TEST_P(HistogramEncodingTest, RejectsTruncatedAndExtendedInput) {
  for (const size_t row_count : {20, 2000}) {
    const Bytes encoded = encode_counts(generate_counts(kShape, row_count, random_));
    for (size_t size = 0; size < encoded.size(); size += 7) {
      ASSERT_THROW(decode_counts({encoded.substr(0, size)}), Error);
      ASSERT_THROW(merge_inputs({encoded, encoded.substr(0, size)}), Error);
    }
    EXPECT_THROW(decode_counts({encoded + "x"}), Error);
    EXPECT_THROW(merge_inputs({encoded + "x", encoded}), Error);
  }
}

TEST_P(HistogramEncodingTest, RejectsListedBinPastStride) {
  const HistogramShape wide_shape{2, 5000};
  Counts counts(wide_shape.get_cell_count());
  counts[kShape.get_stride()] = 1;
  EXPECT_THROW(decode_counts({encode_counts(counts, wide_shape)}), Error);
}

}  // namespace
}  // namespace exactsplit
