#include "counting/row_order.h"

#include <numeric>
#include <utility>
#include <vector>

namespace exactsplit {
namespace {

IndexLists sort_rows_by_class(std::span<const uint8_t> row_classes, uint32_t class_count) {
  std::vector<uint32_t> class_offsets(class_count + 1);
  for (const uint8_t class_index : row_classes) {
    if (class_index < class_count) ++class_offsets[class_index + 1];
  }
  std::partial_sum(class_offsets.begin(), class_offsets.end(), class_offsets.begin());
  std::vector<uint32_t> rows(class_offsets.back());
  std::vector<uint32_t> next_positions = class_offsets;
  for (size_t row = 0; row < row_classes.size(); ++row) {
    if (row_classes[row] < class_count) rows[next_positions[row_classes[row]]++] = row;
  }
  return {std::move(rows), std::move(class_offsets)};
}

}  // namespace

RowOrder::RowOrder(std::span<const uint8_t> row_classes, uint32_t class_count)
    : class_rows_(sort_rows_by_class(row_classes, class_count)) {}

}  // namespace exactsplit
