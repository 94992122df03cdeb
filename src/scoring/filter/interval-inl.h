// Interval arithmetic on vectors. It rounds to nearest: the operands' margins absorb the rounding errors.
// Compiled once for each SIMD target.
#if defined(EXACTSPLIT_SEARCH_INTERVAL_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef EXACTSPLIT_SEARCH_INTERVAL_INL_H
#undef EXACTSPLIT_SEARCH_INTERVAL_INL_H
#else
#define EXACTSPLIT_SEARCH_INTERVAL_INL_H
#endif

#include <hwy/highway.h>

#include "scoring/filter/node_constants.h"

// Under sanitizers, the fully inlined gain formulas take many minutes to compile.
#if HWY_IS_DEBUG_BUILD || HWY_IS_SANITIZER
#define EXACTSPLIT_INLINE inline
#else
#define EXACTSPLIT_INLINE HWY_INLINE
#endif

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

template <class Vector>
EXACTSPLIT_INLINE Interval<Vector> add_intervals(const Interval<Vector>& first, const Interval<Vector>& second) {
  return {first.lower + second.lower, first.upper + second.upper};
}

template <class Vector>
EXACTSPLIT_INLINE Interval<Vector> subtract_intervals(const Interval<Vector>& first, const Interval<Vector>& second) {
  return {first.lower - second.upper, first.upper - second.lower};
}

// Both operands are non-negative.
template <class Vector>
EXACTSPLIT_INLINE Interval<Vector> multiply_intervals(const Interval<Vector>& first, const Interval<Vector>& second) {
  return {first.lower * second.lower, first.upper * second.upper};
}

// `value` has any sign, and `weight` is non-negative.
template <class Vector>
EXACTSPLIT_INLINE Interval<Vector> apply_weight(const Interval<Vector>& value, const Interval<Vector>& weight) {
  return {hn::Min(value.lower * weight.lower, value.lower * weight.upper),
          hn::Max(value.upper * weight.lower, value.upper * weight.upper)};
}

template <class Vector>
EXACTSPLIT_INLINE Interval<Vector> bound_maximum(const Interval<Vector>& first, const Interval<Vector>& second) {
  return {hn::Max(first.lower, second.lower), hn::Max(first.upper, second.upper)};
}

// Bounds abs(first - second).
template <class Vector>
EXACTSPLIT_INLINE Interval<Vector> bound_distance(const Interval<Vector>& first, const Interval<Vector>& second) {
  const Interval<Vector> distance = bound_maximum(subtract_intervals(first, second), subtract_intervals(second, first));
  return {hn::ZeroIfNegative(distance.lower), distance.upper};
}

template <class Vector>
EXACTSPLIT_INLINE Interval<Vector> bound_squared_distance(const Interval<Vector>& first,
                                                          const Interval<Vector>& second) {
  const Interval<Vector> distance = bound_distance(first, second);
  return multiply_intervals(distance, distance);
}

// Returns the greatest absolute value in `interval`.
template <class Vector>
EXACTSPLIT_INLINE Vector get_magnitude(const Interval<Vector>& interval) {
  return hn::Max(interval.upper, hn::Neg(interval.lower));
}

// Adds the relative `margin` to a non-negative interval.
template <class Vector>
EXACTSPLIT_INLINE Interval<Vector> widen_interval(const Interval<Vector>& interval, hn::TFromV<Vector> margin) {
  const hn::DFromV<Vector> tag;
  return {interval.lower * hn::Set(tag, 1 - margin), interval.upper * hn::Set(tag, 1 + margin)};
}

template <class Tag>
EXACTSPLIT_INLINE Interval<hn::Vec<Tag>> widen_constant(Tag tag, hn::TFromD<Tag> value) {
  return widen_interval<hn::Vec<Tag>>({hn::Set(tag, value), hn::Set(tag, value)}, kRateMargin<hn::TFromD<Tag>>);
}

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
