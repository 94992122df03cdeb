#include "counting/packed_rows.h"

#include <algorithm>
#include <utility>

namespace exactsplit {

void PackedRows::append_rows(const BinColumnView& column, Range column_rows, std::shared_ptr<const void> owner) {
  const size_t first_row = get_row_count();
  parts_.push_back({{first_row, first_row + column_rows.size()}, column_rows.begin, column, std::move(owner)});
}

void PackedRows::visit_parts(Range rows, const PartVisitor& visit) const {
  auto part = std::ranges::upper_bound(parts_, rows.begin, {}, [](const Part& other) { return other.rows.end; });
  for (; part != parts_.end() && part->rows.begin < rows.end; ++part) {
    const Range common_rows = part->rows.compute_intersection(rows);
    const size_t column_row = part->first_column_row + (common_rows.begin - part->rows.begin);
    visit(part->column, {column_row, column_row + common_rows.size()}, common_rows.begin);
  }
}

void PackedRows::read_bins(const RowSelection& selection, Range rows, const BinConsumer& consume) const {
  visit_parts(rows, [&](const BinColumnView& column, Range column_rows, size_t first_row) {
    selection.read_bins(column, column_rows, first_row, consume);
  });
}

}  // namespace exactsplit
