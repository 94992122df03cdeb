#include "counting/row_partition.h"

#include <algorithm>
#include <memory>
#include <numeric>

#include "common/error.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/row_partition.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

// Stably moves the `positions` whose `bins` go left before the others, and returns their number.
size_t partition_positions(std::span<const uint16_t> bins, BinSplit split, int32_t missing_bin, uint32_t* positions) {
  const hn::ScalableTag<uint32_t> tag;
  const hn::RebindToSigned<decltype(tag)> signed_tag;
  const hn::Rebind<uint16_t, decltype(tag)> bin_tag;
  const auto left_missing_bin = hn::Set(signed_tag, split.is_missing_left ? missing_bin : -1);
  const auto right_positions = std::make_unique_for_overwrite<uint32_t[]>(bins.size());
  size_t left_count = 0;
  size_t right_count = 0;
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= bins.size(); index += hn::Lanes(tag)) {
    const auto bin = hn::PromoteTo(signed_tag, hn::LoadU(bin_tag, &bins[index]));
    const auto is_outside =
        hn::Or(hn::Lt(bin, hn::Set(signed_tag, split.first_bin)), hn::Gt(bin, hn::Set(signed_tag, split.last_bin)));
    const auto is_right = hn::RebindMask(tag, hn::AndNot(hn::Eq(bin, left_missing_bin), is_outside));
    const auto values = hn::LoadU(tag, positions + index);
    left_count += hn::CompressStore(values, hn::Not(is_right), tag, positions + left_count);
    right_count += hn::CompressStore(values, is_right, tag, &right_positions[right_count]);
  }
  for (; index < bins.size(); ++index) {
    const uint16_t bin = bins[index];
    const bool is_left = bin == missing_bin ? split.is_missing_left : split.first_bin <= bin && bin <= split.last_bin;
    (is_left ? positions[left_count++] : right_positions[right_count++]) = positions[index];
  }
  std::copy_n(right_positions.get(), right_count, positions + left_count);
  return left_count;
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(partition_positions);

RowPartition::RowPartition(size_t position_count) : positions_(position_count) {
  std::iota(positions_.begin(), positions_.end(), 0);
  if (position_count > 0) leaf_ranges_[1] = {0, position_count};
}

RowPartition::RowPartition(const RowPartition& other) : positions_(other.positions_) {
  const std::scoped_lock lock(other.mutex_);
  leaf_ranges_ = other.leaf_ranges_;
}

void RowPartition::split_node(uint32_t node_id, const BinSplit& split, std::span<const uint16_t> node_bins,
                              uint32_t bin_count) {
  const Range range = get_leaf_range(node_id);
  if (node_bins.size() != range.size()) {
    throw_internal("cannot split node_id={}: {} bins, expected {}", node_id, node_bins.size(), range.size());
  }
  if (range.empty()) return;
  const size_t left_count =
      HWY_DYNAMIC_DISPATCH(partition_positions)(node_bins, split, bin_count - 1, &positions_[range.begin]);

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
#endif
