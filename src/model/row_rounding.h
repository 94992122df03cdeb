#pragma once

#include <cstdint>
#include <optional>

#include "common/rational.h"

// The rounding of a row's cells to its integers w and y (docs/amounts.md). The value of a float64 is its shortest
// round-trip decimal, and a tie goes to the even integer. All functions are thread-safe.
namespace exactsplit {

// Returns round(256 * weight / propensity), or nothing unless the propensity is in (0, 1] and 1 <= w < kWeightLimit.
std::optional<uint32_t> round_weight(double weight, double propensity);

// Returns whether round_weight has a result within 1% of the quotient. It has one from this weight on, unless the
// quotient is too large.
inline constexpr double kMinPreciseWeight = 0.2;
bool is_weight_precise(double weight, double propensity);

class AmountRounder {
 public:
  explicit AmountRounder(const Rational& resolution)
      : resolution_(resolution), scale_(Rational(1 / resolution).get_d()) {}

  // Returns round(amount / resolution), or nothing unless its magnitude is below kWeightedAmountLimit.
  [[nodiscard]] std::optional<int64_t> round_amount(double amount) const;

 private:
  Rational resolution_;
  double scale_;
};

}  // namespace exactsplit
