#include "counting/counting.h"

#include <gmock/gmock.h>

#include <deque>

#include "counting/interleaved_columns.h"
#include "encoding/histogram_encoding.h"
#include "unit/counting/random_shard.h"
#include "unit/simd_target_test.h"

namespace exactsplit {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

EXACTSPLIT_SIMD_TEST_SUITE(CountingTest);

// A shard with a random tree, and the node of each row computed one row at a time.
class PartitionedShard {
 public:
  PartitionedShard(size_t row_count, uint32_t class_count, std::mt19937_64& random)
      : random_(random),
        classes_(generate_classes(row_count, class_count, random)),
        order_(classes_, class_count),
        partition_(order_.get_position_count()),
        row_nodes_(row_count, 1) {}

  void split_leaves() {
    const std::vector<uint16_t> bins = generate_bins(classes_.size(), 100, random_);
    const PackedColumn column(bins, order_, 100);
    for (uint32_t node = first_leaf_; node < 2 * first_leaf_; ++node) {
      std::vector<uint16_t> node_bins(partition_.get_positions(node).size());
      gather_ascending_bins(column.view, partition_.get_positions(node), node_bins);
      partition_.split_node(node, {0, 40}, node_bins, 100);
    }
    for (size_t row = 0; row < bins.size(); ++row) row_nodes_[row] = 2 * row_nodes_[row] + (bins[row] > 40 ? 1 : 0);
    first_leaf_ *= 2;
  }

  // Counts every `leaf_step`-th leaf, in descending order.
  void check_counts(uint32_t bin_count, uint32_t frequent_percent, uint32_t leaf_step,
                    const CoarseBinMap* coarse_map = nullptr) {
    SCOPED_TRACE(
        fmt::format("first_leaf={} bin_count={} frequent_percent={}", first_leaf_, bin_count, frequent_percent));
    std::vector<uint32_t> node_ids;
    for (uint32_t leaf = 0; leaf < first_leaf_; leaf += leaf_step) node_ids.push_back(2 * first_leaf_ - 1 - leaf);
    std::vector<uint16_t> bins = generate_bins(classes_.size(), bin_count, random_, frequent_percent);
    const RowLists lists(order_, partition_, node_ids);
    Bytes encoded;
    count_column(PackedColumn(bins, order_, bin_count).view, lists, encoded, coarse_map);
    Bytes recomputed;
    count_listed_bins(select_bins(bins, lists.list_input_rows(order_)), bin_count, lists, recomputed, coarse_map);
    if (coarse_map != nullptr) {
      coarse_map->map_bins(bins, bins.data());
      bin_count = coarse_map->get_coarse_bin_count();
    }
    const std::vector<uint16_t> position_bins = select_bins(bins, order_.get_rows());
    Bytes separate;
    for (const uint32_t node_id : node_ids) {
      const std::span<const uint32_t> positions = partition_.get_positions(node_id);
      count_node_bins(view_unpacked_bins(select_bins(position_bins, positions), bin_count), positions, order_,
                      separate);
    }

    const HistogramShape shape{order_.get_class_count(), bin_count};
    std::array readers = {ByteReader(encoded), ByteReader(recomputed), ByteReader(separate)};
    for (const uint32_t node_id : node_ids) {
      std::vector<uint32_t> expected(shape.get_cell_count());
      for (const uint32_t row : order_.get_rows()) {
        if (row_nodes_[row] == node_id) ++expected[classes_[row] * shape.get_stride() + bins[row]];
      }
      for (ByteReader& reader : readers) {
        std::vector<uint32_t> counts(expected.size(), 1);
        decode_histograms(std::array{reader.read_string()}, {shape, counts.data()});
        ASSERT_EQ(counts, expected) << "node_id=" << node_id;
      }
    }
    for (const ByteReader& reader : readers) EXPECT_TRUE(reader.is_at_end());
  }

