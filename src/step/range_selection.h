#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "common/range_set.h"

// Units of work that do not depend on the bounds of shards.
namespace exactsplit {

// Cuts each of `ranges` into the fewest chunks of at most `max_row_count` rows.
inline std::vector<RowRange> split_into_chunks(std::span<const RowRange> ranges, uint64_t max_row_count) {
  std::vector<RowRange> chunks;
  for (const RowRange& range : ranges) {
    for (uint64_t row = range.begin; row < range.end; row += max_row_count) {
      chunks.push_back({row, std::min(range.end, row + max_row_count)});
    }
  }
  return chunks;
}

// Returns those of the ascending `ranges` whose first row is in `shard`. Shards that cover every row once therefore
// select every range once.
inline std::span<const RowRange> select_ranges_beginning_in(std::span<const RowRange> ranges, RowRange shard) {
  return {std::ranges::lower_bound(ranges, shard.begin, {}, &RowRange::begin),
          std::ranges::lower_bound(ranges, shard.end, {}, &RowRange::begin)};
}

}  // namespace exactsplit
