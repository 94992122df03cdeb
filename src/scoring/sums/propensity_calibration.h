#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/rational.h"
#include "model/sums.h"

// The calibration check of docs/amounts.md, which compares the propensities with the treatments alone. Thread-safe.
namespace exactsplit {

// A row with the propensity p is in the bin ceil(512 p), so bin 0 is empty.
inline constexpr uint32_t kPropensityBinCount = 512;

// For each bin of one treatment: the sums of k as `weight`, and of k^2 as `squared_weight`.
using PropensityHistogram = SumVector;

// The rows of `treatment` whose propensity exceeds `min_propensity` imply more or fewer rows of other treatments than
// the input has. Both counts are sums of k.
struct Miscalibration {
  uint32_t treatment = 0;
  double min_propensity = 0;
  double implied_weight = 0;
  double observed_weight = 0;
};

// Returns the greatest contradiction, if any exceeds sampling noise. `histograms` are by treatment.
// `has_two_decimals`: whether many cells may have been rounded to two decimals.
std::optional<Miscalibration> find_miscalibration(std::span<const PropensityHistogram> histograms,
                                                  bool has_two_decimals, const Rational& design_effect);

}  // namespace exactsplit
