#pragma once

#include <array>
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
  // `keys` has one element for each row.
  explicit RowOrder(std::span<const uint8_t> keys);

  // Identifies the keys. Never 0.
  [[nodiscard]] uint64_t get_digest() const { return digest_; }
  [[nodiscard]] std::span<const uint8_t> get_keys() const { return keys_; }
  [[nodiscard]] size_t get_memory_size() const { return keys_.size() + std::span(checkpoints_).size_bytes(); }

  [[nodiscard]] Range get_key_positions(uint8_t key) const {
    return {checkpoints_.front()[key], checkpoints_.back()[key]};
  }
  // Returns the positions of `rows`, ascending.
  [[nodiscard]] RangeSet find_positions(Range rows) const;

  // Calls visit(row, position) for each row, in file order.
  template <typename Visitor>
  void visit_rows(Visitor visit) const {
    KeyPositions positions = checkpoints_.front();
    const std::span<const uint8_t> keys = keys_;
    for (size_t row = 0; row < keys.size(); ++row) visit(row, positions[keys[row]]++);
  }

 private:
  // For each key, the position of its next row.
  using KeyPositions = std::array<uint32_t, UINT8_MAX + 1>;
  static constexpr size_t kCheckpointRowCount = 4096;

  [[nodiscard]] KeyPositions find_key_positions(size_t row) const;

  uint64_t digest_;
  std::vector<uint8_t> keys_;
  std::vector<KeyPositions> checkpoints_;  // At the multiples of kCheckpointRowCount, and then at the end.
};

// Writes get_value(row) to `output` at the position of each row. `order` has `row_count` rows, or is null for file
// order.
template <typename Function, typename Value>
void gather_values(const RowOrder* order, size_t row_count, Function get_value, Value* output) {
  if (order != nullptr)
    return order->visit_rows([=](size_t row, size_t position) { output[position] = get_value(row); });
  for (size_t row = 0; row < row_count; ++row) output[row] = get_value(row);
}

}  // namespace exactsplit
