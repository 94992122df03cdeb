#include <gmock/gmock.h>

#include <functional>
#include <numeric>
#include <utility>

#include "counting/tile_counter.h"
#include "encoding/histogram_encoding.h"
#include "unit/counting/random_shard.h"
#include "unit/error_matcher.h"
#include "unit/simd_target_test.h"

namespace exactsplit {
namespace {

EXACTSPLIT_SIMD_TEST_SUITE(CountingTest);

struct CountOptions {
  uint32_t max_bin_count = 0;
  uint32_t frequent_percent = 0;
  uint32_t node_step = 1;  // Counts every such node, in descending order.
  size_t shard_count = 1;
  size_t max_bytes = size_t{16} << 20;
  bool announces_last_shard = true;
  double expected_row_factor = 1;    // Of the estimate that selects the tables.
  size_t streamed_shard_period = 2;  // The last of every such number of shards is not passed as packed rows.
  Range periodic_rows;               // Every eighth of them has the bin 1.
};

// Rows in random nodes of uneven size.
class PartitionedRows {
 public:
  PartitionedRows(size_t row_count, uint32_t class_count, uint32_t node_count, std::mt19937_64& random)
      : random_(random),
        class_count_(class_count),
        node_count_(node_count),
        classes_(generate_classes(row_count, class_count, random)),
        row_nodes_(row_count) {
    for (uint32_t& node : row_nodes_) node = std::min(random() % node_count, random() % node_count);
  }

  void unfilter_rows() {
    for (uint8_t& class_index : classes_) class_index = class_index < class_count_ ? class_index : 0;
  }
  void sort_by_node() { std::ranges::sort(row_nodes_); }
  void sort_by_treatment(size_t window_row_count) {
    for (size_t row = 0; row < classes_.size(); row += window_row_count) {
      std::ranges::stable_sort(std::span(classes_).subspan(row, std::min(window_row_count, classes_.size() - row)), {},
                               [](uint8_t class_index) { return class_index / 2; });
    }
  }

  // Returns the number of partials.
  size_t check_counts(const std::vector<uint32_t>& bin_counts, const CountOptions& options) {
    SCOPED_TRACE(fmt::format("node_count={} bin_count={} frequent_percent={} shard_count={}", node_count_,
                             bin_counts.front(), options.frequent_percent, options.shard_count));
    histogram_indices_.assign(node_count_, kUncountedNode);
    uint32_t histogram_count = 0;
    for (uint32_t index = 0; index < node_count_; index += options.node_step) {
      histogram_indices_[node_count_ - 1 - index] = histogram_count++;
    }
    columns_.clear();
    for (const uint32_t bin_count : bin_counts) {
      columns_.push_back(generate_bins(classes_.size(), bin_count, random_, options.frequent_percent));
      for (size_t row = options.periodic_rows.begin; row < options.periodic_rows.end; row += 8)
        columns_.back()[row] = 1;
    }
    const std::vector<Bytes> partials = count_shards(bin_counts, histogram_count, options);
    std::vector<ByteReader> readers(partials.begin(), partials.end());
    for (size_t column = 0; column < columns_.size(); ++column) {
      const HistogramShape shape{class_count_, bin_counts[column]};
      for (uint32_t index = 0; index < histogram_count; ++index) {
        std::vector<uint32_t> expected(shape.get_cell_count());
        for (size_t row = 0; row < classes_.size(); ++row) {
          if (classes_[row] < class_count_ && histogram_indices_[row_nodes_[row]] == index) {
            ++expected[classes_[row] * shape.get_stride() + columns_[column][row]];
          }
        }
        std::vector<ByteView> summands(readers.size());
        std::ranges::transform(readers, summands.begin(), &ByteReader::read_string);
        std::vector<uint32_t> counts(expected.size(), 1);
        decode_histograms(summands, {shape, counts.data()});
        EXPECT_TRUE(counts == expected) << "column=" << column << " histogram_index=" << index;
      }
    }
    EXPECT_TRUE(std::ranges::all_of(readers, &ByteReader::is_at_end));
    return partials.size();
  }

