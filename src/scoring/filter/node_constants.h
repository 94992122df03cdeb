#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <vector>

#include "model/settings.h"
#include "scoring/payoff_table.h"

// The constants that the scoring filter derives from a node's counts. docs/scoring-filter.md defines the symbols.
namespace exactsplit {

// A closed interval of scalars, or one for each lane of a vector.
template <typename Value>
struct Interval {
  Value lower;
  Value upper;
};

template <typename Real>
inline constexpr Real kUnitRoundoff = std::numeric_limits<Real>::epsilon() / 2;

// The relative margin of the bounds on a rate. It absorbs 15 roundings.
template <typename Real>
inline constexpr Real kRateMargin = 16 * kUnitRoundoff<Real>;

template <typename Real>
struct TreatmentConstants {
  std::array<Real, 2> counts;   // By label.
  std::array<Real, 2> payoffs;  // By label. Only for `payoff`.
  Real row_count;

  // Only for `interaction`.
  bool has_spread;      // Whether the two payoffs differ.
  Real inverse_spread;  // The least absolute spread of all treatments, over this treatment's spread.

  // Only for `euclidean`.
  Real rate;
  Real inverse_share;       // The node's rows over the treatment's.
  Real gradient;            // The derivative of the euclidean measure by this treatment's rate.
  Real gradient_magnitude;  // abs(gradient) plus its error bound.
};

// Real is float or double, and represents the node's row count exactly.
template <typename Real>
struct NodeConstants {
  // `payoffs` is empty unless uses_payoff.
  NodeConstants(const Settings& settings, CountSpan counts, uint32_t baseline, const PayoffTable<Estimate>& payoffs);

  Criterion criterion;
  uint32_t baseline;
  Real row_count;
  Real positive_count;
  Real min_leaf_rows;
  Real min_treatment_rows;
  Real sum_margin;  // The relative margin of a sum over the treatments.
  std::vector<TreatmentConstants<Real>> treatments;
  Real norm_error = 0;  // Only for `euclidean`, like linear_error.
  Real linear_error = 0;
  Interval<Real> measure{};  // Only for chi_squared and kl. SplitFilter sets it.
};

}  // namespace exactsplit
