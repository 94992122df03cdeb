#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "model/class_layout.h"

// The integer sums of a job with amounts, weights or propensities (docs/amounts.md). Each row has a weight w and an
// amount y. Its class has the positive label exactly if y is not 0.
namespace exactsplit {

using Int128 = __int128_t;

// The w of a row with the weight 1 and the propensity 1. A job without either column has w = 1.
inline constexpr uint32_t kWeightScale = 256;
// Exclusive limits on w, on |w y| and on the row count. Within them, every sum is below 2^127 in magnitude.
inline constexpr int64_t kWeightLimit = int64_t{1} << 24;
inline constexpr int64_t kWeightedAmountLimit = int64_t{1} << 45;
inline constexpr uint64_t kSummedRowLimit = uint64_t{1} << 37;

// The sums over some rows of one treatment.
struct TreatmentSums {
  Int128 weight = 0;          // W = sum of w.
  Int128 squared_weight = 0;  // A = sum of w^2.
  Int128 amount = 0;          // S = sum of w y.
  Int128 cross_product = 0;   // B = sum of w^2 y.
  Int128 squared_amount = 0;  // C = sum of w^2 y^2.

  // The arguments are within the limits above.
  void add_row(int64_t row_weight, int64_t row_amount) {
    const int64_t weighted_amount = row_weight * row_amount;
    weight += row_weight;
    squared_weight += static_cast<Int128>(row_weight * row_weight);
    amount += weighted_amount;
    cross_product += Int128{weighted_amount} * row_weight;
    squared_amount += Int128{weighted_amount} * weighted_amount;
  }

  bool operator==(const TreatmentSums&) const = default;
};

// In the order of a policy's `sums`.
inline constexpr std::array kSumMembers = {&TreatmentSums::weight, &TreatmentSums::squared_weight,
                                           &TreatmentSums::amount, &TreatmentSums::cross_product,
                                           &TreatmentSums::squared_amount};

inline TreatmentSums& operator+=(TreatmentSums& sums, const TreatmentSums& other) {
  for (const auto member : kSumMembers) sums.*member += other.*member;
  return sums;
}

inline TreatmentSums operator-(TreatmentSums sums, const TreatmentSums& other) {
  for (const auto member : kSumMembers) sums.*member -= other.*member;
  return sums;
}

// By treatment. Empty in a job without sums.
using SumVector = std::vector<TreatmentSums>;
using SumSpan = std::span<const TreatmentSums>;

inline SumVector add_sums(SumVector first, SumSpan second) {
  for (size_t index = 0; index < first.size(); ++index) first[index] += second[index];
  return first;
}

inline SumVector subtract_sums(SumSpan total, SumSpan part) {
  SumVector difference(total.size());
  for (size_t index = 0; index < total.size(); ++index) difference[index] = total[index] - part[index];
  return difference;
}

// All that scoring knows of a set of rows. Counts alone convert to it, for a job without sums.
struct TotalsView {
  TotalsView(CountSpan class_counts, SumSpan treatment_sums = {}) : counts(class_counts), sums(treatment_sums) {}
  TotalsView(const ClassCounts& class_counts, SumSpan treatment_sums = {})
      : counts(class_counts), sums(treatment_sums) {}

  CountSpan counts;
  SumSpan sums;
};

// Owns the memory of a TotalsView.
struct Totals {
  ClassCounts counts;
  SumVector sums;

  operator TotalsView() const { return {counts, sums}; }
};

// Returns the totals of two disjoint sets of rows.
inline Totals add_totals(TotalsView first, TotalsView second) {
  Totals totals{{first.counts.begin(), first.counts.end()},
                add_sums({first.sums.begin(), first.sums.end()}, second.sums)};
  for (size_t index = 0; index < totals.counts.size(); ++index) totals.counts[index] += second.counts[index];
  return totals;
}

}  // namespace exactsplit
