// Bounds on the gain of each criterion. docs/scoring-filter.md proves them by counting the roundings of this code.
// Compiled once for each SIMD target.
#if defined(EXACTSPLIT_SEARCH_GAIN_BOUNDS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef EXACTSPLIT_SEARCH_GAIN_BOUNDS_INL_H
#undef EXACTSPLIT_SEARCH_GAIN_BOUNDS_INL_H
#else
#define EXACTSPLIT_SEARCH_GAIN_BOUNDS_INL_H
#endif

#include <hwy/highway.h>

#include "scoring/filter/child_bounds-inl.h"
#include "scoring/filter/euclidean_bounds-inl.h"
#include "scoring/filter/interaction_bounds-inl.h"
#include "scoring/filter/logarithm-inl.h"
#include "scoring/split/criteria.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Bounds the gain times the node's row count for each lane of a ChildBounds.
template <class Tag, bool kIsBlock>
class GainFormulas {
 public:
  using Real = hn::TFromD<Tag>;
  using Vector = hn::Vec<Tag>;
  using Bounds = Interval<Vector>;

  EXACTSPLIT_INLINE GainFormulas(const NodeConstants<Real>& node, const Real* left_counts, size_t stride)
      : children_(node, left_counts, stride), node_(node) {}

  // Returns [0, 0] for an invalid lane. For a block, only the upper bound is meaningful.
  [[nodiscard]] EXACTSPLIT_INLINE Bounds bound_gain(Criterion criterion) const {
    const auto is_valid = children_.get_validity();
    if (hn::AllFalse(Tag(), is_valid)) return broadcast_value(0);
    const Bounds gain = bound_criterion(criterion);
    return {hn::IfThenElseZero(is_valid, gain.lower), hn::IfThenElseZero(is_valid, gain.upper)};
  }

  // Bounds a child's chi_squared or kl measure.
  [[nodiscard]] EXACTSPLIT_INLINE Bounds bound_measure(Side side) const {
    return node_.criterion == Criterion::kKl ? bound_kl_measure(side) : bound_chi_squared_measure(side);
  }

 private:
  static constexpr Real kEpsilon = Real{1} / kInverseEpsilon;

  static EXACTSPLIT_INLINE Bounds broadcast_interval(const Interval<Real>& interval) {
    return {hn::Set(Tag(), interval.lower), hn::Set(Tag(), interval.upper)};
  }
  static EXACTSPLIT_INLINE Bounds broadcast_value(Real value) { return broadcast_interval({value, value}); }

  [[nodiscard]] EXACTSPLIT_INLINE Bounds bound_criterion(Criterion criterion) const {
    switch (criterion) {
      case Criterion::kEuclidean:
        return bound_euclidean(node_, children_);
      case Criterion::kPayoff:
        return add_intervals(bound_payoff_term(Side::kLeft), bound_payoff_term(Side::kRight));
      case Criterion::kGini:
        return bound_gini();
      case Criterion::kDeltaDeltaP:
        return bound_delta_delta_p();
      case Criterion::kInteraction:
        return bound_interaction(node_, children_);
      default:
        return add_intervals(bound_measure_term(Side::kLeft), bound_measure_term(Side::kRight));
    }
  }

  [[nodiscard]] EXACTSPLIT_INLINE Bounds bound_gini() const {
    const Bounds square =
        bound_squared_distance(children_.get_pooled_rate(Side::kLeft), children_.get_pooled_rate(Side::kRight));
    const Bounds weight =
        multiply_intervals(children_.get_row_count(Side::kLeft), children_.get_row_count(Side::kRight));
    const Bounds gain = multiply_intervals(square, multiply_intervals(weight, broadcast_value(2 / node_.row_count)));
    return widen_interval(gain, node_.sum_margin);
  }

  [[nodiscard]] EXACTSPLIT_INLINE Bounds bound_rate_difference(size_t treatment) const {
    return subtract_intervals(children_.get_positive_rate(Side::kLeft, treatment),
                              children_.get_positive_rate(Side::kRight, treatment));
  }

  [[nodiscard]] EXACTSPLIT_INLINE Bounds bound_delta_delta_p() const {
    const Bounds control_difference = bound_rate_difference(0);
    Bounds gain = broadcast_value(0);
    for (size_t treatment = 1; treatment < node_.treatments.size(); ++treatment) {
      gain = bound_maximum(gain, bound_distance(bound_rate_difference(treatment), control_difference));
    }
    return multiply_intervals(gain, broadcast_value(node_.row_count));
  }

