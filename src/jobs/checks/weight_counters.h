#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "model/sums.h"

// The counters from which the propensity check gets n, W and A of one treatment. They may be summed for 2^37 rows.
namespace exactsplit {

inline constexpr size_t kWeightCounterCount = 4;
inline constexpr int kLowSquareBitCount = 24;

// Returns those of one row: 1, w, and the low and the high bits of w^2.
inline std::array<uint64_t, kWeightCounterCount> get_weight_counters(uint64_t weight) {
  return {1, weight, weight * weight % (uint64_t{1} << kLowSquareBitCount), weight * weight >> kLowSquareBitCount};
}

inline void add_weight_counters(uint64_t weight, uint64_t* counters) {
  for (const uint64_t counter : get_weight_counters(weight)) *counters++ += counter;
}

// `counters` are by treatment. The row counts become those of the negative label.
inline Totals read_weight_counters(std::span<const uint64_t> counters) {
  const size_t treatment_count = counters.size() / kWeightCounterCount;
  Totals totals{ClassCounts(count_classes(treatment_count)), SumVector(treatment_count)};
  for (size_t treatment = 0; treatment < treatment_count; ++treatment) {
    const uint64_t* sums = &counters[treatment * kWeightCounterCount];
    totals.counts[get_class_index(treatment, kNegativeLabel)] = sums[0];
    totals.sums[treatment] = {sums[1], (Int128{sums[3]} << kLowSquareBitCount) + sums[2]};
  }
  return totals;
}

}  // namespace exactsplit
