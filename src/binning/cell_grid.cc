#include "binning/cell_grid.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <limits>

#include "binning/bin_lookup_table.h"

namespace exactsplit {
namespace {

constexpr int kGridKeyBits = 32;
// The number of table cells that is worth spending to separate two adjacent thresholds.
constexpr float kCollisionCost = 128;
// The same for halving the cell in which they still collide, so that fewer values need a second subgrid.
constexpr float kCollisionBitCost = 1;
// The cost, in cells, that is worth paying for intervals that need no search.
constexpr float kMaxEqualWidthCostPerThreshold = 12;
// The number of equal groups of thresholds from which the intervals are merged.
constexpr size_t kInitialGroupCount = 48;
constexpr size_t kMaxSubgridCellsPerThreshold = 6;

// The keys above the previous interval, up to thresholds[last_index].
struct Interval {
  size_t last_index = 0;
  std::array<float, kGridKeyBits> costs{};  // Cells plus collision costs, by log2 of the cell width.
  float least_cost = 0;

  [[nodiscard]] int find_best_shift() const { return std::ranges::min_element(costs) - costs.begin(); }
};

Interval compute_costs(Thresholds thresholds, uint32_t key_count, int max_shift) {
  // Two keys share a cell if the shift removes their highest differing bit.
  std::array<uint32_t, kGridKeyBits + 1> new_collisions{};
  for (size_t index = 0; index + 1 < thresholds.size(); ++index) {
    ++new_collisions[std::bit_width(static_cast<uint32_t>(thresholds[index] ^ thresholds[index + 1]))];
  }
  Interval interval;
  interval.costs.fill(std::numeric_limits<float>::infinity());
  auto cell_count = static_cast<float>(key_count);
  uint32_t collision_count = 0;
  uint32_t collision_bit_count = 0;
  for (int shift = 0; shift <= max_shift; ++shift, cell_count /= 2) {
    collision_bit_count += collision_count;
    collision_count += new_collisions[shift];
    interval.costs[shift] = cell_count + kCollisionCost * static_cast<float>(collision_count) +
                            kCollisionBitCost * static_cast<float>(collision_bit_count);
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
      const Thresholds group = thresholds.subspan(first, std::min(end, last) - first + 1);
      intervals.push_back(compute_costs(group, get_key_distance(group.front(), group.back()), max_shift));
      first = intervals.back().last_index = std::min(end, last);
    }
  }
  return intervals;
}

// Merges the adjacent intervals whose merge costs least, until at most BinLookupTable::kIntervalCount remain.
std::vector<Interval> select_intervals(Thresholds thresholds, int max_shift) {
  std::vector<Interval> intervals = create_initial_intervals(thresholds, max_shift);
  const auto compute_merge_cost = [&](size_t index) {
    const Interval& low = intervals[index];
    const Interval& high = intervals[index + 1];
    return merge_intervals(low, high).least_cost - low.least_cost - high.least_cost;
  };
  std::vector<float> merge_costs(intervals.size() - 1);
  for (size_t index = 0; index < merge_costs.size(); ++index) merge_costs[index] = compute_merge_cost(index);
  while (intervals.size() > BinLookupTable::kIntervalCount) {
    const size_t index = std::ranges::min_element(merge_costs) - merge_costs.begin();
    intervals[index] = merge_intervals(intervals[index], intervals[index + 1]);
    intervals.erase(intervals.begin() + index + 1);
    merge_costs.erase(merge_costs.begin() + index);
    if (index > 0) merge_costs[index - 1] = compute_merge_cost(index - 1);
    if (index < merge_costs.size()) merge_costs[index] = compute_merge_cost(index);
  }
  return intervals;
}

// Returns the grid of the keys that follow `grids`, up to `last_key`, without its shift.
CellGrid create_next_grid(std::span<const CellGrid> grids, Thresholds thresholds, int32_t last_key) {
  const int32_t first_key = grids.empty() ? thresholds.front() : grids.back().last_key + 1;
  const auto begin = std::ranges::lower_bound(thresholds, first_key);
  return {.first_key = first_key,
          .last_key = last_key,
          .first_bin = static_cast<uint32_t>(begin - thresholds.begin()),
          .thresholds = {begin, std::ranges::upper_bound(thresholds, last_key)}};
}

// Returns nothing if the thresholds are too uneven for intervals of equal width.
std::optional<IntervalGrids> create_equal_width_grids(Thresholds thresholds, int max_shift) {
  CellGrid intervals{.first_key = thresholds.front(), .last_key = thresholds.back() + 1};
  while (intervals.get_cell_count() > BinLookupTable::kIntervalCount) ++intervals.shift;
  std::vector<CellGrid> grids;
  float cost = 0;
  for (int32_t key = intervals.first_key; key <= intervals.last_key; key = grids.back().last_key + 1) {
    CellGrid grid =
        create_next_grid(grids, thresholds, std::min(key | ((1 << intervals.shift) - 1), intervals.last_key));
    const Interval interval = compute_costs(grid.thresholds, get_key_distance(key, grid.last_key), max_shift);
    grid.shift = interval.find_best_shift();
    cost += interval.least_cost;
    grids.push_back(grid);
  }
  if (cost > kMaxEqualWidthCostPerThreshold * static_cast<float>(thresholds.size())) return std::nullopt;
  return IntervalGrids{std::move(grids), intervals.shift};
}

}  // namespace

IntervalGrids select_interval_grids(Thresholds thresholds, int max_shift) {
  if (auto equal_width_grids = create_equal_width_grids(thresholds, max_shift)) return std::move(*equal_width_grids);
  std::vector<CellGrid> grids;
  for (const Interval& interval : select_intervals(thresholds, max_shift)) {
    const int32_t last_threshold = thresholds[interval.last_index];
    // Distinct float64 edges may have equal thresholds, which all belong to one interval.
    if (!grids.empty() && last_threshold <= grids.back().last_key) continue;
    grids.push_back(
        create_next_grid(grids, thresholds, last_threshold + (last_threshold == thresholds.back() ? 1 : 0)));
    grids.back().shift = interval.find_best_shift();
  }
  return {std::move(grids), std::nullopt};
}

CellGrid create_subgrid(Thresholds thresholds, uint32_t first_bin) {
  const uint32_t width = get_key_distance(thresholds.front(), thresholds.back());
  return {.first_key = thresholds.front(),
          .last_key = thresholds.back() + 1,
          .shift = static_cast<int>(std::bit_width(width / (kMaxSubgridCellsPerThreshold * thresholds.size()))),
          .first_bin = first_bin,
          .thresholds = thresholds};
}

}  // namespace exactsplit