  [[nodiscard]] EXACTSPLIT_INLINE Bounds bound_mean_payoff(Side side, size_t treatment) const {
    const LabelBounds<Vector> rates = bound_rates(children_.get_counts(side, treatment));
    const auto& [negative_payoff, positive_payoff] = node_.treatments[treatment].payoffs;
    return add_intervals(apply_weight(broadcast_value(negative_payoff), rates.negative),
                         apply_weight(broadcast_value(positive_payoff), rates.positive));
  }

  [[nodiscard]] EXACTSPLIT_INLINE Bounds bound_payoff_term(Side side) const {
    const Bounds baseline_payoff = bound_mean_payoff(side, node_.baseline);
    Bounds measure = broadcast_value(0);
    for (size_t treatment = 0; treatment < node_.treatments.size(); ++treatment) {
      if (treatment == node_.baseline) continue;
      measure = bound_maximum(measure, subtract_intervals(bound_mean_payoff(side, treatment), baseline_payoff));
    }
    return multiply_intervals(measure, children_.get_row_count(side));
  }

  [[nodiscard]] EXACTSPLIT_INLINE Bounds bound_measure_term(Side side) const {
    return apply_weight(subtract_intervals(bound_measure(side), broadcast_interval(node_.measure)),
                        children_.get_row_count(side));
  }

  // Bounds the reciprocal of `rate` clamped to [kEpsilon, max_rate].
  static EXACTSPLIT_INLINE Bounds invert_clamped_rate(const Bounds& rate, Real max_rate) {
    const Bounds limits = broadcast_interval({kEpsilon, max_rate});
    const Vector one = hn::Set(Tag(), 1);
    return {one / hn::Clamp(rate.upper, limits.lower, limits.upper),
            one / hn::Clamp(rate.lower, limits.lower, limits.upper)};
  }

  [[nodiscard]] EXACTSPLIT_INLINE Bounds bound_chi_squared_measure(Side side) const {
    const LabelBounds<Vector> control = bound_rates(children_.get_counts(side, 0));
    Bounds squares = broadcast_value(0);
    for (size_t treatment = 1; treatment < node_.treatments.size(); ++treatment) {
      squares = add_intervals(squares,
                              bound_squared_distance(children_.get_positive_rate(side, treatment), control.positive));
    }
    const Bounds weight =
        add_intervals(invert_clamped_rate(control.negative, 1), invert_clamped_rate(control.positive, 1));
    return widen_interval(multiply_intervals(squares, weight), node_.sum_margin);
  }

  // Bounds rate * ln(rate * control_inverse), except for the absolute error that bound_kl_measure adds.
  [[nodiscard]] EXACTSPLIT_INLINE Bounds bound_kl_term(Vector rate, Vector control_inverse) const {
    const Vector term = rate * compute_logarithm(rate * control_inverse);
    const Vector radius = hn::Abs(term) * hn::Set(Tag(), node_.sum_margin);
    return {term - radius, term + radius};
  }

  [[nodiscard]] EXACTSPLIT_INLINE Bounds bound_kl_measure(Side side) const {
    const LabelBounds<Vector> control = bound_rates(children_.get_counts(side, 0), 0);
    const Bounds negative_inverse = invert_clamped_rate(control.negative, 1 - kEpsilon);
    const Bounds positive_inverse = invert_clamped_rate(control.positive, 1 - kEpsilon);
    const Real absolute_error = kRateMargin<Real> * static_cast<Real>(node_.treatments.size() - 1);
    Bounds measure = broadcast_interval({-absolute_error, absolute_error});
    for (size_t treatment = 1; treatment < node_.treatments.size(); ++treatment) {
      const LabelBounds<Vector> rates = bound_rates(children_.get_counts(side, treatment), 0);
      Bounds divergence = add_intervals(bound_kl_term(rates.positive.upper, positive_inverse.upper),
                                        bound_kl_term(rates.negative.lower, negative_inverse.lower));
      if constexpr (kIsBlock) {
        // The divergence is greatest at one of the two corners where the rates are furthest apart.
        divergence =
            bound_maximum(divergence, add_intervals(bound_kl_term(rates.positive.lower, positive_inverse.lower),
                                                    bound_kl_term(rates.negative.upper, negative_inverse.upper)));
      }
      measure = add_intervals(measure, divergence);
    }
    const auto has_positives = hn::Gt(control.positive.upper, hn::Zero(Tag()));
    return {hn::IfThenElseZero(has_positives, measure.lower), hn::IfThenElseZero(has_positives, measure.upper)};
  }

  ChildBounds<Tag, kIsBlock> children_;
  const NodeConstants<Real>& node_;
};

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
