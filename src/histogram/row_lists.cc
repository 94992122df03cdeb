#include "histogram/row_lists.h"

#include <algorithm>
#include <utility>

namespace exactsplit {
namespace {

// Removes the positions below `end_position` from each of `node_positions` and returns them.
IndexLists take_positions(std::span<std::span<const uint32_t>> node_positions, uint64_t end_position) {
  std::vector<uint32_t> offsets(node_positions.size() + 1);
  for (size_t node = 0; node < node_positions.size(); ++node) {
    const std::span<const uint32_t> remaining = node_positions[node];
    offsets[node + 1] = offsets[node] + (std::ranges::lower_bound(remaining, end_position) - remaining.begin());
  }
  std::vector<uint32_t> positions;
  positions.reserve(offsets.back());
  for (size_t node = 0; node < node_positions.size(); ++node) {
    const std::span<const uint32_t> taken = node_positions[node].first(offsets[node + 1] - offsets[node]);
    positions.insert(positions.end(), taken.begin(), taken.end());
    node_positions[node] = node_positions[node].subspan(taken.size());
  }
  return {std::move(positions), std::move(offsets)};
}

}  // namespace

RowLists::RowLists(const RowOrder& order, const RowPartition& partition, std::span<const uint32_t> node_ids)
    : node_count_(node_ids.size()) {
  std::vector<std::span<const uint32_t>> node_positions(node_count_);
  for (size_t node = 0; node < node_count_; ++node) node_positions[node] = partition.get_positions(node_ids[node]);
  const bool needs_lists = node_count_ != 1 || node_positions[0].size() != order.get_position_count();
  size_t position_count = 0;
  for (uint32_t class_index = 0; class_index < order.get_class_count(); ++class_index) {
    const Range positions = order.get_class_positions(class_index);
    if (needs_lists) class_lists_.push_back(take_positions(node_positions, positions.end));
    const size_t size = needs_lists ? class_lists_.back().get_indices().size() : positions.size();
    class_ranges_.push_back({position_count, position_count + size});
    position_count += size;
  }
}

std::vector<uint32_t> RowLists::list_input_rows(const RowOrder& order) const {
  const std::span<const uint32_t> position_rows = order.get_rows();
  if (is_whole_shard()) return {position_rows.begin(), position_rows.end()};
  std::vector<uint32_t> rows(get_position_count());
  uint32_t* next_row = rows.data();
  for (const IndexLists& lists : class_lists_) {
    for (const uint32_t position : lists.get_indices()) *next_row++ = position_rows[position];
  }
  return rows;
}

size_t RowLists::get_memory_size() const {
  size_t size = sizeof(*this) + class_ranges_.capacity() * sizeof(Range);
  for (const IndexLists& lists : class_lists_) size += lists.get_memory_size();
  return size;
}

}  // namespace exactsplit
