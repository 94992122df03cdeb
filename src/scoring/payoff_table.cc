#include "scoring/payoff_table.h"

namespace exactsplit {
namespace {

template <typename Number, typename Converter>
PayoffTable<Number> convert_payoffs(const PayoffTable<Rational>& payoffs, const Converter& convert_payoff) {
  PayoffTable<Number> table;
  table.reserve(payoffs.size());
  for (const auto& [negative, positive] : payoffs)
    table.push_back({convert_payoff(negative), convert_payoff(positive)});
  return table;
}

}  // namespace

PayoffTable<Estimate> estimate_payoffs(const PayoffTable<Rational>& payoffs, const Rational& offset) {
  Rational difference;
  return convert_payoffs<Estimate>(payoffs, [&](const Rational& payoff) {
    if (offset == 0) return Estimate(payoff.get_d());
    difference = payoff - offset;
    return Estimate(difference.get_d());
  });
}

std::vector<double> estimate_payoff_spreads(const PayoffTable<Rational>& payoffs) {
  std::vector<double> spreads(payoffs.size());
  for (uint32_t treatment = 0; treatment < payoffs.size(); ++treatment) {
    spreads[treatment] = compute_payoff_spread(payoffs, treatment).get_d();
  }
  return spreads;
}

PayoffTable<SmallFraction> scale_payoffs_to_integers(const PayoffTable<Rational>& payoffs, const Rational& offset) {
  Rational divisor = 0;
  for (const auto& treatment_payoffs : payoffs) {
    for (const Rational& payoff : treatment_payoffs) {
      const Rational difference = payoff - offset;
      divisor.get_num() = gcd(divisor.get_num(), difference.get_num());
      divisor.get_den() = lcm(divisor.get_den(), difference.get_den());
    }
  }
  if (divisor == 0) divisor = 1;
  return convert_payoffs<SmallFraction>(payoffs, [&](const Rational& payoff) {
    const Rational integer = (payoff - offset) / divisor;
    return integer.get_num().fits_slong_p() ? SmallFraction(integer.get_num().get_si())
                                            : SmallFraction::create_undefined();
  });
}

}  // namespace exactsplit
