#include "shard/row_order.h"

#include <algorithm>
#include <array>
#include <utility>

#include "common/hash.h"

namespace exactsplit {
namespace {

constexpr size_t kKeyCount = 256;

}  // namespace

RowOrder::RowOrder(std::span<const uint8_t> keys)
    : digest_(compute_checksum({reinterpret_cast<const char*>(keys.data()), keys.size()}) | 1), offsets_(keys.size()) {
  std::vector<std::array<uint32_t, kKeyCount>> positions(get_window_count());
  for (size_t row = 0; row < keys.size(); ++row) ++positions[row / kWindowRowCount][keys[row]];
  uint32_t position = 0;
  for (size_t key = 0; key < kKeyCount; ++key) {
    for (size_t window = 0; window < positions.size(); ++window) {
      const uint32_t count = std::exchange(positions[window][key], position);
      if (count > 0)
        runs_.push_back(
            {{position, position + count}, static_cast<uint32_t>(window * kWindowRowCount), static_cast<uint8_t>(key)});
      position += count;
    }
  }
  for (size_t row = 0; row < keys.size(); ++row)
    offsets_[positions[row / kWindowRowCount][keys[row]]++] = row % kWindowRowCount;
}

size_t RowOrder::get_memory_size() const { return std::span(offsets_).size_bytes() + std::span(runs_).size_bytes(); }

void RowOrder::copy_keys(std::span<uint8_t> keys) const {
  for (const Run run : runs_) {
    for (const uint16_t offset : get_offsets(run)) keys[run.first_window_row + offset] = run.key;
  }
}

RangeSet RowOrder::find_positions(Range rows) const {
  RangeSet positions;
  for (const Run& run : runs_) {
    const std::span<const uint16_t> offsets = get_offsets(run);
    const auto find_position = [&](uint64_t row) -> uint64_t {
      const auto get_row = [&](uint16_t offset) { return uint64_t{run.first_window_row} + offset; };
      return run.positions.begin + (std::ranges::lower_bound(offsets, row, {}, get_row) - offsets.begin());
    };
    if (const Range range{find_position(rows.begin), find_position(rows.end)}; !range.empty()) positions.insert(range);
  }
  return positions;
}

}  // namespace exactsplit
