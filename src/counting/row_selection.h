#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "common/range_set.h"
#include "counting/bin_column.h"

namespace exactsplit {

// Receives consecutive bins, which are valid only during the call.
using BinConsumer = std::function<void(std::span<const uint16_t> bins)>;

// Passes the bins of `rows` of `column` to `consume`, at most one chunk at a time.
void read_all_bins(const BinColumnView& column, Range rows, const BinConsumer& consume);

// A subset of a shard's rows. Immutable.
class RowSelection {
 public:
  // select_values may write this many elements past its result.
  static constexpr size_t kPaddingCount = 64;

  RowSelection() = default;
  // Row i is selected if bit i % 64 of mask[i / 64] is set.
  RowSelection(std::vector<uint64_t> mask, size_t row_count);

  [[nodiscard]] size_t get_selected_count() const { return selected_count_; }
  [[nodiscard]] size_t get_memory_size() const {
    return std::span(mask_).size_bytes() + std::span(sparse_rows_).size_bytes();
  }

  // Returns the constructor's `mask`.
  [[nodiscard]] std::span<const uint64_t> get_mask() const { return mask_; }

  // Returns the selected ones of `values`, which begin at `first_row`. The result lies in `values` or in `buffer`.
  // Value is uint16_t, float or double.
  template <typename Value>
  std::span<const Value> select_values(size_t first_row, std::span<const Value> values, Value* buffer) const;

  // Passes the selected bins of `column` to `consume`, in row order. With few selected rows, time follows their number.
  void read_bins(const BinColumnView& column, const BinConsumer& consume) const {
    read_bins(column, {0, row_count_}, 0, consume);
  }
  // The same for the `column_rows` of `column`, which are the selection's rows from `first_row`.
  void read_bins(const BinColumnView& column, Range column_rows, size_t first_row, const BinConsumer& consume) const;

 private:
  [[nodiscard]] bool is_sparse() const { return selected_count_ < row_count_ / 24; }
  void gather_bins(const BinColumnView& column, Range column_rows, size_t first_row, const BinConsumer& consume) const;

  std::vector<uint64_t> mask_;
  size_t row_count_ = 0;
  size_t selected_count_ = 0;
  std::vector<uint32_t> sparse_rows_;  // The selected rows, if is_sparse().
};

}  // namespace exactsplit
