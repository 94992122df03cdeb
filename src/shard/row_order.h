#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "binning/numeric_binner.h"
#include "common/range_set.h"
#include "counting/row_selection.h"
#include "input/cells/column_values.h"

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

// Takes the cells of a RowOrder's rows in file order, and collects the bins of the selected rows by position. Each
// batch follows the previous one, and has at most kMaxBatchRows rows of one window. Not thread-safe.
class BinSorter {
 public:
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
  struct Cursor {
    std::span<const uint16_t> offsets;  // Of a run's remaining selected rows.
    uint16_t* output;
  };

  // Calls `visit` for each run with its offsets and output in `rows`, and advances its cursor.
  template <typename Visitor>
  void visit_runs(Range rows, Visitor visit);

  std::vector<std::vector<Cursor>> cursors_;  // By window.
  std::span<uint16_t> bins_;
  bool is_sparse_;
};

}  // namespace exactsplit
