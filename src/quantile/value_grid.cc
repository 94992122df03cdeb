#include "quantile/value_grid.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <vector>

#include "binning/float_key.h"

namespace exactsplit {
namespace {

constexpr int kSegmentCount = ValueGrid::kSegmentCount;
constexpr int kMaxSegmentShift = 28;
constexpr int64_t kInfinityKey = 0x7F800000;

struct SampleKey {
  int32_t key;
  uint32_t count;
};

size_t get_segment(const ValueGrid& grid, int64_t key) { return (key >> grid.segment_shift) & (kSegmentCount - 1); }

// `rank` counts the segments in ascending order.
int64_t get_segment_key(const ValueGrid& grid, int64_t rank) { return grid.min_key + (rank << grid.segment_shift); }

// Returns the first 64-bit key of a cell before the split. That of a cell without numbers exceeds the key of infinity.
uint64_t get_first_key(const ValueGrid& grid, uint32_t cell) {
  const auto rank = std::ranges::upper_bound(grid.first_cells, cell) - grid.first_cells.begin() - 1;
  int64_t key = get_segment_key(grid, rank);
  key += int64_t{cell - grid.first_cells[rank]} << grid.cell_shifts[get_segment(grid, key)];
  key = cell == 0 ? -kInfinityKey : std::max(key + (key > 0 ? grid.zero_gap : -grid.zero_gap), -kInfinityKey);
  if (rank == kSegmentCount || key > kInfinityKey) return kInvalidKey;
  const auto magnitude = std::bit_cast<float>(static_cast<int32_t>(std::abs(key)));
  return convert_to_key(key < 0 ? -magnitude : magnitude);
}

void set_segment_range(int64_t first_segment, ValueGrid& grid) {
  const int64_t segment_limit = int64_t{1} << (31 - grid.segment_shift);
  first_segment = std::clamp(first_segment, -segment_limit, segment_limit - kSegmentCount);
  grid.min_key = static_cast<int32_t>(first_segment << grid.segment_shift);
  grid.max_key = static_cast<int32_t>(get_segment_key(grid, kSegmentCount) - 1);
}

// Sets the members that follow cell_shifts.
void number_cells(ValueGrid& grid) {
  for (int rank = 0; rank < kSegmentCount; ++rank) {
    const int64_t key = get_segment_key(grid, rank);
    const int shift = grid.cell_shifts[get_segment(grid, key)];
    grid.cell_offsets[get_segment(grid, key)] = static_cast<int32_t>(grid.first_cells[rank] - (key >> shift));
    grid.first_cells[rank + 1] = grid.first_cells[rank] + (1U << (grid.segment_shift - shift));
    if (grid.first_cells[rank + 1] > ValueGrid::kMaxCellCount) {
      throw_internal("cannot build value grid: it has more than {} cells", ValueGrid::kMaxCellCount);
    }
  }
  const int64_t key = std::clamp(subtract_zero_gap(round_down_to_float_key(grid.frequent_value), grid.zero_gap),
                                 grid.min_key, grid.max_key);
  const size_t segment = get_segment(grid, key);
  grid.frequent_cell = (key >> grid.cell_shifts[segment]) + grid.cell_offsets[segment] + 1;
}

// Sets frequent_value to the most frequent float32 of `sample`, and returns the other values.
std::vector<SampleKey> extract_frequent_value(std::span<const KeyHistogram::Bucket> sample, ValueGrid& grid) {
  std::vector<SampleKey> keys(sample.size());
  uint64_t previous_count = 0;
  uint32_t frequent_count = 1;
  size_t frequent_index = 0;
  for (size_t index = 0; index < sample.size(); ++index) {
    const double value = convert_from_key(sample[index].first_key);
    const auto count = static_cast<uint32_t>(sample[index].cumulative_count - previous_count);
    previous_count = sample[index].cumulative_count;
    keys[index] = {round_down_to_float_key(value), count};
    if (count <= frequent_count || static_cast<float>(value) != value) continue;
    grid.frequent_value = static_cast<float>(value);
    frequent_count = count;
    frequent_index = index;
  }
  if (frequent_count > 1) keys.erase(keys.begin() + frequent_index);
  return keys;
}

// The segments exceed the range of `keys` on all sides, because a large column has many values beyond its sample.
void fit_segments(std::span<const SampleKey> keys, ValueGrid& grid) {
  constexpr int kMaxSampleSegmentCount = kSegmentCount - 2;
  int32_t min_magnitude = std::numeric_limits<int32_t>::max();
  int32_t max_magnitude = 0;
  for (const SampleKey& sample : keys) {
    if (sample.key != 0) min_magnitude = std::min(min_magnitude, std::abs(sample.key));
    max_magnitude = std::max(max_magnitude, std::abs(sample.key));
  }
  if (max_magnitude == 0) {
    grid.segment_shift = kMaxSegmentShift;
    return set_segment_range(0, grid);
  }
  const int32_t margin = (max_magnitude - min_magnitude) / 8 + 1;
  grid.zero_gap = std::max(min_magnitude - margin, 0) & -static_cast<int32_t>(std::bit_floor<uint32_t>(margin));
  int64_t first = subtract_zero_gap(keys.front().key, grid.zero_gap);
  int64_t last = subtract_zero_gap(keys.back().key, grid.zero_gap);
  for (; last - first >= kMaxSampleSegmentCount && grid.segment_shift < kMaxSegmentShift; ++grid.segment_shift) {
    first >>= 1;
    last >>= 1;
  }
  set_segment_range(first - (kSegmentCount - 1 - (last - first)) / 2, grid);
}

// Repeatedly halves the cells of the segment that has the most values in a cell.
void distribute_cells(std::span<const SampleKey> keys, size_t cell_count, ValueGrid& grid) {
  std::array<double, kSegmentCount> cell_masses{};
  cell_masses.fill(2);
  for (const SampleKey& sample : keys)
    cell_masses[get_segment(grid, subtract_zero_gap(sample.key, grid.zero_gap))] += sample.count;
  grid.cell_shifts.fill(grid.segment_shift);
  for (size_t used_count = kSegmentCount;;) {
    const size_t segment = std::ranges::max_element(cell_masses) - cell_masses.begin();
    if (cell_masses[segment] == 0) return;
    if (grid.cell_shifts[segment] == 0) {
      cell_masses[segment] = 0;
      continue;
    }
    const size_t added_count = size_t{1} << (grid.segment_shift - grid.cell_shifts[segment]);
    if (used_count + added_count / 2 > cell_count || used_count + added_count > ValueGrid::kMaxCellCount) return;
    used_count += added_count;
    --grid.cell_shifts[segment];
    cell_masses[segment] /= 2;
  }
}

}  // namespace

KeyInterval ValueGrid::get_cell_keys(uint32_t cell, int unit_shift) const {
  const uint64_t unit = uint64_t{1} << unit_shift;
  const auto get_bound = [&](uint32_t split_cell) {
    if (split_cell < frequent_cell) return get_first_key(*this, split_cell);
    if (split_cell > frequent_cell + 1) return get_first_key(*this, split_cell - 2);
    return convert_to_key(frequent_value) + (split_cell - frequent_cell) * unit;
  };
  return {get_bound(cell), std::min(get_bound(cell + 1) - unit, convert_to_key(HUGE_VAL))};
}

size_t choose_cell_count(uint64_t value_count, uint64_t target_count) {
  constexpr size_t kMinCellCount = 1024;
  // IEEE 754 defines the square root exactly, so all workers compute the same count.
  const auto geometric_mean = static_cast<size_t>(std::sqrt(static_cast<double>(value_count * target_count)));
  return std::clamp(geometric_mean * 3 / 2, kMinCellCount, ValueGrid::kMaxCellCount);
}

ValueGrid fit_value_grid(std::span<const KeyHistogram::Bucket> sample, size_t cell_count) {
  ValueGrid grid;
  const std::vector<SampleKey> keys = extract_frequent_value(sample, grid);
  fit_segments(keys, grid);
  distribute_cells(keys, cell_count, grid);
  number_cells(grid);
  return grid;
}

void write_value_grid(const ValueGrid& grid, ByteWriter& writer) {
  writer.write_fixed(std::bit_cast<uint32_t>(grid.frequent_value));
  writer.write_fixed(grid.zero_gap);
  writer.write_fixed(grid.min_key >> grid.segment_shift);
  writer.write_fixed<uint8_t>(grid.segment_shift);
  for (const int32_t shift : grid.cell_shifts) writer.write_fixed<uint8_t>(shift);
}

ValueGrid read_value_grid(ByteReader& reader) {
  ValueGrid grid;
  grid.frequent_value = std::bit_cast<float>(reader.read_fixed<uint32_t>());
  grid.zero_gap = reader.read_fixed<int32_t>();
  const auto first_segment = reader.read_fixed<int32_t>();
  grid.segment_shift = reader.read_fixed<uint8_t>();
  for (int32_t& shift : grid.cell_shifts) shift = reader.read_fixed<uint8_t>();
  const int max_cell_shift = std::ranges::max(grid.cell_shifts);
  if (std::isnan(grid.frequent_value) || grid.zero_gap < 0 || grid.segment_shift > kMaxSegmentShift ||
      max_cell_shift > grid.segment_shift) {
    throw_internal("cannot decode value grid: frequent_value={}, zero_gap={}, segment_shift={}, max_cell_shift={}",
                   grid.frequent_value, grid.zero_gap, grid.segment_shift, max_cell_shift);
  }
  set_segment_range(first_segment, grid);
  number_cells(grid);
  return grid;
}

}  // namespace exactsplit
