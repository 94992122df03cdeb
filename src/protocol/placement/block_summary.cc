#include "protocol/placement/block_summary.h"

#include <algorithm>
#include <array>

namespace exactsplit {
namespace {

// Of the largest rectangle. A slow holder's is that small, and the blocks of stolen tasks are fewer.
constexpr double kMinAreaFraction = 0.4;
// A group belongs to a rectangle if it has this part of its rows.
constexpr double kMinRowFraction = 0.75;
constexpr double kMinFetchedRowFraction = 0.97;
constexpr size_t kMaxRangeCount = 256;

using RowCounts = std::array<double, kMaxColumnGroupCount>;

RowCounts count_rows(std::span<const StoredStripe> stripes) {
  RowCounts row_counts{};
  for (const auto& [rows, groups] : stripes) {
    if (groups.none()) continue;
    for (size_t group = 0; group < groups.size(); ++group) {
      row_counts[group] += groups[group] ? static_cast<double>(rows.size()) : 0;
    }
  }
  return row_counts;
}

ColumnGroupSet select_groups(const RowCounts& row_counts, double min_row_count) {
  ColumnGroupSet groups;
  for (size_t group = 0; group < groups.size(); ++group) {
    groups[group] = row_counts[group] > 0 && row_counts[group] >= min_row_count;
  }
  return groups;
}

}  // namespace

ColumnGroupSet find_common_groups(std::span<const StoredStripe> stripes) {
  double row_count = 0;
  for (const StoredStripe& stripe : stripes) row_count += static_cast<double>(stripe.rows.size());
  return select_groups(count_rows(stripes), kMinRowFraction * row_count);
}

wire::BlockSummary summarize_blocks(std::span<const StoredStripe> stripes, bool fetches_blocks,
                                    uint64_t own_row_count) {
  const RowCounts row_counts = count_rows(stripes);
  RowCounts heights = row_counts;
  std::ranges::sort(heights, std::greater());
  const auto own_height = static_cast<double>(own_row_count);
  const double ignored_height = fetches_blocks && heights.front() > own_height ? own_height : 0;
  const auto get_area = [&](size_t index) {
    return (heights[index] - ignored_height) * static_cast<double>(index + 1);
  };
  double max_area = 0;
  for (size_t index = 0; index < heights.size(); ++index) max_area = std::max(max_area, get_area(index));
  size_t last_index = 0;
  while (get_area(last_index) < kMinAreaFraction * max_area) ++last_index;
  const ColumnGroupSet groups =
      select_groups(row_counts, (fetches_blocks ? kMinFetchedRowFraction : kMinRowFraction) * heights[last_index]);

  RangeSet rows;
  for (const StoredStripe& stripe : stripes) {
    if (2 * (stripe.column_groups & groups).count() > groups.count()) rows.insert(stripe.rows);
  }
  std::vector<Range> ranges = rows.get_ranges();
  std::ranges::stable_sort(ranges, std::greater(), &Range::size);
  ranges.resize(std::min(ranges.size(), kMaxRangeCount));
  std::ranges::sort(ranges);
  wire::BlockSummary summary;
  for (const Range range : ranges) *summary.mutable_rows()->add_ranges() = encode_range(range);
  summary.set_column_groups(encode_column_groups(groups));
  return summary;
}

}  // namespace exactsplit
