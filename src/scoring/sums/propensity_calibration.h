#pragma once

#include <cstdint>
#include <optional>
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

struct CalibrationInput {
  std::vector<PropensityHistogram> histograms;  // By treatment.
  PropensityHistogram removed;                  // Of the logged rows that only a filter on the treatment removed.
  bool has_two_decimals = false;                // Whether many cells may have been rounded to two decimals.
  bool may_lack_treatment = false;              // Whether the log may have a treatment that no histogram counts.
};

// Returns the greatest contradiction, if any exceeds sampling noise.
std::optional<Miscalibration> find_miscalibration(const CalibrationInput& input, const Rational& design_effect);

}  // namespace exactsplit
