#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "counting/bin_column.h"

namespace exactsplit {

// Receives consecutive bins, which are valid only during the call.
using BinConsumer = std::function<void(std::span<const uint16_t> bins)>;

// A subset of a shard's rows. Immutable.
class RowSelection {
 public:
  // select_values may write this many elements past its result.
  static constexpr size_t kPaddingCount = 64;

  RowSelection() = default;
  // Row i is selected if bit i % 64 of mask[i / 64] is set.
  RowSelection(std::vector<uint64_t> mask, size_t row_count);

  [[nodiscard]] size_t get_selected_count() const { return selected_count_; }

  // Returns the selected ones of `values`, which begin at `first_row`. The result lies in `values` or in `buffer`.
  // Value is uint16_t, float or double.
  template <typename Value>
  std::span<const Value> select_values(size_t first_row, std::span<const Value> values, Value* buffer) const;

  // Passes the selected bins of `column` to `consume`, in row order. With few selected rows, time follows their number.
  void read_bins(const BinColumnView& column, const BinConsumer& consume) const;

 private:
  [[nodiscard]] bool is_sparse() const { return selected_count_ < row_count_ / 24; }

  std::vector<uint64_t> mask_;
  size_t row_count_ = 0;
  size_t selected_count_ = 0;
  std::vector<uint32_t> sparse_rows_;  // The selected rows, if is_sparse().
};

}  // namespace exactsplit
