#include <gmock/gmock.h>

#include "counting/column_counter.h"
#include "counting/row_routing.h"
#include "encoding/histogram_encoding.h"
#include "unit/counting/random_shard.h"
#include "unit/simd_target_test.h"

namespace exactsplit {
namespace {

EXACTSPLIT_SIMD_TEST_SUITE(CountingTest);

// A shard whose rows are in random nodes of uneven size.
class PartitionedShard {
 public:
  PartitionedShard(size_t row_count, uint32_t class_count, uint32_t node_count, std::mt19937_64& random)
      : random_(random),
        class_count_(class_count),
        node_count_(node_count),
        classes_(generate_classes(row_count, class_count, random)),
        row_nodes_(row_count) {
    for (uint32_t& node : row_nodes_) node = std::min(random() % node_count, random() % node_count);
  }

  // Counts every `node_step`-th node, in descending order.
  void check_counts(uint32_t bin_count, uint32_t max_bin_count, uint32_t frequent_percent, uint32_t node_step) {
    SCOPED_TRACE(
        fmt::format("node_count={} bin_count={} frequent_percent={}", node_count_, bin_count, frequent_percent));
    std::vector<uint32_t> histogram_indices(node_count_, kUncountedNode);
    uint32_t histogram_count = 0;
    for (uint32_t index = 0; index < node_count_; index += node_step) {
      histogram_indices[node_count_ - 1 - index] = histogram_count++;
    }
    const RowSegments segments = build_segments({classes_, row_nodes_, histogram_indices, histogram_count, class_count_,
                                                 HistogramShape{1, max_bin_count}.get_stride()});
    const std::vector<uint16_t> bins = generate_bins(classes_.size(), bin_count, random_, frequent_percent);
    ColumnCounter counter(segments, bin_count);
    segments.get_selection().read_bins(PackedColumn(bins, bin_count).view, [&](auto part) { counter.add_bins(part); });
    Bytes encoded;
    counter.append_histograms(encoded);

    const HistogramShape shape{class_count_, bin_count};
    ByteReader reader(encoded);
    for (uint32_t index = 0; index < histogram_count; ++index) {
      std::vector<uint32_t> expected(shape.get_cell_count());
      for (size_t row = 0; row < bins.size(); ++row) {
        if (classes_[row] < class_count_ && histogram_indices[row_nodes_[row]] == index) {
          ++expected[classes_[row] * shape.get_stride() + bins[row]];
        }
      }
      std::vector<uint32_t> counts(expected.size(), 1);
      decode_histograms(std::array{reader.read_string()}, {shape, counts.data()});
      ASSERT_EQ(counts, expected) << "histogram_index=" << index;
    }
    EXPECT_TRUE(reader.is_at_end());
  }

 private:
  std::mt19937_64& random_;
  uint32_t class_count_;
  uint32_t node_count_;
  std::vector<uint8_t> classes_;
  std::vector<uint32_t> row_nodes_;
};

TEST_P(CountingTest, MatchesRowByRowCounts) {
  for (const size_t row_count : {0, 1, 300, 30000}) {
    for (const uint32_t node_count : {1, 2, 16}) {
      PartitionedShard shard(row_count, 4, node_count, random_);
      for (const uint32_t bin_count : {2, 3, 20, 257, 4097, 65536}) {
        for (const uint32_t max_bin_count : {bin_count, 65536U}) shard.check_counts(bin_count, max_bin_count, 0, 2);
      }
    }
  }
}

TEST_P(CountingTest, MatchesRowByRowCountsWhenCountersOverflow) {
  for (const uint32_t node_count : {1, 3}) {
    PartitionedShard shard(140000, 2, node_count, random_);
    for (const uint32_t bin_count : {2, 64, 257, 4097, 65536}) {
      for (const uint32_t frequent_percent : {30, 100}) shard.check_counts(bin_count, bin_count, frequent_percent, 1);
    }
  }
}

TEST_P(CountingTest, MatchesRowByRowCountsForSmallAndEmptyNodesOfManyClasses) {
  PartitionedShard shard(3000, 128, 1024, random_);
  for (const uint32_t node_step : {1, 100}) shard.check_counts(50, 50, 0, node_step);
}

TEST_P(CountingTest, RejectsTooFewBins) {
  const RowSegments segments = build_segments({std::vector<uint8_t>(3), {}, std::array{0U}, 1, 2, 64});
  ColumnCounter counter(segments, 2);
  counter.add_bins(std::vector<uint16_t>(2));
  Bytes output;
  EXPECT_THROW(counter.append_histograms(output), Error);
}

TEST_P(CountingTest, SelectsValuesFromAnyFirstRow) {
  const std::vector<uint64_t> mask = {random_(), random_(), random_()};
  const RowSelection selection(mask, 192);
  const auto check_type = [&]<typename Value>(Value /*type*/) {
    for (size_t first_row = 0; first_row < 192; first_row += 7) {
      std::vector<Value> values;
      std::vector<Value> expected;
      for (size_t row = first_row; row < 192; ++row) {
        values.push_back(row);
        if ((mask[row / 64] >> row % 64 & 1) != 0) expected.push_back(row);
      }
      std::vector<Value> buffer(expected.size() + RowSelection::kPaddingCount);
      ASSERT_THAT(selection.select_values<Value>(first_row, values, buffer.data()),
                  testing::ElementsAreArray(expected));
    }
  };
  check_type(uint16_t{});
  check_type(float{});
  check_type(double{});
}

TEST_P(CountingTest, RoutesRowsByRangesCategoriesAndMissingValues) {
  constexpr uint16_t kMissingBin = 9;
  for (const uint32_t rule_count : {1, 8, 9, 40}) {
    const std::vector<uint16_t> bins = generate_bins(5001, kMissingBin + 1, random_);
    std::vector<uint32_t> row_nodes(bins.size());
    for (uint32_t& node : row_nodes) node = random_() % 100;
    std::vector<uint32_t> expected = row_nodes;
    std::vector<RoutingRule> rules;
    for (uint32_t index = 0; index < rule_count; ++index) {
      const uint16_t last_bin = random_() % kMissingBin;
      const BinSplit split{index % 2 == 0 ? last_bin : uint16_t{0}, last_bin, index % 3 == 0};
      rules.push_back({90 - 2 * index, 100 + 2 * index, split});
      for (size_t row = 0; row < bins.size(); ++row) {
        const bool is_left =
            bins[row] == kMissingBin ? split.is_missing_left : split.first_bin <= bins[row] && bins[row] <= last_bin;
        if (row_nodes[row] == rules.back().node_index) expected[row] = rules.back().left_index + (is_left ? 0 : 1);
      }
    }
    ColumnRouter(rules, kMissingBin + 1).route_rows(bins, row_nodes.data());
    EXPECT_EQ(row_nodes, expected) << "rule_count=" << rule_count;
  }
}

}  // namespace
}  // namespace exactsplit
