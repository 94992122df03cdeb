#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <vector>

#include "common/range_set.h"
#include "counting/bin_column.h"
#include "counting/row_selection.h"

namespace exactsplit {

// The packed bins of one column of a shard, which can be read in any order. Const methods are thread-safe.
class PackedRows {
 public:
  // Adds the `column_rows` of `column` as the shard's next rows. `owner` keeps its memory, and may be null.
  void append_rows(const BinColumnView& column, Range column_rows, std::shared_ptr<const void> owner);

  [[nodiscard]] size_t get_row_count() const { return parts_.empty() ? 0 : parts_.back().rows.end; }

  // Calls `visit` for each column that has some of `rows`, in row order, with their rows in it and their first row.
  using PartVisitor = std::function<void(const BinColumnView& column, Range column_rows, size_t first_row)>;
  void visit_parts(Range rows, const PartVisitor& visit) const;

  // Passes the bins of those `rows` that `selection` has to `consume`, in row order.
  void read_bins(const RowSelection& selection, Range rows, const BinConsumer& consume) const;

 private:
  struct Part {
    Range rows;  // Of the shard.
    size_t first_column_row = 0;
    BinColumnView column;
    std::shared_ptr<const void> owner;
  };

  std::vector<Part> parts_;
};

// Receives the selected bins of one column of a shard, through exactly one of its members.
struct ColumnConsumer {
  BinConsumer consume_bins;  // Takes them in row order.
  // May be empty. A reader that has the packed bins of all rows calls it once instead.
  std::function<void(const PackedRows& rows)> consume_packed_rows;
};

}  // namespace exactsplit
