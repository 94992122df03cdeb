#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/range_set.h"
#include "counting/index_lists.h"

namespace exactsplit {

// The rows of a shard, stably sorted by class. A "row" is an index in the shard's input order, and a "position" is an
// index in the sorted order. Immutable.
class RowOrder {
 public:
  // `row_classes` has one element for each of at most 2^21 rows. Rows whose class is not below `class_count`
  // (filtered rows) get no position.
  RowOrder(std::span<const uint8_t> row_classes, uint32_t class_count);

  // Returns the row at each position.
  [[nodiscard]] std::span<const uint32_t> get_rows() const { return class_rows_.get_indices(); }
  // Returns the same rows as one list for each class.
  [[nodiscard]] const IndexLists& get_class_rows() const { return class_rows_; }
  [[nodiscard]] size_t get_position_count() const { return get_rows().size(); }
  [[nodiscard]] uint32_t get_class_count() const { return class_rows_.get_list_count(); }
  [[nodiscard]] Range get_class_positions(uint32_t class_index) const {
    return class_rows_.get_list_range(class_index);
  }
  [[nodiscard]] size_t get_memory_size() const { return class_rows_.get_memory_size(); }

 private:
  IndexLists class_rows_;
};

}  // namespace exactsplit
