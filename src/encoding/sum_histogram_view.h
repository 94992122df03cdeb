#pragma once

#include <cstddef>
#include <cstdint>

#include "model/sums.h"

namespace exactsplit {

// The sums of a cell in a job without weights, where W = A = the row count and B = S.
struct AmountSums {
  Int128 amount = 0;
  Int128 squared_amount = 0;
};

// The sums of one (feature, node) histogram, which the caller owns: cells[treatment * bin_count + bin]. At most one of
// the pointers is set, and none in a job without sums.
struct SumHistogramView {
  const TreatmentSums* weighted_cells = nullptr;
  const AmountSums* unweighted_cells = nullptr;
  uint32_t bin_count = 0;

  [[nodiscard]] bool empty() const { return bin_count == 0; }

  // Adds a cell, which has `row_count` rows, to `sums`.
  [[gnu::always_inline]] void add_cell(uint32_t treatment, uint32_t bin, uint64_t row_count,
                                       TreatmentSums& sums) const {
    const size_t index = size_t{treatment} * bin_count + bin;
    if (weighted_cells != nullptr) {
      sums += weighted_cells[index];
    } else {
      const auto& [amount, squared_amount] = unweighted_cells[index];
      sums += {row_count, row_count, amount, amount, squared_amount};
    }
  }
};

}  // namespace exactsplit
