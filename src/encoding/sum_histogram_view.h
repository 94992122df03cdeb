#pragma once

#include <cstdint>

#include "model/sums.h"

namespace exactsplit {

// The sums of a cell in a job without weights, where W = A = the row count and B = S.
struct AmountSums {
  Int128 amount = 0;
  Int128 squared_amount = 0;

  AmountSums& operator+=(const AmountSums& other) {
    amount += other.amount;
    squared_amount += other.squared_amount;
    return *this;
  }
};

// Return all sums of a cell with `row_count` rows.
inline TreatmentSums expand_cell(const TreatmentSums& cell, uint64_t /*row_count*/) { return cell; }
inline TreatmentSums expand_cell(const AmountSums& cell, uint64_t row_count) {
  return {row_count, row_count, cell.amount, cell.amount, cell.squared_amount};
}

// The sums of one (feature, node) histogram, which the caller owns: cells[treatment * bin_count + bin]. One of the
// pointers is set, or none in a job without sums.
struct SumHistogramView {
  const TreatmentSums* weighted_cells = nullptr;
  const AmountSums* unweighted_cells = nullptr;
  uint32_t bin_count = 0;
};

}  // namespace exactsplit
