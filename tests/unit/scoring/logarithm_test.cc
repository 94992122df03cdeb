#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "scoring/filter/logarithm-inl.h"
#include "scoring/filter/node_constants.h"

namespace exactsplit::HWY_NAMESPACE {
namespace {

template <typename Real>
void check_relative_error() {
  std::mt19937_64 random(1);
  for (int index = 0; index < 500'000; ++index) {
    // The magnitude of the logarithm is spread over all scales, to cover values near 1.
    const double logarithm = std::ldexp(std::uniform_real_distribution(-40.0, 40.0)(random), -(index % 60));
    const auto value = static_cast<Real>(std::exp(logarithm));
    const long double expected = std::log(static_cast<long double>(value));
    const Real actual = hn::GetLane(compute_logarithm(hn::Set(hn::CappedTag<Real, 1>(), value)));
    ASSERT_LE(std::abs(actual - expected), 12 * kUnitRoundoff<Real> * std::abs(expected)) << "value=" << value;
  }
}

TEST(LogarithmTest, StaysWithinErrorBoundInFloat32) { check_relative_error<float>(); }

TEST(LogarithmTest, StaysWithinErrorBoundInFloat64) { check_relative_error<double>(); }

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
