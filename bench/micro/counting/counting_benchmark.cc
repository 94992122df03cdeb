#include <deque>
#include <random>
#include <ranges>
#include <vector>

#include "counting/fingerprint.h"
#include "counting/tile_counter.h"
#include "encoding/histogram_view.h"
#include "micro/roofline.h"
#include "micro/simd_targets.h"
#include "unit/counting/random_shard.h"

namespace exactsplit {
namespace {

constexpr size_t kRowCount = 2'000'000;
constexpr uint32_t kClassCount = 16;
constexpr size_t kColumnCount = 32;
constexpr size_t kMaxCounterBytes = 8 * kRowCount;

constexpr size_t kStripeRowCount = size_t{1} << 18;
constexpr uint32_t kMaxBinCount = 4097;

struct ShardOptions {
  uint32_t node_count = 1;
  uint32_t counted_percent = 100;
  bool is_sorted = true;   // By treatment within each stripe.
  size_t shard_count = 1;  // A task adds this many copies, whose segments together exceed the caches if they are many.
  bool is_streamed = false;  // The bins arrive in row order, as from the input.
};

struct ColumnOptions {
  size_t column_count = 0;
  uint32_t value_bin_count = kMaxBinCount - 1;
  uint32_t frequent_bin = 0;
  uint32_t frequent_percent = 0;
};

// The mix of synthetic://realistic: amounts, ratios, balances, sentinels, small counts and flags.
constexpr std::array<ColumnOptions, 6> kColumnOptions = {
    {{11}, {6, 4096, 4096, 5}, {5, 2830, 0, 31}, {3, 3480, 0, 15}, {4, 12, 1, 30}, {3, 2, 0, 68}}};

// A shard with 8 uneven treatments and 4% positive labels, whose columns together exceed the caches.
struct Shard {
  explicit Shard(const ShardOptions& options) {
    for (uint8_t& class_index : classes) class_index = 2 * (random() % 11 % 8) + (random() % 25 == 0 ? 1 : 0);
    for (size_t row = 0; options.is_sorted && row < kRowCount; row += kStripeRowCount) {
      std::ranges::stable_sort(std::span(classes).subspan(row, std::min(kStripeRowCount, kRowCount - row)), {},
                               [](uint8_t class_index) { return class_index / 2; });
    }
    for (uint32_t& node : row_nodes) {
      node = random() % 100 < options.counted_percent ? random() % options.node_count : options.node_count;
    }
    for (uint32_t index = 0; index < options.node_count; ++index) histogram_indices.push_back(index);
    histogram_indices.push_back(kUncountedNode);
    input = {classes, row_nodes, histogram_indices, {}, kClassCount};
    std::vector<uint64_t> row_counts = count_segment_rows(input, options.node_count);
    for (uint64_t& row_count : row_counts) row_count *= options.shard_count;
    table_indices =
        assign_tables(row_counts, kClassCount, HistogramShape{1, kMaxBinCount}.get_stride(), kMaxCounterBytes);
    input.table_indices = table_indices;
    for (const ColumnOptions& column : kColumnOptions | std::views::reverse) {
      for (uint16_t& bin : bins)
        bin = random() % 100 < column.frequent_percent ? column.frequent_bin : random() % column.value_bin_count;
      bin_counts.insert(bin_counts.end(), column.column_count, column.value_bin_count + 1);
      while (columns.size() < bin_counts.size()) columns.emplace_back(bins, bin_counts.back());
    }
  }

  [[nodiscard]] double get_bytes_per_bin() const {
    size_t size_bytes = 0;
    for (const PackedColumn& column : columns) size_bytes += column.bytes.size();
    return static_cast<double>(size_bytes) / kColumnCount / kRowCount;
  }

