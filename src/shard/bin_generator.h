#pragma once

#include <cstdint>
#include <span>
#include <utility>

#include "binning/numeric_binner.h"
#include "input/column_values.h"

namespace exactsplit {

// Computes the bins of any rows of one random-access column. Thread-safe.
class BinGenerator {
 public:
  BinGenerator(NumberGatherer gatherer, NumericBinner binner)
      : gatherer_(std::move(gatherer)), binner_(std::move(binner)) {}

  // Writes the bin of row_offsets[i] to bins[i]. It is fastest for a multiple of 512 rows.
  void generate_bins(std::span<const uint32_t> row_offsets, std::span<uint16_t> bins) const;

 private:
  NumberGatherer gatherer_;
  NumericBinner binner_;
};

}  // namespace exactsplit