 private:
  std::vector<Bytes> count_shards(const std::vector<uint32_t>& bin_counts, uint32_t histogram_count,
                                  const CountOptions& options) {
    SegmentInput input{classes_, row_nodes_, histogram_indices_, {}, class_count_};
    std::vector<uint64_t> row_counts = count_segment_rows(input, histogram_count);
    for (uint64_t& row_count : row_counts) row_count *= options.expected_row_factor;
    const uint32_t max_bin_count = std::max(options.max_bin_count, std::ranges::max(bin_counts));
    const std::vector<uint16_t> table_indices =
        assign_tables(row_counts, class_count_, HistogramShape{1, max_bin_count}.get_stride(), options.max_bytes);
    input.table_indices = table_indices;
    TileCounter counter(bin_counts, options.max_bytes, CountCode::kRice);
    std::vector<Bytes> partials;
    for (size_t shard = 0; shard < options.shard_count; ++shard) {
      const size_t first_row = classes_.size() * shard / options.shard_count;
      const size_t row_count = classes_.size() * (shard + 1) / options.shard_count - first_row;
      input.row_classes = std::span(classes_).subspan(first_row, row_count);
      input.row_nodes = std::span(row_nodes_).subspan(first_row, row_count);
      const RowSegments segments = build_segments(input);
      const auto read_column = [&](size_t index, const ColumnConsumer& consumer) {
        const PackedColumn column(std::span(columns_[index]).subspan(first_row, row_count), bin_counts[index]);
        // A reader may choose either form for each shard.
        pass_packed_column(
            column.view, row_count, segments,
            (shard + 1) % options.streamed_shard_period != 0 ? consumer : ColumnConsumer{consumer.consume_bins});
      };
      const bool is_last = options.announces_last_shard && shard + 1 == options.shard_count;
      if (auto partial = counter.add_shard(segments, is_last, read_column)) partials.push_back(*partial);
    }
    if (auto partial = counter.flush()) partials.push_back(*partial);
    return partials;
  }

