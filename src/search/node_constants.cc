#include "search/node_constants.h"

#include <algorithm>

#include "search/criteria.h"

namespace exactsplit {
namespace {

template <typename Real>
Interval<Real> bound_quotient(uint64_t numerator, uint64_t denominator) {
  const Real quotient = static_cast<Real>(numerator) / static_cast<Real>(denominator);
  return {quotient * (1 - kRateMargin<Real>), quotient * (1 + kRateMargin<Real>)};
}

template <typename Real>
void set_gradient(TreatmentConstants<Real>& constants, const Estimate& gradient) {
  constants.gradient = static_cast<Real>(gradient.get_value());
  constants.gradient_magnitude = static_cast<Real>(std::max(gradient.get_upper_bound(), -gradient.get_lower_bound()));
}

template <typename Real>
void set_euclidean_constants(CountSpan counts, std::vector<TreatmentConstants<Real>>& treatments) {
  const uint64_t node_row_count = count_rows(counts);
  const Estimate control_rate = Estimate(counts[1]) / count_treatment_rows(counts, 0);
  Estimate control_gradient;
  for (uint32_t treatment = 0; treatment < treatments.size(); ++treatment) {
    const uint64_t row_count = count_treatment_rows(counts, treatment);
    treatments[treatment].rate = bound_quotient<Real>(counts[2 * treatment + 1], row_count);
    treatments[treatment].inverse_share = bound_quotient<Real>(node_row_count, row_count);
    if (treatment == 0) continue;
    const Estimate gradient = (Estimate(counts[2 * treatment + 1]) / row_count - control_rate) * 4;
    set_gradient(treatments[treatment], gradient);
    control_gradient = control_gradient - gradient;
  }
  set_gradient(treatments[0], control_gradient);
}

}  // namespace

template <typename Real>
NodeConstants<Real>::NodeConstants(const Settings& settings, CountSpan counts, uint32_t baseline,
                                   const PayoffTable<Estimate>& payoffs)
    : criterion(settings.tree->criterion),
      baseline(baseline),
      row_count(count_rows(counts)),
      positive_count(count_positives(counts)),
      min_leaf_rows(settings.tree->min_leaf_rows),
      min_treatment_rows(get_min_child_treatment_rows(settings)),
      sum_margin(4 * (count_treatments(counts) + 16) * kUnitRoundoff<Real>),
      treatments(count_treatments(counts)) {
  for (uint32_t treatment = 0; treatment < treatments.size(); ++treatment) {
    for (const int label : {0, 1}) {
      treatments[treatment].counts[label] = counts[2 * treatment + label];
      if (!payoffs.empty()) treatments[treatment].payoffs[label] = payoffs[treatment][label].get_value();
    }
  }
  if (criterion == Criterion::kEuclidean && has_treatment_rows(counts, 1)) set_euclidean_constants(counts, treatments);
}

template struct NodeConstants<float>;
template struct NodeConstants<double>;

}  // namespace exactsplit
