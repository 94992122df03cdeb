#include <hwy/aligned_allocator.h>

#include <algorithm>
#include <optional>
#include <random>
#include <vector>

#include "counting/bin_permuter.h"
#include "counting/counting.h"
#include "counting/fingerprint.h"
#include "counting/interleaved_columns.h"
#include "micro/roofline.h"
#include "micro/simd_targets.h"

namespace exactsplit {
namespace {

constexpr uint32_t kClassCount = 16;

struct ShardOptions {
  size_t row_count = 2'000'000;
  uint32_t bin_count = 4097;
  uint32_t frequent_percent = 0;  // The share of the rows that one bin holds.
  int level = 0;
  bool is_coarse = false;
};

// A shard with 8 uneven treatments and 10% positive labels, whose columns together exceed the caches.
// The left child of each node has 40% of its rows.
struct Shard {
  explicit Shard(const ShardOptions& shard_options)
      : options(shard_options), order(generate_classes(), kClassCount), partition(options.row_count) {
    for (uint32_t node_id = 1; node_id < 1U << options.level; ++node_id) {
      partition.split_node(node_id, {0, 39}, generate_bins(partition.get_positions(node_id).size(), 100, 0), 101);
    }
    for (uint32_t node_id = 1U << options.level; node_id < 2U << options.level; node_id += 2)
      node_ids.push_back(node_id);
    bins = generate_bins(options.row_count, options.bin_count, options.frequent_percent);
    hwy::AlignedVector<std::byte> packed(get_bin_column_size(options.row_count, options.bin_count));
    pack_bin_column(bins, options.bin_count, packed);
    packed_columns.assign(128'000'000 / options.row_count, packed);
    for (const auto& bytes : packed_columns) columns.push_back(view_packed_bins(bytes, bins.size(), options.bin_count));
  }

  std::vector<uint8_t> generate_classes() {
    std::vector<uint8_t> classes(options.row_count);
    for (uint8_t& class_index : classes) class_index = 2 * (random() % 11 % 8) + (random() % 10 == 0 ? 1 : 0);
    return classes;
  }

  std::vector<uint16_t> generate_bins(size_t row_count, uint32_t bin_count, uint32_t frequent_percent) {
    std::vector<uint16_t> result(row_count);
    for (uint16_t& bin : result) bin = random() % 100 < frequent_percent ? 1 : random() % bin_count;
    return result;
  }

  [[nodiscard]] double get_bytes_per_bin() const { return columns.front().bit_width / 8.0; }

