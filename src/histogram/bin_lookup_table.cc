#include "histogram/bin_lookup_table.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <limits>
#include <utility>

namespace exactsplit {
namespace {

constexpr size_t kIntervalCount = BinLookupTable::kIntervalCount;
constexpr int kKeyBits = 32;
// The number of table cells that is worth spending to separate two adjacent thresholds.
constexpr float kCollisionCost = 128;
// The number of equal groups of thresholds from which the intervals are merged.
constexpr size_t kInitialGroupCount = 48;
constexpr size_t kMaxSubgridCellsPerThreshold = 6;

// Maps a path in the pivot tree to its interval, and back.
constexpr std::array<int32_t, kIntervalCount> kReversedBits = {0, 8, 4, 12, 2, 10, 6, 14, 1, 9, 5, 13, 3, 11, 7, 15};

using Thresholds = std::span<const int32_t>;

int32_t compute_threshold(double edge) {
  const auto nearest = static_cast<float>(edge);
  const auto bits = std::bit_cast<int32_t>(nearest);
  const int32_t magnitude = bits & std::numeric_limits<int32_t>::max();
  return (bits < 0 ? -magnitude : magnitude) - (nearest > edge ? 1 : 0);
}

uint32_t get_key_distance(int32_t low, int32_t high) { return static_cast<uint32_t>(high) - low; }

// The keys above the previous interval, up to thresholds[last_index].
struct Interval {
  size_t last_index = 0;
  std::array<float, kKeyBits> costs{};  // Cells plus collision costs, by log2 of the cell width.
  float least_cost = 0;

