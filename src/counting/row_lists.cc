#include "counting/row_lists.h"

#include <algorithm>
#include <utility>

namespace exactsplit {
namespace {

std::span<const uint32_t> select_positions(std::span<const uint32_t> positions, Range range) {
  return {std::ranges::lower_bound(positions, range.begin), std::ranges::lower_bound(positions, range.end)};
}

}  // namespace

RowLists::RowLists(const RowOrder& order, const RowPartition& partition, std::span<const uint32_t> node_ids)
    : RowLists(Deferred(), order, partition, node_ids) {
  for (uint32_t index = 0; index < get_class_count(); ++index) build_class(index, order, partition, node_ids);
}

RowLists::RowLists(Deferred /*unused*/, const RowOrder& order, const RowPartition& partition,
                   std::span<const uint32_t> node_ids)
    : node_count_(node_ids.size()), shard_position_count_(order.get_position_count()) {
  std::vector<size_t> class_sizes(order.get_class_count());
  for (const uint32_t node_id : node_ids) {
    const std::span<const uint32_t> positions = partition.get_positions(node_id);
    for (uint32_t index = 0; index < class_sizes.size(); ++index) {
      class_sizes[index] += select_positions(positions, order.get_class_positions(index)).size();
    }
  }
  size_t position_count = 0;
  for (const size_t size : class_sizes) {
    class_ranges_.push_back({position_count, position_count + size});
    position_count += size;
  }
  if (node_count_ != 1 || position_count != shard_position_count_) class_lists_.resize(class_sizes.size());
}

void RowLists::build_class(uint32_t class_index, const RowOrder& order, const RowPartition& partition,
                           std::span<const uint32_t> node_ids) {
  if (is_whole_shard()) return;
  std::vector<uint32_t> positions;
  positions.reserve(class_ranges_[class_index].size());
  std::vector<uint32_t> offsets{0};
  for (const uint32_t node_id : node_ids) {
    const auto selected = select_positions(partition.get_positions(node_id), order.get_class_positions(class_index));
    positions.insert(positions.end(), selected.begin(), selected.end());
    offsets.push_back(positions.size());
  }
  class_lists_[class_index] = {std::move(positions), std::move(offsets)};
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
  // An index and a chunk offset.
  constexpr size_t kBytesPerPosition = 6;
  const size_t fixed_size = sizeof(*this) + get_class_count() * (sizeof(IndexLists) + node_count_ * sizeof(uint32_t));
  if (is_whole_shard()) return fixed_size;
  const size_t run_count = std::min(get_position_count() / IndexLists::kMinMeanRunSize,
                                    node_count_ * (get_class_count() + shard_position_count_ / kChunkPositionCount));
  return fixed_size + get_position_count() * kBytesPerPosition + run_count * sizeof(IndexLists::Run);
}

}  // namespace exactsplit
