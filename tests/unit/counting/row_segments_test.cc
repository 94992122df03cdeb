#include "counting/row_segments.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>

#include "unit/counting/random_shard.h"
#include "unit/simd_target_test.h"

namespace exactsplit {
namespace {

EXACTSPLIT_SIMD_TEST_SUITE(RowSegmentsTest);

// The node counts cross the limits of counting keys by comparisons, and of keys. Some segments are listed, and with two
// nodes the offsets take two bytes.
TEST_P(RowSegmentsTest, ReturnsTableIndicesAndRowCountsOfRowsInTreatmentOrder) {
  constexpr size_t kRowCount = 140001;
  constexpr uint32_t kClassCount = 6;
  std::vector<uint8_t> classes = generate_classes(kRowCount, kClassCount, random_);
  std::ranges::stable_sort(classes, {}, [](uint8_t class_index) { return class_index / 2; });
  for (size_t row = kRowCount / 2; row < kRowCount; row += 1 + random_() % 9) classes[row] = UINT8_MAX;
  for (const uint32_t node_count : {1, 2, 4, 8, 9, 17, 64, 65}) {
    std::vector<uint32_t> histogram_indices(node_count);
    std::iota(histogram_indices.rbegin(), histogram_indices.rend(), 0);
    if (node_count > 3) histogram_indices[3] = kUncountedNode;
    std::vector<uint64_t> row_counts(node_count * kClassCount);
    for (uint64_t& row_count : row_counts) row_count = random_() % 9 * 1000;
    std::vector<uint16_t> table_indices = assign_tables(row_counts, kClassCount, 64, SIZE_MAX);
    for (uint16_t& index : table_indices) index *= node_count == 2 ? 1000 : 1;
    std::vector<uint32_t> nodes(kRowCount);
    std::vector<uint16_t> expected;
    for (size_t row = 0; row < kRowCount; ++row) {
      const uint32_t index = histogram_indices[nodes[row] = random_() % node_count];
      if (index != kUncountedNode && classes[row] < kClassCount)
        expected.push_back(table_indices[index * kClassCount + classes[row]]);
    }
    SCOPED_TRACE(fmt::format("node_count={}", node_count));
    const SegmentInput input{classes, nodes, histogram_indices, table_indices, kClassCount};
    const RowSegments segments = build_segments(input);
    std::vector<uint16_t> actual(segments.get_selection().get_selected_count());
    segments.read_table_indices(0, actual);
    EXPECT_TRUE(actual == expected);
    EXPECT_EQ(segments.get_listed_rows().size(), std::ranges::count(expected, 0));
    EXPECT_TRUE(std::ranges::equal(segments.get_segments(), count_segment_rows(input, node_count), {},
                                   &RowSegments::Segment::row_count));
  }
}

}  // namespace
}  // namespace exactsplit
