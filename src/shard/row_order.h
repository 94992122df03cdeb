#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/range_set.h"

namespace exactsplit {

// The stable order of consecutive rows by a one-byte key. A "row" is an index in file order, and a "position" is one in
// this order. The order of some of the rows is a subsequence of that of all. Immutable.
class RowOrder {
 public:
  // Rows are stored as 16-bit offsets in windows of this size.
  static constexpr size_t kWindowRowCount = size_t{1} << 16;

  // The rows of one key in one window.
  struct Run {
    Range positions;
    uint32_t first_window_row = 0;
    uint8_t key = 0;
  };

  // `keys` has one element for each row.
  explicit RowOrder(std::span<const uint8_t> keys);

  // Identifies the keys. Never 0.
  [[nodiscard]] uint64_t get_digest() const { return digest_; }
  [[nodiscard]] size_t get_row_count() const { return offsets_.size(); }
  [[nodiscard]] size_t get_window_count() const { return (get_row_count() + kWindowRowCount - 1) / kWindowRowCount; }
  [[nodiscard]] size_t get_memory_size() const;
  [[nodiscard]] std::span<const Run> get_runs() const { return runs_; }
  [[nodiscard]] std::span<const uint16_t> get_offsets(const Run& run) const {
    return std::span(offsets_).subspan(run.positions.begin, run.positions.size());
  }

  // Writes the constructor's argument to `keys`.
  void copy_keys(std::span<uint8_t> keys) const;
  // Returns the positions of `rows`, ascending.
  [[nodiscard]] RangeSet find_positions(Range rows) const;

 private:
  uint64_t digest_;
  std::vector<Run> runs_;          // By position.
  std::vector<uint16_t> offsets_;  // By position.
};

// Writes get_value(row) to `output` for the row of each position. `order` has `row_count` rows, or is null for file
// order.
template <typename Function, typename Value>
void gather_values(const RowOrder* order, size_t row_count, Function get_value, Value* output) {
  if (order == nullptr) {
    for (size_t row = 0; row < row_count; ++row) output[row] = get_value(row);
    return;
  }
  for (const RowOrder::Run& run : order->get_runs()) {
    const size_t first_row = run.first_window_row;
    for (const uint16_t offset : order->get_offsets(run)) *output++ = get_value(first_row + offset);
  }
}

}  // namespace exactsplit