  void check_interleaved_counts(uint32_t leaf_step) {
    std::vector<uint32_t> node_ids;
    for (uint32_t leaf = 0; leaf < first_leaf_; leaf += leaf_step) node_ids.push_back(first_leaf_ + leaf);
    const RowLists lists(order_, partition_, node_ids);
    const CoarseBinMap coarse_map(4097, 256, {7});
    std::array<uint32_t, kInterleavedColumnCount> bin_counts = {2, 4097, 70, 256};
    std::array<InterleavingInput, kInterleavedColumnCount> inputs;
    std::deque<PackedColumn> columns;
    Bytes expected;
    for (size_t index = 0; index < inputs.size(); ++index) {
      const uint32_t bin_count = bin_counts[index];
      columns.emplace_back(generate_bins(classes_.size(), bin_count, random_, 20), order_, bin_count);
      inputs[index] = {columns.back().view, index == 1 ? &coarse_map : nullptr};
      count_column(inputs[index].bins, lists, expected, inputs[index].coarse_map);
    }
    bin_counts[1] = coarse_map.get_coarse_bin_count();
    std::vector<uint32_t> words(order_.get_position_count());
    interleave_columns(inputs, words);
    Bytes encoded;
    count_interleaved_columns(words, bin_counts, lists, encoded);

    const auto decode_counts = [&](ByteView bytes) {
      std::vector<std::vector<uint32_t>> histograms;
      for (ByteReader reader(bytes); !reader.is_at_end();) {
        const HistogramShape shape{order_.get_class_count(), bin_counts.at(histograms.size() / node_ids.size())};
        decode_histograms(std::array{reader.read_string()},
                          {shape, histograms.emplace_back(shape.get_cell_count()).data()});
      }
      return histograms;
    };
    EXPECT_EQ(decode_counts(encoded), decode_counts(expected));
  }

 private:
  std::mt19937_64& random_;
  std::vector<uint8_t> classes_;
  RowOrder order_;
  RowPartition partition_;
  std::vector<uint32_t> row_nodes_;
  uint32_t first_leaf_ = 1;
};

TEST_P(CountingTest, MatchesRowByRowCountsAtEachLevel) {
  for (const size_t row_count : {0, 1, 300, 30000}) {
    PartitionedShard shard(row_count, 4, random_);
    for (int level = 0; level < 5; ++level, shard.split_leaves()) {
      for (const uint32_t bin_count : {2, 3, 20, 257, 4097, 65536}) shard.check_counts(bin_count, 0, 2);
    }
  }
}

TEST_P(CountingTest, MatchesRowByRowCountsWhenFewBinsHoldMostRows) {
  PartitionedShard shard(130000, 2, random_);
  for (int level = 0; level < 2; ++level, shard.split_leaves()) {
    for (const uint32_t bin_count : {2, 12, 64, 257, 1000, 4097, 65536}) {
      for (const uint32_t frequent_percent : {30, 100}) shard.check_counts(bin_count, frequent_percent, 1);
    }
  }
}

TEST_P(CountingTest, MatchesRowByRowCountsInCoarseBins) {
  const CoarseBinMap coarse_map(1000, 256, {499});
  for (const size_t row_count : {0, 300, 60000}) {
    PartitionedShard shard(row_count, 8, random_);
    for (int level = 0; level < 4; ++level, shard.split_leaves()) {
      for (const uint32_t frequent_percent : {0, 60}) shard.check_counts(1000, frequent_percent, 1, &coarse_map);
    }
  }
}

TEST_P(CountingTest, CountsInterleavedColumnsLikeSeparateOnes) {
  for (const size_t row_count : {40, 30001}) {
    PartitionedShard shard(row_count, 4, random_);
    for (int level = 1; level < 5; ++level) {
      shard.split_leaves();
      for (const uint32_t leaf_step : {1, 2}) shard.check_interleaved_counts(leaf_step);
    }
  }
}

TEST_P(CountingTest, MatchesRowByRowCountsForSmallAndEmptyNodesOfManyClasses) {
  PartitionedShard shard(3000, 128, random_);
  for (int level = 0; level < 10; ++level) shard.split_leaves();
  for (const uint32_t leaf_step : {1, 100}) shard.check_counts(50, 0, leaf_step);
}

TEST(RowPartitionTest, SendsOneCategoryAndOptionallyMissingValuesLeft) {
  RowPartition partition(6);
  partition.split_node(1, {2, 2, true}, std::vector<uint16_t>{4, 1, 2, 3, 4, 2}, 5);
  const RowPartition copy = partition;
  partition.split_node(2, {0, 3, false}, std::vector<uint16_t>{4, 2, 4, 2}, 5);
  EXPECT_THAT(copy.get_positions(2), ElementsAre(0, 2, 4, 5));
  EXPECT_THAT(partition.get_positions(2), IsEmpty());
  EXPECT_THAT(partition.get_positions(3), ElementsAre(1, 3));
  EXPECT_THAT(partition.get_positions(4), ElementsAre(2, 5));
  EXPECT_THAT(partition.get_positions(5), ElementsAre(0, 4));
}

TEST(RowPartitionTest, RejectsWrongNumberOfBins) {
  RowPartition partition(2);
  const std::vector<uint16_t> bins(3);
  EXPECT_THROW(partition.split_node(1, {}, bins, 2), Error);
  const RowLists lists(RowOrder(std::vector<uint8_t>(2), 2), partition, std::array{1U});
  Bytes output;
  EXPECT_THROW(count_listed_bins(bins, 2, lists, output), Error);
}

}  // namespace
}  // namespace exactsplit
