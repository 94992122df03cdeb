#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "quantile/quantile_decision.h"
#include "quantile/value_grid.h"

namespace exactsplit {

// A partial is a count array (integer_encoding.h) followed by KeyHistograms. Their content depends on the round.
enum class RoundKind : uint8_t {
  kSample,    // No counts, and the histogram of the sample.
  kDistinct,  // The number of shards with too many distinct values, and the histogram of the other shards' values.
  kGrid,      // The result of count_cell_values, and no histogram.
  // The next two begin with the number of values before each interval and after the last, but in none. So the owner
  // derives all ranks from the partials, and decisions hold no counts.
  kSubdivide,  // Then the counts in equal parts of each interval, and no histogram.
  kList,       // Then the count in each interval, and a histogram of the values in each group of intervals.
};

// What all workers know about a column between two rounds.
struct SearchState {
  static constexpr size_t kGroupIntervalCount = 64;
  static constexpr size_t kUnlimitedBucketCount = size_t{1} << 32;
  // Limit the counters or the listed values of one round.
  static constexpr size_t kMinRoundSize = 4096;
  static constexpr size_t kMaxRoundSize = size_t{1} << 21;

  uint32_t max_bins = 0;
  size_t requested_cell_count = 0;  // 0 in a single-round search.
  RoundKind round_kind = RoundKind::kSample;
  size_t max_bucket_count = kUnlimitedBucketCount;  // Of each histogram.
  bool may_select_all = true;                       // As in TargetSelector.
  int unit_shift = 0;  // All keys are multiples of 2^unit_shift. Until the grid is counted, all keys of the sample are.
  ValueGrid grid;
  std::vector<uint32_t> candidate_cells;
  std::vector<KeyInterval> intervals{KeyInterval{}};  // They contain the targets that are not yet found.
  std::vector<uint32_t> interval_cells{0};            // For each interval, an index into candidate_cells.

  [[nodiscard]] size_t limit_round_size(size_t size_per_bin) const {
    return std::clamp(size_per_bin * max_bins, kMinRoundSize, kMaxRoundSize);
  }

  // Returns the base-2 logarithm of the number of parts of an interval in a kSubdivide round.
  [[nodiscard]] int get_part_bit_count() const { return std::bit_width(limit_round_size(16) / intervals.size()) - 1; }

  // The parts of `interval` are the aligned ranges of 2^shift keys that overlap it.
  struct Parts {
    int shift;
    uint64_t first_position;
    size_t count;
  };
  [[nodiscard]] Parts get_parts(KeyInterval interval, int part_bit_count) const {
    const int shift =
        std::max<int>(std::bit_width((interval.last_key - interval.first_key) >> part_bit_count), unit_shift);
    return {shift, interval.first_key >> shift, (interval.last_key >> shift) - (interval.first_key >> shift) + 1};
  }

  // In a kGrid round, the key of `child` is a cell.
  [[nodiscard]] KeyInterval get_keys(const Subinterval& child, int key_unit_shift) const {
    if (round_kind == RoundKind::kGrid) return grid.get_cell_keys(child.first_key, key_unit_shift);
    const KeyInterval parent = intervals[child.parent_index];
    const uint64_t last_offset = ((uint64_t{1} << child.shift) - 1) >> key_unit_shift << key_unit_shift;
    return {std::max(parent.first_key, child.first_key), std::min(parent.last_key, child.first_key + last_offset)};
  }

  [[nodiscard]] size_t get_histogram_count() const {
    if (round_kind == RoundKind::kGrid || round_kind == RoundKind::kSubdivide) return 0;
    return (intervals.size() + kGroupIntervalCount - 1) / kGroupIntervalCount;
  }

  [[nodiscard]] size_t compute_count_array_size() const {
    if (round_kind == RoundKind::kSample) return 0;
    if (round_kind == RoundKind::kDistinct) return 1;
    if (round_kind == RoundKind::kGrid) return grid.get_cell_count() + 1;
    if (round_kind == RoundKind::kList) return 2 * intervals.size() + 1;
    const int part_bit_count = get_part_bit_count();
    size_t size = intervals.size() + 1;
    for (const KeyInterval interval : intervals) size += get_parts(interval, part_bit_count).count;
    return size;
  }
};

}  // namespace exactsplit
