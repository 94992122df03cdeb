#include "shard/row_order.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "common/hash.h"

namespace exactsplit {

RowOrder::RowOrder(std::span<const uint8_t> keys)
    : digest_(compute_checksum({reinterpret_cast<const char*>(keys.data()), keys.size()}) | 1),
      keys_(keys.begin(), keys.end()) {
  checkpoints_.reserve(keys.size() / kCheckpointRowCount + 2);
  KeyPositions counts{};
  for (size_t row = 0; row < keys.size(); row += kCheckpointRowCount) {
    checkpoints_.push_back(counts);
    for (const uint8_t key : keys.subspan(row, std::min(kCheckpointRowCount, keys.size() - row))) ++counts[key];
  }
  checkpoints_.push_back(counts);
  std::exclusive_scan(counts.begin(), counts.end(), counts.begin(), 0U);
  for (KeyPositions& positions : checkpoints_)
    std::ranges::transform(positions, counts, positions.begin(), std::plus());
}

RowOrder::KeyPositions RowOrder::find_key_positions(size_t row) const {
  if (row == keys_.size()) return checkpoints_.back();
  KeyPositions positions = checkpoints_[row / kCheckpointRowCount];
  for (size_t index = row - row % kCheckpointRowCount; index < row; ++index) ++positions[keys_[index]];
  return positions;
}

RangeSet RowOrder::find_positions(Range rows) const {
  const KeyPositions begins = find_key_positions(rows.begin);
  const KeyPositions ends = find_key_positions(rows.end);
  RangeSet positions;
  for (size_t key = 0; key < begins.size(); ++key) {
    if (begins[key] < ends[key]) positions.insert(Range{begins[key], ends[key]});
  }
  return positions;
}

}  // namespace exactsplit
