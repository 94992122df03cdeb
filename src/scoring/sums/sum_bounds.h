#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/settings.h"
#include "model/sums.h"

// Float64 bounds on the estimates and gains of a job with sums. docs/scoring-filter.md proves them. They are the same
// on every CPU.
namespace exactsplit {

// The relative margin that covers the roundings of one formula: 512 times the unit roundoff.
inline constexpr double kSumMargin = 0x1p-44;

// Has a relative error of at most 3 roundings. `value` is below 2^127 - 2^63.
inline double convert_to_double(Int128 value) {
  const auto low = static_cast<int64_t>(value);
  return 0x1p64 * static_cast<double>(static_cast<int64_t>(value >> 64) - (low >> 63)) + static_cast<double>(low);
}

struct RealBounds {
  double lower = 0;
  double upper = 0;
};

// One treatment in a range of row sets, each of which contains an inner set and is contained in an outer set.
struct TreatmentBox {
  RealBounds row_count;
  RealBounds weight;
  double mean = 0;  // Every set's S / W is within mean_radius of it.
  double mean_radius = 0;
  double squared_weight = 0;  // These three are of the inner set.
  double cross_product = 0;
  double squared_amount = 0;
};

// By treatment.
using SetBox = std::span<const TreatmentBox>;

// Returns the box of exactly one set of rows.
TreatmentBox create_point_box(uint64_t row_count, const TreatmentSums& sums);

// Bounds the estimates of one stratum. Not thread-safe.
class SumBounds {
 public:
  // `settings` are those of a Stratum. Values are relative to the payoff of `baseline` at y = 0.
  SumBounds(const Settings& settings, uint32_t baseline);

  // Returns bounds on the v of `treatment` minus that of the baseline. Both have rows in every set.
  [[nodiscard]] RealBounds bound_uplift(SetBox box, uint32_t treatment) const;

  // Sets bounds on each treatment's u. The upper ones hold only for a single set.
  void bound_variances(SetBox box, std::span<RealBounds> variances) const;

  // Returns bounds on the gain of the valid candidates in the boxes, given the node's total weight and, for
  // kEuclidean, its measure. The lower bound holds only for a single candidate.
  [[nodiscard]] RealBounds bound_gain(Criterion criterion, SetBox left, SetBox right, double node_weight,
                                      double node_measure) const;

 private:
  [[nodiscard]] RealBounds bound_interaction(SetBox left, SetBox right) const;
  // Returns bounds on a child's total weight times its measure.
  [[nodiscard]] RealBounds bound_weighted_measure(Criterion criterion, SetBox child) const;

  uint32_t baseline_;
  std::vector<double> offsets_;  // By treatment: the payoff at y = 0.
  std::vector<double> spreads_;  // By treatment: the payoff of one unit of y.
  double variance_prior_;
  double squared_unit_;
  mutable std::vector<RealBounds> left_variances_;
  mutable std::vector<RealBounds> right_variances_;
  mutable std::vector<RealBounds> inverse_variances_;
};

}  // namespace exactsplit
