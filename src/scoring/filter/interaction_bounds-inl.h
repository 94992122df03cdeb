// Bounds on the interaction gain times the node's row count. The square root of the gain is a weighted distance of the
// rate differences from a line, so it changes by at most the weighted norm of their errors.
// Compiled once for each SIMD target.
#if defined(EXACTSPLIT_SEARCH_INTERACTION_BOUNDS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef EXACTSPLIT_SEARCH_INTERACTION_BOUNDS_INL_H
#undef EXACTSPLIT_SEARCH_INTERACTION_BOUNDS_INL_H
#else
#define EXACTSPLIT_SEARCH_INTERACTION_BOUNDS_INL_H
#endif

#include <hwy/highway.h>

#include "scoring/filter/child_bounds-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Returns a lower bound on p (1 - p) for the positive rate p.
template <class Vector>
EXACTSPLIT_INLINE Vector bound_label_variance(const LabelBounds<Vector>& rates) {
  return rates.negative.lower * rates.positive.lower;
}

// Returns a lower bound on g (1 - g), where g is a child's pooled rate with one more row of each label.
template <class Tag, bool kIsBlock>
EXACTSPLIT_INLINE hn::Vec<Tag> bound_pooled_variance(const ChildBounds<Tag, kIsBlock>& children, Side side) {
  using Vector = hn::Vec<Tag>;
  const Interval<Vector> one{hn::Set(Tag(), 1), hn::Set(Tag(), 1)};
  const LabelBounds<Vector> counts = children.get_pooled_counts(side);
  return bound_label_variance(
      bound_rates<Vector>({add_intervals(counts.negative, one), add_intervals(counts.positive, one)}));
}

template <class Tag, bool kIsBlock, typename Real>
EXACTSPLIT_INLINE Interval<hn::Vec<Tag>> bound_interaction(const NodeConstants<Real>& node,
                                                           const ChildBounds<Tag, kIsBlock>& children) {
  using Vector = hn::Vec<Tag>;
  const Tag tag;
  const Vector left_pooled_variance = bound_pooled_variance(children, Side::kLeft);
  const Vector right_pooled_variance = bound_pooled_variance(children, Side::kRight);
  const Vector zero = hn::Zero(tag);
  // Weighted sums over the treatments. Midpoints and radii are doubled.
  Vector midpoint_squares = zero, radius_squares = zero, direction_squares = zero, projection = zero;
  for (size_t treatment = 0; treatment < node.treatments.size(); ++treatment) {
    const TreatmentConstants<Real>& constants = node.treatments[treatment];
    if (!constants.has_spread) continue;
    const LabelBounds<Vector> left_counts = children.get_counts(Side::kLeft, treatment);
    const LabelBounds<Vector> right_counts = children.get_counts(Side::kRight, treatment);
    const LabelBounds<Vector> left_rates = bound_rates(left_counts);
    const LabelBounds<Vector> right_rates = bound_rates(right_counts);
    const Vector left_rows = bound_row_count(left_counts).upper;
    const Vector right_rows = bound_row_count(right_counts).upper;
    const Vector weight = left_rows * right_rows /
                          (hn::Max(bound_label_variance(left_rates), left_pooled_variance) * right_rows +
                           hn::Max(bound_label_variance(right_rates), right_pooled_variance) * left_rows);
    const Interval<Vector> difference = subtract_intervals(left_rates.positive, right_rates.positive);
    const Vector midpoint = difference.upper + difference.lower;
    const Vector radius = difference.upper - difference.lower;
    const Vector direction = hn::Set(tag, constants.inverse_spread);
    midpoint_squares = midpoint_squares + weight * midpoint * midpoint;
    radius_squares = radius_squares + weight * radius * radius;
    direction_squares = direction_squares + weight * direction * direction;
    projection = projection + weight * midpoint * direction;
  }
  // direction_squares is 0, together with the projection, or else exceeds 1.
  const Vector residual = midpoint_squares - projection * (projection / hn::Max(direction_squares, hn::Set(tag, 1)));
  const Vector residual_error = midpoint_squares * hn::Set(tag, node.sum_margin);
  const Interval<Vector> distance{hn::Sqrt(hn::ZeroIfNegative(residual - residual_error)),
                                  hn::Sqrt(residual + residual_error)};
  const Vector radius_norm = hn::Sqrt(radius_squares);
  const Vector max_change = radius_norm * hn::Set(tag, 1 + node.sum_margin);
  const Interval<Vector> gain =
      bound_squared_distance<Vector>(widen_interval(distance, kRateMargin<Real>), {hn::Neg(max_change), max_change});
  const Vector scale = hn::Set(tag, node.row_count / 4);
  return widen_interval(multiply_intervals(gain, {scale, scale}), node.sum_margin);
}

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