  [[nodiscard]] int find_best_shift() const { return std::ranges::min_element(costs) - costs.begin(); }
};

Interval create_interval(Thresholds thresholds, size_t first_index, size_t last_index, int max_shift) {
  // Two keys share a cell if the shift removes their highest differing bit.
  std::array<uint32_t, kKeyBits + 1> new_collisions{};
  for (size_t index = first_index; index < last_index; ++index) {
    ++new_collisions[std::bit_width(static_cast<uint32_t>(thresholds[index] ^ thresholds[index + 1]))];
  }
  Interval interval{last_index};
  interval.costs.fill(std::numeric_limits<float>::infinity());
  auto cell_count = static_cast<float>(get_key_distance(thresholds[first_index], thresholds[last_index]));
  uint32_t collision_count = 0;
  for (int shift = 0; shift <= max_shift; ++shift, cell_count /= 2) {
    collision_count += new_collisions[shift];
    interval.costs[shift] = cell_count + kCollisionCost * static_cast<float>(collision_count);
  }
  interval.least_cost = std::ranges::min(interval.costs);
  return interval;
}

Interval merge_intervals(const Interval& low, const Interval& high) {
  Interval merged{high.last_index};
  std::ranges::transform(low.costs, high.costs, merged.costs.begin(), std::plus());
  merged.least_cost = std::ranges::min(merged.costs);
  return merged;
}

// Returns equal groups of thresholds. A gap that dominates its group, such as the one around zero, is its own interval.
std::vector<Interval> create_initial_intervals(Thresholds thresholds, int max_shift) {
  std::vector<Interval> intervals;
  const size_t group_size = thresholds.size() / kInitialGroupCount + 1;
  for (size_t first = 0; first + 1 < thresholds.size();) {
    const size_t last = std::min(first + group_size, thresholds.size() - 1);
    uint64_t widest = 0;  // The width of the gap in the high half, and its index in the low half.
    for (size_t index = first; index < last; ++index) {
      widest = std::max(widest, uint64_t{get_key_distance(thresholds[index], thresholds[index + 1])} << 32 | index);
    }
    const bool is_dominant = (widest >> 32) > get_key_distance(thresholds[first], thresholds[last]) / 4;
    const size_t gap_index = is_dominant ? static_cast<uint32_t>(widest) : last;
    // An edge at zero has a wide gap on each side.
    for (const size_t end : {std::max<size_t>(gap_index, 1) - (is_dominant ? 1 : 0), gap_index + 2, last}) {
      if (std::min(end, last) <= first) continue;
      intervals.push_back(create_interval(thresholds, first, std::min(end, last), max_shift));
      first = intervals.back().last_index;
    }
  }
  return intervals;
}

// Merges the adjacent intervals whose merge costs least, until at most kIntervalCount remain.
std::vector<Interval> select_intervals(Thresholds thresholds, int max_shift) {
  std::vector<Interval> intervals = create_initial_intervals(thresholds, max_shift);
  const auto compute_merge_cost = [&](size_t index) {
    const Interval& low = intervals[index];
    const Interval& high = intervals[index + 1];
    return merge_intervals(low, high).least_cost - low.least_cost - high.least_cost;
  };
  std::vector<float> merge_costs(intervals.size() - 1);
  for (size_t index = 0; index < merge_costs.size(); ++index) merge_costs[index] = compute_merge_cost(index);
  while (intervals.size() > kIntervalCount) {
    const size_t index = std::ranges::min_element(merge_costs) - merge_costs.begin();
    intervals[index] = merge_intervals(intervals[index], intervals[index + 1]);
    intervals.erase(intervals.begin() + index + 1);
    merge_costs.erase(merge_costs.begin() + index);
    if (index > 0) merge_costs[index - 1] = compute_merge_cost(index - 1);
    if (index < merge_costs.size()) merge_costs[index] = compute_merge_cost(index);
  }
  return intervals;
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

// The cells of one interval or subgrid.
struct CellGrid {
  int32_t first_key = 0;
  int32_t last_key = 0;
  int shift = 0;
  uint32_t first_bin = 0;
  Thresholds thresholds;

  [[nodiscard]] size_t get_cell(int32_t key) const { return get_key_distance(first_key >> shift, key >> shift); }
  [[nodiscard]] size_t get_cell_count() const { return get_cell(last_key) + 1; }
};

CellGrid create_subgrid(Thresholds thresholds, uint32_t first_bin) {
  const uint32_t width = get_key_distance(thresholds.front(), thresholds.back());
  return {.first_key = thresholds.front(),
          .last_key = thresholds.back() + 1,
          .shift = static_cast<int>(std::bit_width(width / (kMaxSubgridCellsPerThreshold * thresholds.size()))),
          .first_bin = first_bin,
          .thresholds = thresholds};
}

// Makes each of `cells`, which are zero, yield the number of thresholds below its first key.
void fill_cells(const CellGrid grid, int bin_shift, std::span<uint32_t> cells) {
  for (const int32_t threshold : grid.thresholds) cells[grid.get_cell(threshold)] += uint32_t{1} << bin_shift;
  const uint32_t first_cell_key = static_cast<uint32_t>(grid.first_key >> grid.shift) << grid.shift;
  uint32_t entry = (grid.first_bin << bin_shift) - first_cell_key;
  for (uint32_t& cell : cells) entry += std::exchange(cell, entry) - (uint32_t{1} << grid.shift);
}

// Appends the cells of `grid` to the table, and the subgrids that they need to `subgrids`. Returns the cell offset.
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
  return first_cell - (grid.first_key >> grid.shift);
}

// Appends the cells of the intervals' `grids` and of all subgrids.
void append_all_cells(std::span<const CellGrid> grids, BinLookupTable& table) {
  constexpr uint32_t kCellIndexLimit = uint32_t{1} << BinLookupTable::kCellIndexBits;
  table.cells.push_back(table.get_missing_bin() << table.bin_shift);
  std::vector<CellGrid> subgrids;
  for (size_t index = 0; index < grids.size(); ++index) {
    const uint32_t cell_offset = append_cells(grids[index], table, subgrids);
    table.path_parameters[kReversedBits[index]] = grids[index].shift * kCellIndexLimit + cell_offset % kCellIndexLimit;
  }
  while (table.subgrids.size() < subgrids.size()) {
    const CellGrid grid = subgrids[table.subgrids.size()];
    const uint32_t cell_offset = append_cells(grid, table, subgrids);
    table.subgrids.push_back({grid.first_key, grid.last_key, grid.shift, cell_offset});
  }
  table.cells.shrink_to_fit();
}

void build_cells(Thresholds thresholds, BinLookupTable& table) {
  table.min_key = thresholds.front();
  table.max_key = thresholds.back() + 1;
  table.bin_shift = kKeyBits - std::bit_width(2 * thresholds.size());
  std::vector<CellGrid> grids;
  std::vector<int32_t> pivots;
  size_t cell_count = 1;
  uint32_t first_bin = 0;
  for (const Interval& interval : select_intervals(thresholds, table.bin_shift)) {
    // Distinct float64 edges may have equal thresholds, which all belong to one interval.
    const size_t end_bin = std::ranges::upper_bound(thresholds, thresholds[interval.last_index]) - thresholds.begin();
    if (end_bin == first_bin) continue;
    grids.push_back({.first_key = pivots.empty() ? table.min_key : pivots.back() + 1,
                     .last_key = end_bin == thresholds.size() ? table.max_key : thresholds[interval.last_index],
                     .shift = interval.find_best_shift(),
                     .first_bin = first_bin,
                     .thresholds = thresholds.subspan(first_bin, end_bin - first_bin)});
    pivots.push_back(grids.back().last_key);
    cell_count += grids.back().get_cell_count();
    first_bin = end_bin;
  }
  set_pivots(pivots, table);
  table.cells.reserve(cell_count);
  append_all_cells(grids, table);
}

}  // namespace

BinLookupTable build_bin_lookup_table(std::span<const double> edges) {
  std::vector<int32_t> thresholds(edges.size());
  std::ranges::transform(edges, thresholds.begin(), compute_threshold);
  BinLookupTable table{edges};
  if (thresholds.size() < 2 * kIntervalCount && std::ranges::adjacent_find(thresholds) == thresholds.end()) {
    build_complete_tree(thresholds, table);
  } else {
    build_cells(thresholds, table);
  }
  return table;
}

void search_subgrids(const BinLookupTable& table, std::span<const int32_t> indices, const int32_t* keys,
                     const int32_t* cell_indices, uint16_t* bins) {
  const uint32_t first_subgrid_code = table.get_missing_bin() + 1;
  for (const int32_t index : indices) {
    int32_t key = keys[index];
    uint32_t bin = (table.cells[cell_indices[index]] + key) >> table.bin_shift;
    while (bin >= first_subgrid_code) {
      const BinLookupTable::Subgrid grid = table.subgrids[bin - first_subgrid_code];
      key = std::min(std::max(key, grid.first_key), grid.last_key);
      bin = (table.cells[(key >> grid.shift) + grid.cell_offset] + key) >> table.bin_shift;
    }
    bins[index] = bin;
  }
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
