#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "binning/numeric_binner.h"
#include "counting/row_selection.h"
#include "input/cells/column_values.h"
#include "shard/row_order.h"

namespace exactsplit {

// Takes the cells of a RowOrder's rows in file order, and collects the bins of the selected rows by position. Each
// batch follows the previous one, and has at most kMaxBatchRows rows of one window. Not thread-safe.
class BinSorter {
 public:
  // The remaining selected rows of a run.
  struct Cursor {
    std::span<const uint16_t> offsets;
    uint16_t* output;
  };

  // Returns the number of elements that the constructor's `scratch` needs.
  static size_t get_scratch_size(size_t row_count) { return 2 * row_count + RowSelection::kPaddingCount; }

  // `selection` is null for all rows, and otherwise has the order's positions from `first_position`. `order` and
  // `scratch` must outlive the sorter.
  BinSorter(const RowOrder& order, const RowSelection* selection, size_t first_position, std::span<uint16_t> scratch);

  void add_bins(size_t first_row, std::span<const uint16_t> bins);
  // Bins only the selected values, if they are few.
  void add_numbers(size_t first_row, NumericBatch batch, const NumericBinner& binner);

  // Call it after the last batch.
  [[nodiscard]] std::span<const uint16_t> get_bins() const { return bins_; }

 private:
  std::vector<std::vector<Cursor>> cursors_;  // By window.
  std::span<uint16_t> bins_;
  bool is_sparse_;
};

}  // namespace exactsplit
