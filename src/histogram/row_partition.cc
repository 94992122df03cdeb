#include "histogram/row_partition.h"

#include <algorithm>
#include <memory>
#include <numeric>

#include "common/error.h"

namespace exactsplit {

RowPartition::RowPartition(size_t position_count) : positions_(position_count) {
  std::iota(positions_.begin(), positions_.end(), 0);
  if (position_count > 0) leaf_ranges_[1] = {0, position_count};
}

RowPartition::RowPartition(const RowPartition& other) : positions_(other.positions_) {
  const std::scoped_lock lock(other.mutex_);
  leaf_ranges_ = other.leaf_ranges_;
}

void RowPartition::split_node(uint32_t node_id, const BinSplit& split, const BinColumnView& column) {
  const std::span<const uint32_t> positions = get_positions(node_id);
  std::vector<uint16_t> node_bins(positions.size());
  gather_bins(column, positions, node_bins);
  split_node(node_id, split, node_bins, column.bin_count);
}

void RowPartition::split_node(uint32_t node_id, const BinSplit& split, std::span<const uint16_t> node_bins,
                              uint32_t bin_count) {
  const Range range = get_leaf_range(node_id);
  if (node_bins.size() != range.size()) {
    throw_internal("cannot split node_id={}: {} bins, expected {}", node_id, node_bins.size(), range.size());
  }
  if (range.empty()) return;
  const uint32_t first_bin = split.first_bin;
  const uint32_t bin_span = split.last_bin - first_bin;
  const uint32_t left_missing_bin = split.is_missing_left ? bin_count - 1 : bin_count;
  uint32_t* positions = &positions_[range.begin];
  const auto right_positions = std::make_unique_for_overwrite<uint32_t[]>(range.size());
  size_t left_count = 0;
  // Each position is written to both sides, because a branch would be mispredicted.
  for (size_t index = 0; index < node_bins.size(); ++index) {
    const uint32_t bin = node_bins[index];
    positions[left_count] = right_positions[index - left_count] = positions[index];
    left_count += static_cast<size_t>(bin - first_bin <= bin_span) | static_cast<size_t>(bin == left_missing_bin);
  }
  std::copy_n(right_positions.get(), range.size() - left_count, positions + left_count);

  const std::scoped_lock lock(mutex_);
  leaf_ranges_.erase(node_id);
  if (left_count > 0) leaf_ranges_[2 * node_id] = {range.begin, range.begin + left_count};
  if (left_count < range.size()) leaf_ranges_[2 * node_id + 1] = {range.begin + left_count, range.end};
}

std::span<const uint32_t> RowPartition::get_positions(uint32_t node_id) const {
  const Range range = get_leaf_range(node_id);
  return std::span(positions_).subspan(range.begin, range.size());
}

size_t RowPartition::get_memory_size() const {
  constexpr size_t kMapEntrySize = 56;
  const std::scoped_lock lock(mutex_);
  return positions_.size() * sizeof(uint32_t) + leaf_ranges_.size() * kMapEntrySize;
}

Range RowPartition::get_leaf_range(uint32_t node_id) const {
  const std::scoped_lock lock(mutex_);
  const auto leaf = leaf_ranges_.find(node_id);
  return leaf == leaf_ranges_.end() ? Range{} : leaf->second;
}

}  // namespace exactsplit