  ShardOptions options;
  std::mt19937_64 random{1};
  RowOrder order;
  RowPartition partition;
  std::vector<uint32_t> node_ids;
  std::vector<uint16_t> bins;
  std::vector<hwy::AlignedVector<std::byte>> packed_columns;
  std::vector<BinColumnView> columns;
};

// An item is a counted cell. The time includes encoding.
void measure_counting(benchmark::State& state, const ShardOptions& options) {
  const Shard shard(options);
  const RowLists lists(shard.order, shard.partition, shard.node_ids);
  const double counted_share = static_cast<double>(lists.get_position_count()) / static_cast<double>(options.row_count);
  std::optional<CoarseBinMap> coarse_map;
  if (options.is_coarse)
    coarse_map.emplace(options.bin_count, 256, std::vector<uint16_t>(options.frequent_percent > 0 ? 1 : 0, 1));
  Bytes output;
  run_against_limit(state, lists.get_position_count() * shard.columns.size(),
                    {1, shard.get_bytes_per_bin() / counted_share, "1 increment a cycle"}, [&] {
                      for (const BinColumnView& column : shard.columns) {
                        output.clear();
                        count_column(column, lists, output, coarse_map ? &*coarse_map : nullptr);
                      }
                    });
  state.counters["bytes"] = static_cast<double>(output.size());
}

void measure_interleaved_counting(benchmark::State& state, const ShardOptions& options) {
  const Shard shard(options);
  const RowLists lists(shard.order, shard.partition, shard.node_ids);
  const CoarseBinMap coarse_map(options.bin_count, kMaxInterleavedBinCount, {});
  const InterleavingInput input{shard.columns.front(), &coarse_map};
  std::vector groups(shard.columns.size(), std::vector<uint32_t>(options.row_count));
  for (std::vector<uint32_t>& words : groups) interleave_columns({input, input, input, input}, words);
  const uint32_t bin_count = coarse_map.get_coarse_bin_count();
  const double bytes_per_cell =
      static_cast<double>(options.row_count) / static_cast<double>(lists.get_position_count());
  Bytes output;
  run_against_limit(state, lists.get_position_count() * groups.size() * kInterleavedColumnCount,
                    {1, bytes_per_cell, "1 increment a cycle"}, [&] {
                      for (const std::vector<uint32_t>& words : groups) {
                        output.clear();
                        count_interleaved_columns(words, {bin_count, bin_count, bin_count, bin_count}, lists, output);
                      }
                    });
}

void measure_listed_counting(benchmark::State& state) {
  const Shard shard({.level = 5});
  const RowLists lists(shard.order, shard.partition, shard.node_ids);
  const auto bins = std::span(shard.bins).first(lists.get_position_count());
  run_against_limit(state, bins.size(), {1, 0, "1 increment a cycle"}, [&] {
    Bytes output;
    count_listed_bins(bins, shard.options.bin_count, lists, output);
  });
}

void measure_packing(benchmark::State& state, bool is_permuted) {
  Shard shard({});
  std::vector<uint16_t> position_bins = shard.bins;
  const HardwareLimit limit{is_permuted ? 0.5 : 0, 2 * shard.get_bytes_per_bin(),
                            is_permuted ? "2 stores a cycle" : "DRAM read and write"};
  run_against_limit(state, shard.bins.size() * shard.columns.size(), limit, [&] {
    for (auto& bytes : shard.packed_columns) {
      if (is_permuted) {
        BinPermuter(shard.order, shard.bins.size(), position_bins)
            .append_rows(shard.bins.size(), [&](size_t /*index*/, std::span<uint16_t> bins) {
              std::copy_n(shard.bins.begin(), bins.size(), bins.begin());
            });
      }
      benchmark::DoNotOptimize(pack_bin_column(position_bins, shard.options.bin_count, bytes));
    }
  });
}

void measure_partitioning(benchmark::State& state) {
  const Shard shard({});
  std::vector<uint16_t> node_bins(shard.bins.size());
  run_against_limit(state, shard.bins.size(), {1, 0, "2 stores a row"}, [&] {
    RowPartition partition = shard.partition;
    gather_ascending_bins(shard.columns.front(), partition.get_positions(1), node_bins);
    partition.split_node(1, {0, 1638}, node_bins, shard.options.bin_count);
    benchmark::DoNotOptimize(RowLists(shard.order, partition, std::array{2U}));
  });
}

void measure_fingerprint(benchmark::State& state, size_t columns_per_call) {
  const Shard shard({});
  std::vector<FingerprintColumn> columns(shard.columns.size());
  for (size_t index = 0; index < columns.size(); ++index) {
    columns[index] = {compute_fingerprint_key(std::to_string(index)), shard.columns[index]};
  }
  std::vector<uint64_t> row_sums(shard.bins.size());
  const double bytes_per_cell = shard.get_bytes_per_bin() + sizeof(uint64_t) / static_cast<double>(columns_per_call);
  run_against_limit(state, row_sums.size() * columns.size(), {0, bytes_per_cell, "DRAM: bins and row sums"}, [&] {
    for (size_t first = 0; first < columns.size(); first += columns_per_call) {
      add_fingerprint_columns(std::span(columns).subspan(first, columns_per_call), 0, row_sums);
    }
  });
}

void register_counting(const std::string& name, const ShardOptions& options) {
  register_for_targets(fmt::format("count/{}/level_{}", name, options.level),
                       [=](auto& state) { measure_counting(state, options); });
}

const bool kIsRegistered = [] {
  for (const int level : {0, 1, 2, 3, 4, 5, 10}) register_counting("2M_rows", {.level = level});
  for (const int level : {0, 1, 3, 5}) register_counting("125k_rows", {.row_count = 125'000, .level = level});
  for (const int level : {1, 2, 3, 4, 5, 10}) register_counting("2M_rows_coarse", {.level = level, .is_coarse = true});
  register_counting("125k_rows_coarse", {.row_count = 125'000, .level = 5, .is_coarse = true});
  register_counting("30_percent_in_one_coarse_bin", {.frequent_percent = 30, .level = 3, .is_coarse = true});
  for (const int level : {1, 2, 3, 4, 5}) {
    register_for_targets(fmt::format("count/2M_rows_interleaved/level_{}", level),
                         [=](auto& state) { measure_interleaved_counting(state, {.level = level}); });
  }
  for (const uint32_t percent : {5, 30, 95}) {
    for (const int level : {0, 5}) {
      register_counting(fmt::format("{}_percent_in_one_bin", percent), {.frequent_percent = percent, .level = level});
    }
  }
  for (const uint32_t bin_count : {2, 8, 16, 32, 64, 257, 1025, 65536}) {
    for (const int level : {0, 1, 5}) {
      register_counting(fmt::format("{}_bins", bin_count), {.bin_count = bin_count, .level = level});
    }
  }
  register_for_targets("count/listed/level_5", measure_listed_counting);
  register_for_targets("pack", [](auto& state) { measure_packing(state, false); });
  register_for_targets("permute_and_pack", [](auto& state) { measure_packing(state, true); });
  register_for_targets("partition_and_list", measure_partitioning);
  for (const size_t column_count : {1, 8, 32}) {
    register_for_targets(fmt::format("fingerprint/{}_columns", column_count),
                         [=](auto& state) { measure_fingerprint(state, column_count); });
  }
  return true;
}();

}  // namespace
}  // namespace exactsplit
