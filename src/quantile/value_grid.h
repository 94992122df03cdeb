#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "common/bytes.h"
#include "quantile/quantile_histogram.h"
#include "quantile/quantile_keys.h"

namespace exactsplit {

// A monotone map from values to cells of about equal mass, which needs no table in memory. A value is rounded down to
// a float32, whose key is the bits of its magnitude, negated if it is negative. Then:
//
//   key     = clamp(sign(key) * max(|key| - zero_gap, 0), min_key, max_key)
//   segment = (key >> segment_shift) mod 16
//   cell    = (key >> cell_shifts[segment]) + cell_offsets[segment]
//
// The cell of frequent_value is split in three: a value that equals it adds 1 to its cell, and a greater one adds 2.
struct ValueGrid {
  static constexpr int kSegmentCount = 16;
  static constexpr size_t kMaxCellCount = size_t{1} << 20;

  float frequent_value = 0;
  int32_t zero_gap = 0;
  int32_t min_key = 0;
  int32_t max_key = 0;
  int segment_shift = 0;
  std::array<int32_t, kSegmentCount> cell_shifts{};
  std::array<int32_t, kSegmentCount> cell_offsets{};
  std::array<uint32_t, kSegmentCount + 1> first_cells{};  // Of the segments in ascending order, before the split.
  uint32_t frequent_cell = 0;

  [[nodiscard]] size_t get_cell_count() const { return first_cells.back() + 2; }

  // Returns the keys of a cell that is not empty, in a column whose keys are multiples of 2^unit_shift.
  [[nodiscard]] KeyInterval get_cell_keys(uint32_t cell, int unit_shift) const;
};

// Returns the number of cells whose cost, for `value_count` values, equals the cost of sorting those that share a cell
// with one of `target_count` targets.
size_t choose_cell_count(uint64_t value_count, uint64_t target_count);

// Returns a grid of about `cell_count` cells for values like the distinct keys `sample`. The sample affects only speed.
ValueGrid fit_value_grid(std::span<const KeyHistogram::Bucket> sample, size_t cell_count);

void write_value_grid(const ValueGrid& grid, ByteWriter& writer);

// Throws kInternal if the grid is malformed.
ValueGrid read_value_grid(ByteReader& reader);

}  // namespace exactsplit
