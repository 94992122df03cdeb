#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "common/range_set.h"

namespace exactsplit {

// The rows of a shard, stably sorted by class. A "row" is an index in the shard's input order, and a "position" is an
// index in the sorted order. Immutable.
class RowOrder {
 public:
  // `row_classes` has one element for each of at most 2^21 rows. Rows whose class is not below `class_count`
  // (filtered rows) get no position.
  RowOrder(std::span<const uint8_t> row_classes, uint32_t class_count);

  // Returns the row at each position.
  [[nodiscard]] std::span<const uint32_t> get_rows() const { return rows_; }
  [[nodiscard]] size_t get_position_count() const { return rows_.size(); }
  [[nodiscard]] uint32_t get_class_count() const { return static_cast<uint32_t>(class_offsets_.size() - 1); }
  [[nodiscard]] Range get_class_positions(uint32_t class_index) const {
    return {class_offsets_[class_index], class_offsets_[class_index + 1]};
  }
  [[nodiscard]] size_t get_memory_size() const;

 private:
  std::vector<uint32_t> rows_;
  std::vector<uint32_t> class_offsets_;
};

}  // namespace exactsplit
