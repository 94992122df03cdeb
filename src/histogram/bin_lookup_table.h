#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace exactsplit {

// The lookup structure of NumericBinner (journal/binning.md).
//
// The key of a float32 is its magnitude bits, negated if its sign is set, so keys sort as values do. The threshold of
// an edge is the key of the greatest float32 that does not exceed it. A float32's bin is the number of thresholds below
// its key. The keys are cut into 16 intervals, and each interval into cells of one power-of-two width:
//
//   key       = clamp(key, min_key, max_key)
//   parameter = interval_parameters[number of pivots below key]
//   sum       = cells[((key >> (parameter & 31)) + (parameter >> 5)) mod 2^27] + key
//   bin       = (sum mod 2^31) >> bin_shift
//
// The addition carries into the bin exactly if the key exceeds the cell's threshold. Bit 31 of the sum marks a cell
// with several thresholds, for which `bin` is only a lower bound.
struct BinLookupTable {
  static constexpr size_t kIntervalCount = 16;
  static constexpr int kParameterShiftBits = 5;

  std::span<const double> edges;
  // A binary search tree with the root at index 1, padded so that a whole vector can be loaded at each level.
  std::array<int32_t, 2 * kIntervalCount> pivot_tree{};
  std::array<int32_t, kIntervalCount> interval_parameters{};
  // Empty if the pivots are the thresholds, so that the interval is the bin.
  std::vector<uint32_t> cells;
  int32_t min_key = 0;
  int32_t max_key = 0;
  int bin_shift = 0;
  uint32_t max_cell_threshold_count = 0;
};

// `edges` are as NumericBinner requires.
BinLookupTable build_bin_lookup_table(std::span<const double> edges);

}  // namespace exactsplit
