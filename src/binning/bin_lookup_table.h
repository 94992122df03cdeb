#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace exactsplit {

// The lookup structure of NumericBinner (journal/binning.md).
//
// The threshold of an edge is its round_down_to_float_key. A float32's bin is the number of thresholds below its key.
// The keys are cut into 16 intervals, and each interval into cells of one power-of-two width:
//
//   key       = clamp(sign(key) * max(|key| - zero_gap, 1), min_key, max_key)
//   path      = (key >> interval_shift) mod 16, or for intervals of unequal width the path of key in pivot_tree
//   parameter = path_parameters[path]
//   cell      = ((key >> (parameter >> 27)) + parameter) mod 2^27
//   bin       = (cells[cell] + key) >> bin_shift
//
// The last addition carries into the bin exactly if the key exceeds the cell's threshold. NaN takes the key and the
// cell 0. A cell with several thresholds is divided into the narrower cells of a subgrid, recursively. Instead of a bin
// it yields the subgrid's index, plus the missing bin, plus 1.
struct BinLookupTable {
  static constexpr size_t kIntervalCount = 16;

  std::span<const double> edges;
  // A binary search tree. Bit i of a path is set if the key exceeds pivot_tree[2^i + the lower bits of the path].
  // Only a table without cells uses the fifth level.
  std::array<int32_t, 2 * kIntervalCount> pivot_tree{};
  std::array<int32_t, kIntervalCount> path_parameters{};
  // Empty if the pivots are the thresholds, so that the bin is the parameter plus the result of the fifth level.
  std::vector<uint32_t> cells;
  // What replaces min_key, max_key and the parameter in each subgrid.
  std::vector<uint32_t> subgrid_min_keys;
  std::vector<uint32_t> subgrid_max_keys;
  std::vector<uint32_t> subgrid_parameters;
  std::optional<int> interval_shift;
  int32_t zero_gap = 0;
  int32_t min_key = 0;
  int32_t max_key = 0;
  int bin_shift = 0;
  uint32_t max_equal_threshold_count = 1;

  [[nodiscard]] uint32_t get_missing_bin() const { return edges.size() + 1; }
};

// `edges` are as NumericBinner requires.
BinLookupTable build_bin_lookup_table(std::span<const double> edges);

// For each of `indices`, raises bins[index] to the bin of values[index], which exceeds it by at most
// max_equal_threshold_count.
void search_edges(const BinLookupTable& table, std::span<const int32_t> indices, const double* values, uint16_t* bins);

}  // namespace exactsplit