  std::mt19937_64& random_;
  uint32_t class_count_;
  uint32_t node_count_;
  std::vector<uint8_t> classes_;
  std::vector<uint32_t> row_nodes_;
  std::vector<uint32_t> histogram_indices_;
  std::vector<std::vector<uint16_t>> columns_;
};

TEST_P(CountingTest, MatchesRowByRowCounts) {
  for (const size_t row_count : {0, 1, 300, 30000}) {
    for (const uint32_t node_count : {1, 2, 16}) {
      PartitionedRows rows(row_count, 4, node_count, random_);
      for (const uint32_t bin_count : {2, 3, 20, 257, 4097, 65536}) {
        for (const uint32_t max_bin_count : {bin_count, 65536U})
          rows.check_counts({bin_count}, {.max_bin_count = max_bin_count, .node_step = 2});
      }
    }
  }
}

TEST_P(CountingTest, MatchesRowByRowCountsWhenCountersOverflow) {
  for (const uint32_t node_count : {1, 3}) {
    PartitionedRows rows(140000, 2, node_count, random_);
    for (const uint32_t bin_count : {2, 64, 257, 4097, 65536}) {
      // The second limit has room only for 8-bit counters.
      for (const size_t max_bytes :
           {size_t{16} << 20, (2 * node_count + 2) * HistogramShape{1, bin_count}.get_stride()}) {
        for (const uint32_t frequent_percent : {30, 100})
          rows.check_counts({bin_count}, {.frequent_percent = frequent_percent, .max_bytes = max_bytes});
      }
    }
  }
}

TEST_P(CountingTest, MatchesRowByRowCountsForSmallAndEmptyNodesOfManyClasses) {
  PartitionedRows rows(3000, 128, 1024, random_);
  for (const uint32_t node_step : {1, 100}) rows.check_counts({50}, {.node_step = node_step});
}

// The node counts cross the limits of 32-bit counters, 16-bit indices, 8-bit offsets and 8-bit node indices.
TEST_P(CountingTest, MatchesRowByRowCountsInTreatmentOrderAndInFileOrder) {
  for (const uint32_t node_count : {2, 6, 40, 300}) {
    PartitionedRows rows(150000, 16, node_count, random_);
    for (const bool is_sorted : {false, true}) {
      if (is_sorted) rows.sort_by_treatment(50000);
      for (const uint32_t frequent_percent : {0, 60})
        rows.check_counts({4097, 5},
                          {.frequent_percent = frequent_percent, .shard_count = 2, .expected_row_factor = 9});
    }
  }
}

// Each column has so many tables that it is counted from its packed bins.
TEST_P(CountingTest, MatchesRowByRowCountsOfUnfilteredRowsForEveryBitWidth) {
  for (const uint32_t node_count : {20, 1300}) {
    PartitionedRows rows(node_count == 20 ? 100001 : 10001, 4, node_count, random_);
    rows.unfilter_rows();
    rows.sort_by_treatment(node_count == 20 ? 30011 : 3001);
    const std::vector<uint32_t> bin_counts =
        node_count == 20 ? std::vector<uint32_t>{4096, 4097, 16384, 32000, 65536}
                         : std::vector<uint32_t>{2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 2048};
    for (const uint32_t bin_count : bin_counts) {
      rows.check_counts({bin_count}, {.frequent_percent = bin_count % 3 == 1 ? 35U : 0U,
                                      .max_bytes = size_t{64} << 20,
                                      .expected_row_factor = 10000});
    }
  }
}

// No sampled check falls on a periodic row, so their counters wrap: in the first shard, a later one, or none.
TEST_P(CountingTest, MatchesRowByRowCountsWhenCountersWrapBetweenSampledChecks) {
  constexpr size_t kShardRowCount = 128000;
  PartitionedRows rows(3 * kShardRowCount, 4, 20, random_);
  rows.sort_by_treatment(kShardRowCount / 2);
  for (const bool has_filter : {true, false}) {
    if (!has_filter) {
      rows.unfilter_rows();
      rows.sort_by_treatment(kShardRowCount / 2);
    }
    for (const Range periodic_rows :
         {Range{0, 3 * kShardRowCount}, Range{kShardRowCount, 2 * kShardRowCount}, Range{}}) {
      for (const size_t period : {2, 4}) {
        rows.check_counts({4097}, {.frequent_percent = period == 2 ? 50U : 5U,
                                   .shard_count = 3,
                                   .expected_row_factor = 10,
                                   .streamed_shard_period = period,
                                   .periodic_rows = periodic_rows});
      }
    }
  }
}

TEST_P(CountingTest, ReturnsTableIndexOfEveryPositionForBothNodeTypes) {
  constexpr size_t kRowCount = 70001;
  constexpr uint32_t kClassCount = 6;
  std::vector<uint8_t> classes = generate_classes(kRowCount, kClassCount, random_);
  std::ranges::sort(std::span(classes).first(kRowCount / 2));
  for (const uint32_t node_count : {1, 2, 4, 17, 255, 256}) {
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
    const std::vector<uint8_t> narrow_nodes(nodes.begin(), nodes.end());
    for (const SegmentInput& input :
         {SegmentInput{classes, nodes, histogram_indices, table_indices, kClassCount},
          SegmentInput{classes, {}, histogram_indices, table_indices, kClassCount, narrow_nodes}}) {
      const RowSegments segments = build_segments(input);
      std::vector<uint16_t> actual(segments.get_selection().get_selected_count());
      for (size_t first = 0; first < actual.size(); first += 3001)
        segments.read_table_indices(first, std::span(actual).subspan(first, std::min(3001UL, actual.size() - first)));
      EXPECT_TRUE(actual == expected) << "node_count=" << node_count;
    }
  }
}

// Some treatments have too few rows for a run of their own, and some rows lie between the runs.
TEST_P(CountingTest, OrdersRunsByTreatmentAndCoversEveryPosition) {
  constexpr uint32_t kClassCount = 8;
  std::vector<uint8_t> classes;
  while (classes.size() < 300000) {
    const uint8_t treatment = random_() % 4;
    for (size_t count = random_() % 3 == 0 ? random_() % 100 : random_() % 20000; count > 0; --count)
      classes.push_back(random_() % 10 == 0 ? UINT8_MAX : 2 * treatment + random_() % 2);
  }
  const std::vector<uint16_t> table_indices = {1, 2, 3, 4, 5, 6, 7, 8};
  const RowSegments segments = build_segments({classes, {}, std::array{0U}, table_indices, kClassCount});
  size_t position_count = 0;
  size_t mixed_count = 0;
  uint8_t previous_treatment = 0;
  for (const Range indices : segments.get_treatment_order()) {
    for (const TableRun& run : segments.get_table_runs().subspan(indices.begin, indices.size())) {
      EXPECT_GE(run.treatment, std::exchange(previous_treatment, run.treatment));
      const auto run_classes = std::span(classes).subspan(run.rows.begin, run.rows.size());
      const auto is_counted = [&](uint8_t class_index) {
        return run.treatment == kMixedTreatments ? class_index < kClassCount : class_index / 2 == run.treatment;
      };
      EXPECT_EQ(std::ranges::count_if(run_classes, is_counted), run.positions.size());
      position_count += run.positions.size();
      mixed_count += run.treatment == kMixedTreatments ? run.positions.size() : 0;
    }
  }
  EXPECT_EQ(position_count, segments.get_selection().get_selected_count());
  EXPECT_LT(mixed_count, position_count / 5);
}

TEST_P(CountingTest, ReadsSelectedBinsOfUnalignedColumnRows) {
  constexpr size_t kRowCount = 6400;
  const std::vector<uint16_t> bins = generate_bins(7000, 4097, random_);
  const PackedColumn column(bins, 4097);
  for (const uint32_t selected_percent : {0, 2, 40, 100}) {
    std::vector<uint64_t> mask(kRowCount / 64);
    for (size_t row = 0; row < kRowCount; ++row)
      mask[row / 64] |= uint64_t{random_() % 100 < selected_percent} << row % 64;
    const RowSelection selection(mask, kRowCount);
    for (const Range rows : {Range{0, 5000}, Range{1023, 6001}, Range{1500, 1500}, Range{6990, 7000}}) {
      const size_t first_row = random_() % 1400;
      std::vector<uint16_t> expected;
      for (size_t row = first_row; row < first_row + rows.size(); ++row) {
        if ((mask[row / 64] >> row % 64 & 1) != 0) expected.push_back(bins[rows.begin + row - first_row]);
      }
      std::vector<uint16_t> actual;
      selection.read_bins(column.view, rows, first_row, [&](std::span<const uint16_t> part) {
        actual.insert(actual.end(), part.begin(), part.end());
      });
      EXPECT_EQ(actual, expected) << "selected_percent=" << selected_percent << " first_row=" << first_row;
    }
  }
}

TEST_P(CountingTest, SumsSeveralShardsIntoOnePartial) {
  PartitionedRows rows(60000, 4, 16, random_);
  for (const bool is_sorted : {false, true}) {
    if (is_sorted) rows.sort_by_node();
    for (const double factor : {0.0, 1.0, 1000.0}) {
      for (const bool announces_last_shard : {false, true}) {
        const CountOptions options{.frequent_percent = 60,
                                   .shard_count = 5,
                                   .announces_last_shard = announces_last_shard,
                                   .expected_row_factor = factor};
        EXPECT_EQ(rows.check_counts({2, 4097, 300}, options), 1);
      }
    }
  }
}

TEST_P(CountingTest, ReturnsSeveralPartialsWhenCountsExceedMaxBytes) {
  PartitionedRows rows(60000, 4, 16, random_);
  for (const double factor : {0.0, 1.0}) {
    for (const size_t max_bytes : {1, 100'000}) {
      const CountOptions options{
          .frequent_percent = 30, .shard_count = 9, .max_bytes = max_bytes, .expected_row_factor = factor};
      EXPECT_GT(rows.check_counts({4097, 64}, options), 1);
    }
  }
}

TEST(AssignTablesTest, KeepsTablesWithinMaxBytes) {
  EXPECT_THAT(assign_tables(std::vector<uint64_t>{9000, 5, 1000, 8000}, 1, 64, 192), testing::ElementsAre(1, 0, 0, 2));
  EXPECT_THAT(assign_tables(std::vector<uint64_t>{900, 5, 50, 60}, 1, 64, 1024), testing::ElementsAre(1, 0, 2, 3));
  EXPECT_THAT(assign_tables(std::vector<uint64_t>(4, 1000), 2, 64, 1024), testing::ElementsAre(1, 3, 2, 4));
  const std::vector<uint16_t> table_indices = assign_tables(std::vector<uint64_t>(70000, 1000), 1, 64, SIZE_MAX);
  EXPECT_EQ(std::ranges::max(table_indices), 0);
}

TEST(AssignTablesTest, ListsNoSegmentIfSmallOnesAreFewAmongManyRows) {
  EXPECT_THAT(assign_tables(std::vector<uint64_t>{9000000, 5, 0, 8000}, 1, 64, 1024), testing::ElementsAre(1, 2, 0, 3));
}

TEST_P(CountingTest, RejectsTooFewBins) {
  const RowSegments segments =
      build_segments({std::vector<uint8_t>(3), {}, std::array{0U}, std::vector<uint16_t>(2), 2});
  TileCounter counter(std::array{2U}, 0, CountCode::kPacked);
  const auto read_column = [](size_t /*index*/, const ColumnConsumer& consumer) {
    consumer.consume_bins(std::vector<uint16_t>(2));
  };
  EXPECT_THROW(counter.add_shard(segments, /*is_last=*/true, read_column), Error);
}

// A member with one shard sends its tables as they are.
TEST_P(CountingTest, UsesRequestedCodeUnlessShardIsMergedWithOthers) {
  constexpr size_t kRowCount = 10'000;
  constexpr uint32_t kBinCount = 4097;
  const RowSegments segments =
      build_segments({std::vector<uint8_t>(kRowCount), {}, std::array{0U}, std::array<uint16_t, 1>{1}, 1});
  std::vector<uint16_t> bins(kRowCount);
  for (uint16_t& bin : bins) bin = random_() % kBinCount;
  const auto add_shard = [&](TileCounter& counter, bool is_last) {
    const auto read_column = [&](size_t, const ColumnConsumer& consumer) { consumer.consume_bins(bins); };
    return counter.add_shard(segments, is_last, read_column).value();
  };
  const auto encode_only_shard = [&](CountCode code) {
    TileCounter counter(std::array{kBinCount}, 0, code);
    return add_shard(counter, /*is_last=*/true);
  };
  const Bytes packed = encode_only_shard(CountCode::kPacked);
  EXPECT_LT(encode_only_shard(CountCode::kRice).size(), packed.size() * 9 / 10);
  TileCounter counter(std::array{kBinCount}, 0, CountCode::kRice);
  EXPECT_EQ(add_shard(counter, /*is_last=*/false), packed);
  EXPECT_EQ(add_shard(counter, /*is_last=*/true), packed);
}

// Bin 0 is frequent, so its count is derived from the others, and the histogram would conserve the rows.
TEST_P(CountingTest, DetectsLostIncrementInColumnWithFrequentBin) {
  constexpr size_t kRowCount = 1000;
  const RowSegments segments =
      build_segments({std::vector<uint8_t>(kRowCount), {}, std::array{0U}, std::array<uint16_t, 1>{1}, 1});
  const auto count_rows = [&](TileCounter& counter, size_t row_count_of_bin_1) {
    std::vector<uint16_t> bins(kRowCount);
    std::fill_n(bins.rbegin(), row_count_of_bin_1, 1);
    counter.add_shard(segments, /*is_last=*/false,
                      [&](size_t, const ColumnConsumer& consumer) { consumer.consume_bins(bins); });
  };
  for (const size_t remaining_count : {299, 300, 301}) {
    TileCounter counter(std::array{2U}, size_t{1} << 20, CountCode::kPacked);
    count_rows(counter, 300);
    // A second TileCounter on this thread overwrites the counters of the first.
    TileCounter other_counter(std::array{2U}, size_t{1} << 20, CountCode::kPacked);
    count_rows(other_counter, remaining_count);
    if (remaining_count == 300) {
      EXPECT_TRUE(counter.flush());
    } else {
      EXPECT_THAT([&] { counter.flush(); }, throws_error(ErrorKind::kInternal, "increment_count=300"));
    }
  }
}

TEST_P(CountingTest, SelectsValuesFromAnyFirstRow) {
  constexpr size_t kRowCount = 2 * kChunkRowCount + 192;
  std::vector<uint64_t> mask(kRowCount / 64);
  std::ranges::generate(mask, std::ref(random_));
  const RowSelection selection(mask, kRowCount);
  const auto check_type = [&]<typename Value>(Value /*type*/) {
    for (size_t first_row = 0; first_row < kRowCount; first_row += 7) {
      std::vector<Value> values;
      std::vector<Value> expected;
      for (size_t row = first_row; row < kRowCount; ++row) {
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

}  // namespace
}  // namespace exactsplit