  std::mt19937_64 random{1};
  std::vector<uint16_t> bins = std::vector<uint16_t>(kRowCount);  // Of the last column.
  std::vector<uint8_t> classes = std::vector<uint8_t>(kRowCount);
  std::vector<uint32_t> row_nodes = std::vector<uint32_t>(kRowCount);
  std::vector<uint32_t> histogram_indices;
  std::vector<uint16_t> table_indices;
  SegmentInput input;
  std::vector<uint32_t> bin_counts;
  std::deque<PackedColumn> columns;
};

// An item is a cell, counted or not. The time includes unpacking, selection and encoding.
void measure_counting(benchmark::State& state, const ShardOptions& options) {
  const Shard shard(options);
  std::vector<RowSegments> shard_segments;
  while (shard_segments.size() < options.shard_count) shard_segments.push_back(build_segments(shard.input));
  const HardwareLimit limit{options.counted_percent / 100.0, shard.get_bytes_per_bin(), "1 increment a counted cell"};
  run_against_limit(state, options.shard_count * kColumnCount * kRowCount, limit, [&] {
    for (size_t column = 0; column < kColumnCount; ++column) {
      TileCounter counter(std::array{shard.bin_counts[column]}, kMaxCounterBytes, CountCode::kRice);
      for (const RowSegments& segments : shard_segments) {
        counter.add_shard(segments, &segments == &shard_segments.back(), [&](size_t, const ColumnConsumer& consumer) {
          pass_packed_column(shard.columns[column].view, kRowCount, segments,
                             options.is_streamed ? ColumnConsumer{consumer.consume_bins} : consumer);
        });
      }
    }
  });
}

// An item is a row.
void measure_segments(benchmark::State& state, const ShardOptions& options) {
  const Shard shard(options);
  run_against_limit(state, kRowCount, {options.counted_percent / 100.0, 6, "1 increment a counted row"},
                    [&] { build_segments(shard.input); });
}

void measure_packing(benchmark::State& state) {
  const Shard shard({});
  const size_t size_bytes = get_bin_column_size(kRowCount, kMaxBinCount);
  std::vector<std::byte> bytes(kColumnCount * size_bytes);
  run_against_limit(state, kColumnCount * kRowCount, {0, shard.get_bytes_per_bin(), "memory"}, [&] {
    for (size_t column = 0; column < kColumnCount; ++column) {
      BinColumnWriter writer(kMaxBinCount, std::span(bytes).subspan(column * size_bytes, size_bytes));
      writer.append_bins(shard.bins);
      writer.finish_column();
    }
  });
}

void measure_fingerprint(benchmark::State& state) {
  constexpr size_t kBatchSize = 8;
  const Shard shard({});
  std::vector<FingerprintColumn> columns;
  columns.reserve(shard.columns.size());
  for (const PackedColumn& column : shard.columns) columns.push_back({0x9E3779B97F4A7C15, column.view});
  std::vector<uint64_t> row_sums(kRowCount);
  run_against_limit(state, kColumnCount * kRowCount, {0, shard.get_bytes_per_bin() + 1, "memory"}, [&] {
    for (size_t first = 0; first < kColumnCount; first += kBatchSize) {
      add_fingerprint_columns(std::span(columns).subspan(first, kBatchSize), 0, row_sums);
    }
  });
}

// The bins are in the L1 cache, as in a pass, and the anchors are not.
void measure_column_sums(benchmark::State& state) {
  const Shard shard({});
  const std::span<const uint16_t> bins = std::span(shard.bins).first(kChunkRowCount);
  constexpr size_t kSummedRowCount = kRowCount / kChunkRowCount * kChunkRowCount;
  run_against_limit(state, kSummedRowCount, {0, sizeof(uint16_t), "memory"}, [&] {
    for (size_t row = 0; row < kSummedRowCount; row += kChunkRowCount)
      benchmark::DoNotOptimize(sum_cell_hashes(bins, &shard.bins[row]));
  });
}

[[maybe_unused]] const bool kIsRegistered = [] {
  const std::pair<std::string, ShardOptions> cases[] = {{"root", {}},
                                                        {"level_1", {1, 35}},
                                                        {"level_3", {4, 35}},
                                                        {"level_5", {16, 35}},
                                                        {"repair", {8, 5}},
                                                        {"32_leaves", {32}},
                                                        {"32_leaves_filtered", {32, 80}},
                                                        {"root_file_order", {1, 100, false}},
                                                        {"32_leaves_file_order", {32, 100, false}}};
  for (const auto& [name, options] : cases) {
    register_for_targets("count/" + name, [options](benchmark::State& state) { measure_counting(state, options); });
    register_for_targets("segments/" + name, [options](benchmark::State& state) { measure_segments(state, options); });
  }
  for (const bool is_streamed : {false, true}) {
    register_for_targets(is_streamed ? "count/32_leaves_40_streamed_shards" : "count/32_leaves_40_shards",
                         [=](benchmark::State& state) { measure_counting(state, {32, 100, true, 40, is_streamed}); });
  }
  register_for_targets("pack", measure_packing);
  register_for_targets("fingerprint/row_sums", measure_fingerprint);
  register_for_targets("fingerprint/column_sums", measure_column_sums);
  return true;
}();

}  // namespace
}  // namespace exactsplit
