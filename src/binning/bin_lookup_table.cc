#include "binning/bin_lookup_table.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <limits>
#include <numeric>
#include <utility>

#include "binning/cell_grid.h"
#include "binning/float_key.h"

namespace exactsplit {
namespace {

constexpr size_t kIntervalCount = BinLookupTable::kIntervalCount;
constexpr int kKeyBits = 32;

// Maps a path in the pivot tree to its interval, and back.
constexpr std::array<int32_t, kIntervalCount> kReversedBits = {0, 8, 4, 12, 2, 10, 6, 14, 1, 9, 5, 13, 3, 11, 7, 15};

// Moves the nonzero thresholds toward zero by the returned distance.
int32_t remove_zero_gap(std::span<int32_t> thresholds) {
  constexpr int32_t kRemainingGap = 1 << 20;  // Zero is often frequent, so it keeps a cell of its own.
  int32_t min_magnitude = std::numeric_limits<int32_t>::max();
  for (const int32_t threshold : thresholds) {
    min_magnitude = std::min(min_magnitude, threshold == 0 ? std::numeric_limits<int32_t>::max() : std::abs(threshold));
  }
  const int32_t gap = std::max(min_magnitude - kRemainingGap, 0);
  for (int32_t& threshold : thresholds) threshold = subtract_zero_gap(threshold, gap);
  return gap;
}

void set_pivots(std::span<const int32_t> pivots, BinLookupTable& table) {
  for (size_t level_size = 1; level_size < kIntervalCount; level_size *= 2) {
    for (size_t path = 0; path < level_size; ++path) {
      const size_t rank = kReversedBits[path + level_size] - 1;
      table.pivot_tree[level_size + path] = rank < pivots.size() ? pivots[rank] : std::numeric_limits<int32_t>::max();
    }
  }
}

// Makes the thresholds, of which there are fewer than 2 * kIntervalCount, the pivots of all five levels.
void build_complete_tree(Thresholds thresholds, BinLookupTable& table) {
  const auto get_threshold = [&](size_t index) {
    return index < thresholds.size() ? thresholds[index] : std::numeric_limits<int32_t>::max();
  };
  std::array<int32_t, kIntervalCount> pivots{};
  for (size_t interval = 0; interval < kIntervalCount; ++interval) {
    pivots[interval] = get_threshold(2 * interval + 1);
    table.pivot_tree[kIntervalCount + kReversedBits[interval]] = get_threshold(2 * interval);
    table.path_parameters[kReversedBits[interval]] = static_cast<int32_t>(2 * interval);
  }
  set_pivots(pivots, table);
}

// Makes each of `cells`, which are zero, yield the number of thresholds below its first key.
void fill_cells(const CellGrid grid, int bin_shift, std::span<uint32_t> cells) {
  for (const int32_t threshold : grid.thresholds) cells[grid.get_cell(threshold)] += uint32_t{1} << bin_shift;
  const uint32_t first_cell_key = static_cast<uint32_t>(grid.first_key >> grid.shift) << grid.shift;
  uint32_t entry = (grid.first_bin << bin_shift) - first_cell_key;
  for (uint32_t& cell : cells) entry += std::exchange(cell, entry) - (uint32_t{1} << grid.shift);
}

// Appends the cells of `grid` to the table, and the subgrids that they need to `subgrids`. Returns its parameter.
uint32_t append_cells(const CellGrid grid, BinLookupTable& table, std::vector<CellGrid>& subgrids) {
  const int bin_shift = table.bin_shift;
  const auto first_cell = static_cast<uint32_t>(table.cells.size());
  table.cells.resize(first_cell + grid.get_cell_count());
  const std::span<uint32_t> cells = std::span(table.cells).subspan(first_cell);
  fill_cells(grid, bin_shift, cells);
  for (uint32_t begin = 0, end = 1; begin < grid.thresholds.size(); begin = end++) {
    const size_t cell = grid.get_cell(grid.thresholds[begin]);
    while (end < grid.thresholds.size() && grid.get_cell(grid.thresholds[end]) == cell) ++end;
    const uint32_t bin = grid.first_bin + begin;
    if (end - begin > 1 && grid.shift > 0) {
      cells[cell] += (table.get_missing_bin() + 1 + subgrids.size() - bin) << bin_shift;
      subgrids.push_back(create_subgrid(grid.thresholds.subspan(begin, end - begin), bin));
      continue;
    }
    cells[cell] = ((bin + 1) << bin_shift) - 1 - grid.thresholds[begin];
    if (end - begin > 1) table.max_equal_threshold_count = std::max(table.max_equal_threshold_count, end - begin);
  }
  return pack_cell_parameter(grid.shift, first_cell - (grid.first_key >> grid.shift));
}

// Appends the cells of the intervals' `grids` and of all subgrids.
void append_all_cells(std::span<const CellGrid> grids, BinLookupTable& table) {
  table.cells.reserve(std::transform_reduce(grids.begin(), grids.end(), size_t{1}, std::plus(),
                                            std::mem_fn(&CellGrid::get_cell_count)));
  table.cells.push_back(table.get_missing_bin() << table.bin_shift);
  std::vector<CellGrid> subgrids;
  for (size_t index = 0; index < grids.size(); ++index) {
    const size_t path = table.interval_shift ? (grids[index].first_key >> *table.interval_shift) & (kIntervalCount - 1)
                                             : kReversedBits[index];
    table.path_parameters[path] = append_cells(grids[index], table, subgrids);
  }
  while (table.subgrid_parameters.size() < subgrids.size()) {
    const CellGrid grid = subgrids[table.subgrid_parameters.size()];
    table.subgrid_min_keys.push_back(grid.first_key);
    table.subgrid_max_keys.push_back(grid.last_key);
    table.subgrid_parameters.push_back(append_cells(grid, table, subgrids));
  }
  table.cells.shrink_to_fit();
}

void build_cells(std::span<int32_t> thresholds, BinLookupTable& table) {
  table.zero_gap = remove_zero_gap(thresholds);
  table.min_key = thresholds.front();
  table.max_key = thresholds.back() + 1;
  table.bin_shift = kKeyBits - std::bit_width(2 * thresholds.size());
  const IntervalGrids intervals = select_interval_grids(thresholds, table.bin_shift);
  table.interval_shift = intervals.interval_shift;
  std::vector<int32_t> pivots(intervals.grids.size());
  std::ranges::transform(intervals.grids, pivots.begin(), &CellGrid::last_key);
  set_pivots(pivots, table);
  append_all_cells(intervals.grids, table);
}

}  // namespace

BinLookupTable build_bin_lookup_table(std::span<const double> edges) {
  std::vector<int32_t> thresholds(edges.size());
  std::ranges::transform(edges, thresholds.begin(), round_down_to_float_key);
  BinLookupTable table{edges};
  if (thresholds.size() < 2 * kIntervalCount && std::ranges::adjacent_find(thresholds) == thresholds.end()) {
    build_complete_tree(thresholds, table);
  } else {
    build_cells(thresholds, table);
  }
  return table;
}

void search_edges(const BinLookupTable& table, std::span<const int32_t> indices, const double* values, uint16_t* bins) {
  // The binary searches of a group advance together and without branches, so that their loads overlap.
  constexpr size_t kGroupSize = 8;
  const std::span<const double> edges = table.edges;
  const size_t window_size = std::min<size_t>(table.max_equal_threshold_count, edges.size());
  for (size_t first = 0; first < indices.size(); first += kGroupSize) {
    const auto get_index = [&](size_t member) { return indices[std::min(first + member, indices.size() - 1)]; };
    std::array<double, kGroupSize> group_values;
    std::array<size_t, kGroupSize> group_bins;
    for (size_t member = 0; member < kGroupSize; ++member) {
      group_values[member] = values[get_index(member)];
      group_bins[member] = std::min<size_t>(bins[get_index(member)], edges.size() - window_size);
    }
    for (size_t candidate_count = window_size + 1; candidate_count > 1; candidate_count -= candidate_count / 2) {
      const size_t step = candidate_count / 2;
      for (size_t member = 0; member < kGroupSize; ++member) {
        group_bins[member] += step & -static_cast<size_t>(edges[group_bins[member] + step - 1] < group_values[member]);
      }
    }
    for (size_t member = 0; member < kGroupSize; ++member) bins[get_index(member)] = group_bins[member];
  }
}

}  // namespace exactsplit
