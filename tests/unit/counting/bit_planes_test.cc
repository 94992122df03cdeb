#include "counting/bit_planes.h"

#include <gmock/gmock.h>

#include <vector>

#include "counting/row_routing.h"
#include "unit/simd_target_test.h"

namespace exactsplit {
namespace {

EXACTSPLIT_SIMD_TEST_SUITE(BitPlanesTest);

using Plane = std::vector<uint64_t>;

bool get_bit(const Plane& plane, size_t row) { return (plane[row / 64] >> row % 64 & 1) != 0; }

// Mixes empty, full, sparse and dense words.
Plane generate_plane(size_t word_count, std::mt19937_64& random) {
  Plane plane(word_count);
  for (uint64_t& word : plane) {
    const std::array<uint64_t, 3> bits = {random(), random(), random()};
    word = std::array<uint64_t, 4>{0, UINT64_MAX, bits[0] & bits[1] & bits[2], bits[0]}[random() % 4];
  }
  return plane;
}

TEST_P(BitPlanesTest, RestoresBytesFromTheirPlanes) {
  for (const size_t row_count : {1, 63, 64, 1024, 5001}) {
    std::vector<uint8_t> values(row_count);
    for (uint8_t& value : values) value = random_() & 0xEF;
    std::vector<Plane> planes(8, Plane(count_plane_words(row_count)));
    std::vector<const uint64_t*> pointers;
    for (uint32_t bit = 0; bit < 8; ++bit) {
      extract_plane(values, bit, planes[bit]);
      pointers.push_back(bit == 4 ? nullptr : planes[bit].data());
    }
    std::vector<uint8_t> restored(64 * planes[0].size());
    combine_planes(pointers, {0, planes[0].size()}, restored.data());
    values.resize(restored.size(), 0xEF);
    EXPECT_EQ(restored, values) << "row_count=" << row_count;
  }
}

TEST_P(BitPlanesTest, ExpandsExactlyTheCompressedBits) {
  for (size_t word_count = 0; word_count < 200; ++word_count) {
    const Plane source = generate_plane(word_count, random_);
    const Plane mask = generate_plane(word_count, random_);
    Plane target = generate_plane(word_count, random_);
    Plane expected = target;
    size_t bit_count = 0;
    for (size_t index = 0; index < word_count; ++index) {
      expected[index] = (target[index] & ~mask[index]) | (source[index] & mask[index]);
      bit_count += std::popcount(mask[index]);
    }
    const Bytes bits = compress_plane(source, mask);
    ASSERT_EQ(bits.size(), (bit_count + 7) / 8);
    EXPECT_THROW(expand_plane(bits + "x", mask, target), Error);
    expand_plane(bits, mask, target);
    ASSERT_EQ(target, expected) << "word_count=" << word_count;
  }
}

TEST_P(BitPlanesTest, EncodesAllRowsThatAreNotIgnored) {
  Plane plane = generate_plane(30 * kChunkWordCount, random_);
  const Plane ignored_rows = generate_plane(plane.size(), random_);
  for (size_t index = 0; index < 20 * kChunkWordCount; ++index)
    plane[index] = index < 100 ? plane[index] & ignored_rows[index] : plane[index] | ~ignored_rows[index];
  ByteWriter writer;
  encode_plane(plane, ignored_rows, writer);
  const Bytes encoded = writer.take_bytes();
  EXPECT_LT(encoded.size(), plane.size() * sizeof(uint64_t) / 2);
  Plane decoded(plane.size());
  ByteReader reader(encoded);
  decode_plane(reader, decoded);
  EXPECT_TRUE(reader.is_at_end());
  for (size_t index = 0; index < plane.size(); ++index)
    ASSERT_EQ(decoded[index] & ~ignored_rows[index], plane[index] & ~ignored_rows[index]);
  ByteReader truncated_reader(ByteView(encoded).substr(0, encoded.size() - 1));
  EXPECT_THROW(decode_plane(truncated_reader, decoded), Error);
}

TEST_P(BitPlanesTest, DecodesLongRunsOfZerosOnesAndLiterals) {
  Plane plane(64 * kChunkWordCount);
  for (size_t index = 0; index < plane.size(); ++index)
    plane[index] = std::array<uint64_t, 3>{0, UINT64_MAX, random_()}[index / 75 % 3];
  ByteWriter writer;
  encode_plane(plane, {}, writer);
  const Bytes encoded = writer.take_bytes();
  Plane decoded(plane.size(), 1);
  ByteReader reader(encoded);
  decode_plane(reader, decoded);
  EXPECT_TRUE(reader.is_at_end());
  EXPECT_EQ(decoded, plane);
}

TEST_P(BitPlanesTest, RoutesRowsByRangesCategoriesAndMissingValues) {
  constexpr uint16_t kMissingBin = 40'009;
  for (uint32_t index = 0; index < 48; ++index) {
    const std::vector<Plane> planes{generate_plane(32, random_), generate_plane(32, random_)};
    const Plane filtered_rows = generate_plane(32, random_);
    const NodePath node{index % 4, 2};
    BinChunk bins;
    for (uint16_t& bin : bins) bin = random_() % 8 == 0 ? 0 : kMissingBin - random_() % 10;
    const uint16_t last_bin = kMissingBin - 1 - random_() % 9;
    const BinSplit split{index % 8 < 4 ? last_bin : uint16_t{0}, last_bin, index % 3 == 0};
    Plane rows(kChunkWordCount);
    Plane right_rows(kChunkWordCount);
    add_node_rows({filtered_rows.data(), {planes[0].data(), planes[1].data()}}, node, kChunkWordCount, rows);
    add_right_rows(bins, split, kMissingBin, rows.data(), right_rows.data());
    for (size_t row = 0; row < kChunkRowCount; ++row) {
      const size_t shard_row = kChunkRowCount + row;
      const bool is_in_node = !get_bit(filtered_rows, shard_row) &&
                              get_bit(planes[0], shard_row) + 2U * get_bit(planes[1], shard_row) == node.code;
      const bool is_left =
          bins[row] == kMissingBin ? split.is_missing_left : split.first_bin <= bins[row] && bins[row] <= last_bin;
      ASSERT_EQ(get_bit(rows, row), is_in_node);
      ASSERT_EQ(get_bit(right_rows, row), is_in_node && !is_left);
      ASSERT_EQ(split.goes_right(bins[row], kMissingBin), !is_left);
    }
  }
}

}  // namespace
}  // namespace exactsplit
