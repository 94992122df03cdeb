#include "protocol/placement/stripe_alignment.h"

#include <algorithm>
#include <utility>

namespace exactsplit {

void snap_to_stripes(std::span<RowHolder> holders, std::span<const uint64_t> stripe_bounds, uint64_t max_shift_rows) {
  std::vector<std::pair<RowRange*, const RowHolder*>> ranges;
  for (RowHolder& holder : holders) {
    for (RowRange& range : holder.rows) ranges.emplace_back(&range, &holder);
  }
  std::ranges::sort(ranges, {}, [](const auto& entry) { return *entry.first; });
  for (size_t index = 1; index < ranges.size() && !stripe_bounds.empty(); ++index) {
    const auto [left, left_holder] = ranges[index - 1];
    const auto [right, right_holder] = ranges[index];
    const uint64_t row = left->end;
    auto bound = std::ranges::lower_bound(stripe_bounds, row);
    if (bound == stripe_bounds.end() || (bound != stripe_bounds.begin() && row - bound[-1] < *bound - row)) --bound;
    const RowRange shifted{std::min(row, *bound), std::max(row, *bound)};
    const RowHolder& recipient = *bound > row ? *left_holder : *right_holder;
    if (row == right->begin && shifted.size() <= max_shift_rows && left->begin <= *bound && *bound <= right->end &&
        RangeSet(shifted).compute_difference(recipient.readable_rows).empty()) {
      left->end = right->begin = *bound;
    }
  }
  for (RowHolder& holder : holders) std::erase_if(holder.rows, [](RowRange range) { return range.empty(); });
}

void cut_at_stripes(RowHolder& holder, std::span<const uint64_t> stripe_bounds, uint64_t shard_rows) {
  std::vector<RowRange> pieces;
  for (RowRange range : holder.rows) {
    while (range.size() > shard_rows) {
      auto bound = std::ranges::upper_bound(stripe_bounds, range.begin + shard_rows);
      if (bound != stripe_bounds.begin() && bound[-1] > range.begin) --bound;
      if (bound == stripe_bounds.end() || *bound >= range.end) break;
      pieces.push_back({std::exchange(range.begin, *bound), *bound});
    }
    pieces.push_back(range);
  }
  holder.rows = std::move(pieces);
}

}  // namespace exactsplit
