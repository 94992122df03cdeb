#include "model/row_rounding.h"

#include <cmath>

#include "common/canonical_json.h"
#include "model/sums.h"

namespace exactsplit {
namespace {

Rational convert_to_decimal(double value) { return parse_rational(format_number(value)).value(); }

int64_t round_half_even(const Rational& value) {
  const Rational shifted = value + Rational(1, 2);
  mpz_class result;
  mpz_fdiv_q(result.get_mpz_t(), shifted.get_num_mpz_t(), shifted.get_den_mpz_t());
  return result.get_si() - (shifted.get_den() == 1 ? result.get_si() & 1 : 0);
}

// `estimate` is the result of compute_quotient after at most 7 roundings. Returns nothing if it is NaN, or rounds to a
// magnitude of at least `limit`.
template <typename QuotientFunction>
std::optional<int64_t> round_quotient(double estimate, int64_t limit, const QuotientFunction& compute_quotient) {
  const bool is_small = std::abs(estimate) < 2 * static_cast<double>(limit);
  if (!is_small) return std::nullopt;
  auto result = static_cast<int64_t>(estimate + std::copysign(0.5, estimate));
  if (std::abs(estimate - static_cast<double>(result)) >= 0.5 - 0x1p-50 * std::abs(estimate))
    result = round_half_even(compute_quotient());
  return std::abs(result) < limit ? std::optional(result) : std::nullopt;
}

}  // namespace

std::optional<uint32_t> round_weight(double weight, double propensity) {
  const bool is_in_range = weight > 0 && propensity > 0 && propensity <= 1 && std::isfinite(weight);
  if (!is_in_range) return std::nullopt;
  const auto compute_quotient = [&]() -> Rational {
    return kWeightScale * convert_to_decimal(weight) / convert_to_decimal(propensity);
  };
  // The decimal of a subnormal number is further from it than one rounding.
  const bool is_normal = std::isnormal(weight) && std::isnormal(propensity);
  const double estimate = is_normal ? kWeightScale * (weight / propensity) : round_to_double(compute_quotient());
  const std::optional<int64_t> result = round_quotient(estimate, kWeightLimit, compute_quotient);
  return result > 0 ? std::optional<uint32_t>(*result) : std::nullopt;
}

bool is_weight_precise(double weight, double propensity) {
  constexpr int kPercent = 100;
  if (weight >= kMinPreciseWeight * propensity) return true;
  const double estimate = kWeightScale * (weight / propensity);
  const uint32_t rounded = round_weight(weight, propensity).value_or(0);
  const double margin = estimate - kPercent * std::abs(rounded - estimate);
  if (std::abs(margin) > 0x1p-30) return margin > 0;
  const Rational quotient = kWeightScale * convert_to_decimal(weight) / convert_to_decimal(propensity);
  return kPercent * abs(rounded - quotient) <= quotient;
}

std::optional<int64_t> AmountRounder::round_amount(double amount) const {
  return round_quotient(amount * scale_, kWeightedAmountLimit,
                        [&]() -> Rational { return convert_to_decimal(amount) / resolution_; });
}

}  // namespace exactsplit
