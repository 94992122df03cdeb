#include "counting/counting.h"

#include <algorithm>

#include "common/error.h"
#include "counting/segment_counter.h"

namespace exactsplit {

void count_column(const BinColumnView& column, const RowLists& lists, Bytes& output, const CoarseBinMap* coarse_map) {
  SegmentCounter counter(column, coarse_map, lists.get_position_count(),
                         lists.get_node_count() * lists.get_class_count());
  for (uint32_t class_index = 0; class_index < lists.get_class_count(); ++class_index) {
    if (lists.is_whole_shard()) {
      counter.count_range(lists.get_class_range(class_index));
    } else {
      counter.count_lists(lists.get_class_lists(class_index));
    }
  }
  counter.append_histograms(lists.get_node_count(), output);
}

void count_listed_bins(std::span<const uint16_t> listed_bins, uint32_t bin_count, const RowLists& lists, Bytes& output,
                       const CoarseBinMap* coarse_map) {
  if (listed_bins.size() != lists.get_position_count()) {
    throw_internal("cannot count listed bins: {} bins, expected {}", listed_bins.size(), lists.get_position_count());
  }
  const BinColumnView column = view_unpacked_bins(listed_bins, bin_count);
  if (lists.is_whole_shard()) return count_column(column, lists, output, coarse_map);
  SegmentCounter counter(column, coarse_map, listed_bins.size(), lists.get_node_count() * lists.get_class_count());
  for (uint32_t class_index = 0; class_index < lists.get_class_count(); ++class_index) {
    const size_t class_begin = lists.get_class_range(class_index).begin;
    for (size_t node = 0; node < lists.get_node_count(); ++node) {
      const Range range = lists.get_class_lists(class_index).get_list_range(node);
      counter.count_range({class_begin + range.begin, class_begin + range.end});
    }
  }
  counter.append_histograms(lists.get_node_count(), output);
}

void count_node_bins(const BinColumnView& node_bins, std::span<const uint32_t> positions, const RowOrder& order,
                     Bytes& output) {
  SegmentCounter counter(node_bins, nullptr, positions.size(), order.get_class_count());
  Range indices;
  for (uint32_t class_index = 0; class_index < order.get_class_count(); ++class_index) {
    indices.begin = indices.end;
    indices.end = std::ranges::lower_bound(positions, order.get_class_positions(class_index).end) - positions.begin();
    counter.count_range(indices);
  }
  counter.append_histograms(1, output);
}

}  // namespace exactsplit
