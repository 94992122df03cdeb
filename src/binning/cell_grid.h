#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

// Chooses the intervals and cell widths of a BinLookupTable. The choice affects only speed and memory. All functions
// are thread-safe.
namespace exactsplit {

// At least two ascending keys, unless they are those of one CellGrid.
using Thresholds = std::span<const int32_t>;

inline uint32_t get_key_distance(int32_t low, int32_t high) { return static_cast<uint32_t>(high) - low; }

// The cells of one interval or subgrid, each 2^shift keys wide.
struct CellGrid {
  int32_t first_key = 0;
  int32_t last_key = 0;
  int shift = 0;
  uint32_t first_bin = 0;
  Thresholds thresholds;

  [[nodiscard]] size_t get_cell(int32_t key) const { return get_key_distance(first_key >> shift, key >> shift); }
  [[nodiscard]] size_t get_cell_count() const { return get_cell(last_key) + 1; }
};

struct IntervalGrids {
  std::vector<CellGrid> grids;
  std::optional<int> interval_shift;  // Set if the intervals are aligned and 2^interval_shift keys wide.
};

// Divides the keys from the first threshold to the last plus 1. No cell is wider than 2^max_shift keys.
IntervalGrids select_interval_grids(Thresholds thresholds, int max_shift);

// Returns a grid that separates the first of `thresholds` from the last, or has the shift 0.
CellGrid create_subgrid(Thresholds thresholds, uint32_t first_bin);

}  // namespace exactsplit
