// Bounds on the euclidean gain times the node's row count. The measure is expanded around the node's rates into squares
// and linear terms. The two children's linear terms nearly cancel, so they are combined algebraically.
// Compiled once for each SIMD target.
#if defined(EXACTSPLIT_SEARCH_EUCLIDEAN_BOUNDS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef EXACTSPLIT_SEARCH_EUCLIDEAN_BOUNDS_INL_H
#undef EXACTSPLIT_SEARCH_EUCLIDEAN_BOUNDS_INL_H
#else
#define EXACTSPLIT_SEARCH_EUCLIDEAN_BOUNDS_INL_H
#endif

#include <hwy/highway.h>

#include "scoring/filter/child_bounds-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Bounds one vector of candidates: evaluates the gain once, and adds a bound on the total rounding error.
template <class Tag, typename Real>
EXACTSPLIT_INLINE Interval<hn::Vec<Tag>> bound_euclidean(const NodeConstants<Real>& node,
                                                         const ChildBounds<Tag, false>& children) {
  using Vector = hn::Vec<Tag>;
  const Tag tag;
  const Vector left_rows = children.get_row_count(Side::kLeft).lower;
  const Vector zero = hn::Zero(tag);
  Vector left_control = zero, right_control = zero, left_squares = zero, right_squares = zero;
  Vector linear = zero, linear_magnitude = zero;
  for (size_t treatment = 0; treatment < node.treatments.size(); ++treatment) {
    const TreatmentConstants<Real>& constants = node.treatments[treatment];
    const LabelBounds<Vector> counts = children.get_counts(Side::kLeft, treatment);
    const Vector rows = bound_row_count(counts).lower;
    const Vector left_rate = counts.positive.lower / rows;
    const Vector right_rate =
        (hn::Set(tag, constants.counts[1]) - counts.positive.lower) / (hn::Set(tag, constants.row_count) - rows);
    const Vector imbalance = left_rows - rows * hn::Set(tag, constants.inverse_share);
    const Vector term = (left_rate - right_rate) * (imbalance * hn::Set(tag, constants.gradient));
    linear = linear + term;
    linear_magnitude = linear_magnitude + hn::Abs(term);
    const Vector left_change = left_rate - hn::Set(tag, constants.rate);
    const Vector right_change = right_rate - hn::Set(tag, constants.rate);
    if (treatment == 0) {
      left_control = left_change;
      right_control = right_change;
    } else {
      left_squares = left_squares + (left_change - left_control) * (left_change - left_control);
      right_squares = right_squares + (right_change - right_control) * (right_change - right_control);
    }
  }
  const Vector norm = hn::Sqrt(left_squares * left_rows + right_squares * children.get_row_count(Side::kRight).lower);
  const Vector norm_error = hn::Set(tag, node.norm_error);
  const Interval<Vector> squares = bound_squared_distance<Vector>({norm, norm}, {hn::Neg(norm_error), norm_error});
  const Vector radius = linear_magnitude * hn::Set(tag, node.sum_margin) + hn::Set(tag, node.linear_error);
  return add_intervals(widen_interval(add_intervals(squares, squares), node.sum_margin),
                       {linear - radius, linear + radius});
}

// Returns an upper bound on gradient * rate_difference * imbalance: its midpoint plus its radius.
template <class Vector, typename Real>
EXACTSPLIT_INLINE Vector bound_linear_term(const TreatmentConstants<Real>& constants,
                                           const Interval<Vector>& rate_difference, const Interval<Vector>& imbalance,
                                           Real margin) {
  const hn::DFromV<Vector> tag;
  const Vector midpoint = (rate_difference.lower + rate_difference.upper) * (imbalance.lower + imbalance.upper) *
                          hn::Set(tag, constants.gradient / 4);
  const Vector magnitude = get_magnitude(rate_difference) * get_magnitude(imbalance) *
                           hn::Set(tag, constants.gradient_magnitude * (1 + margin));
  return midpoint + (magnitude - hn::Abs(midpoint));
}

// Bounds one vector of blocks from above, in interval arithmetic.
template <class Tag, typename Real>
EXACTSPLIT_INLINE Interval<hn::Vec<Tag>> bound_euclidean(const NodeConstants<Real>& node,
                                                         const ChildBounds<Tag, true>& children) {
  using Bounds = Interval<hn::Vec<Tag>>;
  const Tag tag;
  const Bounds left_rows = children.get_row_count(Side::kLeft);
  const Bounds zero{hn::Zero(tag), hn::Zero(tag)};
  Bounds left_control = zero, right_control = zero, left_squares = zero, right_squares = zero;
  Bounds linear{hn::Neg(hn::Inf(tag)), hn::Zero(tag)};
  for (size_t treatment = 0; treatment < node.treatments.size(); ++treatment) {
    const TreatmentConstants<Real>& constants = node.treatments[treatment];
    const Bounds left_rate = children.get_positive_rate(Side::kLeft, treatment);
    const Bounds right_rate = children.get_positive_rate(Side::kRight, treatment);
    const Bounds scaled_rows = multiply_intervals(bound_row_count(children.get_counts(Side::kLeft, treatment)),
                                                  widen_constant(tag, constants.inverse_share));
    const Bounds imbalance = subtract_intervals(widen_interval(left_rows, kRateMargin<Real>), scaled_rows);
    linear.upper = linear.upper +
                   bound_linear_term(constants, subtract_intervals(left_rate, right_rate), imbalance, node.sum_margin);
    const Bounds left_change = subtract_intervals(left_rate, widen_constant(tag, constants.rate));
    const Bounds right_change = subtract_intervals(right_rate, widen_constant(tag, constants.rate));
    if (treatment == 0) {
      left_control = left_change;
      right_control = right_change;
    } else {
      left_squares = add_intervals(left_squares, bound_squared_distance(left_change, left_control));
      right_squares = add_intervals(right_squares, bound_squared_distance(right_change, right_control));
    }
  }
  const Bounds squares = add_intervals(multiply_intervals(left_squares, left_rows),
                                       multiply_intervals(right_squares, children.get_row_count(Side::kRight)));
  return add_intervals(widen_interval(add_intervals(squares, squares), node.sum_margin), linear);
}

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
