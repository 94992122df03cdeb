// A logarithm with a proven error bound and the same result on every target, which library functions do not promise.
// Compiled once for each SIMD target.
#if defined(EXACTSPLIT_SEARCH_LOGARITHM_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef EXACTSPLIT_SEARCH_LOGARITHM_INL_H
#undef EXACTSPLIT_SEARCH_LOGARITHM_INL_H
#else
#define EXACTSPLIT_SEARCH_LOGARITHM_INL_H
#endif

#include <hwy/highway.h>

#include <bit>
#include <numbers>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Returns ln(value) of a positive normal value with a relative error below 12 unit roundoffs, and a finite number for
// 0.
template <class Vector>
HWY_INLINE Vector compute_logarithm(Vector value) {
  using Real = hn::TFromV<Vector>;
  using Bits = hwy::MakeSigned<Real>;
  constexpr int kMantissaBits = hwy::MantissaBits<Real>();
  constexpr int kTermCount = sizeof(Real) == sizeof(float) ? 5 : 10;
  const hn::DFromV<Vector> tag;
  const hn::RebindToSigned<decltype(tag)> bits_tag;

  // value = 2^exponent * mantissa, with the mantissa in [sqrt(2) / 2, sqrt(2)).
  const auto bits = hn::BitCast(bits_tag, value);
  const auto min_mantissa_bits = hn::Set(bits_tag, std::bit_cast<Bits>(std::numbers::sqrt2_v<Real> / 2));
  const auto exponent = hn::ShiftRight<kMantissaBits>(hn::Sub(bits, min_mantissa_bits));
  const Vector mantissa = hn::BitCast(tag, hn::Sub(bits, hn::ShiftLeft<kMantissaBits>(exponent)));

  // ln(mantissa) = 2 atanh(ratio).
  const Vector ratio = (mantissa - hn::Set(tag, 1)) / (mantissa + hn::Set(tag, 1));
  const Vector square = ratio * ratio;
  Vector series = hn::Set(tag, Real{2} / (2 * kTermCount - 1));
  HWY_UNROLL(16)
  for (int term = kTermCount - 2; term >= 0; --term) series = series * square + hn::Set(tag, Real{2} / (2 * term + 1));
  return hn::ConvertTo(tag, exponent) * hn::Set(tag, std::numbers::ln2_v<Real>) + ratio * series;
}

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
