#include "scoring/sums/sum_bounds.h"

#include <algorithm>
#include <cmath>

#include "scoring/payoff_table.h"

namespace exactsplit {
namespace {

double square(double value) { return value * value; }

// `bounds` are not negative.
RealBounds add_margin(RealBounds bounds) { return {bounds.lower * (1 - kSumMargin), bounds.upper * (1 + kSumMargin)}; }

// Returns bounds on the square of a value within `radius` of `center`.
RealBounds bound_square(double center, double radius) {
  return {square(std::max(0.0, std::abs(center) - radius)), square(std::abs(center) + radius)};
}

// Returns bounds on the sum of w^2 (y - m)^2 over the inner set.
RealBounds bound_deviation(const TreatmentBox& box) {
  const double slope = box.cross_product - box.mean * box.squared_weight;
  const double center = box.squared_amount - box.mean * (box.cross_product + slope);
  const double magnitude = box.squared_amount + square(std::abs(box.mean) + box.mean_radius) * box.squared_weight;
  const double radius = 2 * box.mean_radius * std::abs(slope) + kSumMargin * magnitude;
  return {std::max(0.0, center - radius), center + radius + square(box.mean_radius) * box.squared_weight};
}

RealBounds bound_total_weight(SetBox box) {
  RealBounds weight;
  for (const TreatmentBox& treatment : box) {
    weight.lower += treatment.weight.lower;
    weight.upper += treatment.weight.upper;
  }
  return weight;
}

// Returns bounds on the weighted positive rate of all treatments together.
RealBounds bound_pooled_rate(SetBox box) {
  RealBounds positive_weight;
  for (const TreatmentBox& treatment : box) {
    positive_weight.lower += treatment.weight.lower * std::max(0.0, treatment.mean - treatment.mean_radius);
    positive_weight.upper += treatment.weight.upper * std::min(1.0, treatment.mean + treatment.mean_radius);
  }
  const RealBounds weight = bound_total_weight(box);
  return add_margin(
      {positive_weight.lower / std::max(1.0, weight.upper), positive_weight.upper / std::max(1.0, weight.lower)});
}

RealBounds bound_gini(SetBox left, SetBox right, double node_weight) {
  const RealBounds left_rate = bound_pooled_rate(left);
  const RealBounds right_rate = bound_pooled_rate(right);
  const double first = left_rate.lower - right_rate.upper;
  const double second = right_rate.lower - left_rate.upper;
  const RealBounds left_weight = bound_total_weight(left);
  const RealBounds right_weight = bound_total_weight(right);
  const double scale = 2 / square(node_weight);
  return add_margin({scale * left_weight.lower * right_weight.lower * square(std::max({0.0, first, second})),
                     scale * left_weight.upper * right_weight.upper * square(std::min(first, second))});
}

}  // namespace

TreatmentBox create_point_box(uint64_t row_count, const TreatmentSums& sums) {
  const auto rows = static_cast<double>(static_cast<int64_t>(row_count));
  const auto weight = static_cast<double>(static_cast<int64_t>(sums.weight));
  const double mean = convert_to_double(sums.amount) / std::max(1.0, weight);
  return {.row_count = {rows, rows},
          .weight = {weight, weight},
          .mean = mean,
          .mean_radius = kSumMargin * std::abs(mean),
          .squared_weight = convert_to_double(sums.squared_weight),
          .cross_product = convert_to_double(sums.cross_product),
          .squared_amount = convert_to_double(sums.squared_amount)};
}

SumBounds::SumBounds(const Settings& settings, uint32_t baseline)
    : baseline_(baseline),
      spreads_(estimate_payoff_spreads(settings.payoffs)),
      variance_prior_(settings.sums->variance_prior.get_d()),
      squared_unit_(square(settings.sums->resolution.value_or(1).get_d())),
      left_variances_(spreads_.size()),
      right_variances_(spreads_.size()),
      inverse_variances_(spreads_.size()) {
  for (const auto& payoffs : settings.payoffs)
    offsets_.push_back(Rational(payoffs[kNegativeLabel] - settings.payoffs[baseline][kNegativeLabel]).get_d());
}

RealBounds SumBounds::bound_uplift(SetBox box, uint32_t treatment) const {
  const double center =
      offsets_[treatment] + spreads_[treatment] * box[treatment].mean - spreads_[baseline_] * box[baseline_].mean;
  const double radius = kSumMargin * std::abs(offsets_[treatment]) +
                        std::abs(spreads_[treatment]) * box[treatment].mean_radius +
                        std::abs(spreads_[baseline_]) * box[baseline_].mean_radius;
  return {center - radius, center + radius};
}

void SumBounds::bound_variances(SetBox box, std::span<RealBounds> variances) const {
  RealBounds floor{variance_prior_, variance_prior_};
  double row_count = 0;
  for (size_t treatment = 0; treatment < box.size(); ++treatment) {
    const RealBounds deviation = bound_deviation(box[treatment]);
    const double scale = square(spreads_[treatment] / std::max(1.0, box[treatment].weight.upper));
    variances[treatment] = {scale * deviation.lower, scale * deviation.upper};
    floor.lower += square(box[treatment].row_count.lower) * variances[treatment].lower;
    floor.upper += square(box[treatment].row_count.upper) * variances[treatment].upper;
    row_count += box[treatment].row_count.upper;
  }
  for (size_t treatment = 0; treatment < box.size(); ++treatment) {
    const double scale = 1 / ((row_count + 2) * std::max(1.0, box[treatment].row_count.upper));
    variances[treatment] = add_margin({std::max(variances[treatment].lower, scale * floor.lower),
                                       std::max(variances[treatment].upper, scale * floor.upper)});
  }
}

RealBounds SumBounds::bound_interaction(SetBox left, SetBox right) const {
  if (variance_prior_ == 0) return {};
  bound_variances(left, left_variances_);
  bound_variances(right, right_variances_);
  const auto get_difference = [&](size_t index) { return spreads_[index] * (left[index].mean - right[index].mean); };
  double weight_sum = 0;
  double difference_sum = 0;
  double max_difference = 0;
  for (size_t index = 0; index < left.size(); ++index) {
    inverse_variances_[index] = {1 / (left_variances_[index].upper + right_variances_[index].upper),
                                 1 / (left_variances_[index].lower + right_variances_[index].lower)};
    weight_sum += inverse_variances_[index].lower;
    difference_sum += inverse_variances_[index].lower * get_difference(index);
    max_difference = std::max(max_difference, std::abs(get_difference(index)));
  }
  const double center = difference_sum / weight_sum;
  RealBounds square_sum;
  double radius_sum = 0;
  for (size_t index = 0; index < left.size(); ++index) {
    const double distance = std::abs(get_difference(index) - center);
    const double radius =
        std::abs(spreads_[index]) * (left[index].mean_radius + right[index].mean_radius) + kSumMargin * max_difference;
    square_sum.lower += inverse_variances_[index].lower * square(distance);
    square_sum.upper += inverse_variances_[index].upper * square(distance + radius);
    radius_sum += inverse_variances_[index].lower * square(radius);
  }
  const double least_norm = std::sqrt(square_sum.lower) * (1 - kSumMargin) - std::sqrt(radius_sum) * (1 + kSumMargin);
  return add_margin({square(std::max(0.0, least_norm)), square_sum.upper});
}

RealBounds SumBounds::bound_weighted_measure(Criterion criterion, SetBox child) const {
  RealBounds measure;
  for (uint32_t treatment = 0; treatment < child.size(); ++treatment) {
    if (criterion == Criterion::kPayoff && treatment != baseline_) {
      const RealBounds uplift = bound_uplift(child, treatment);
      measure = {std::max(measure.lower, uplift.lower), std::max(measure.upper, uplift.upper)};
    } else if (criterion == Criterion::kEuclidean && treatment != 0) {
      const RealBounds term =
          bound_square(child[treatment].mean - child[0].mean, child[treatment].mean_radius + child[0].mean_radius);
      measure.lower += 2 * squared_unit_ * term.lower;
      measure.upper += 2 * squared_unit_ * term.upper;
    }
  }
  const RealBounds weight = bound_total_weight(child);
  return {weight.lower * measure.lower, weight.upper * measure.upper};
}

RealBounds SumBounds::bound_gain(Criterion criterion, SetBox left, SetBox right, double node_weight,
                                 double node_measure) const {
  if (criterion == Criterion::kInteraction) return bound_interaction(left, right);
  if (criterion == Criterion::kGini) return bound_gini(left, right, node_weight);
  const RealBounds first = bound_weighted_measure(criterion, left);
  const RealBounds second = bound_weighted_measure(criterion, right);
  const RealBounds mean =
      add_margin({(first.lower + second.lower) / node_weight, (first.upper + second.upper) / node_weight});
  const RealBounds node = add_margin({node_measure, node_measure});
  return {mean.lower - node.upper, mean.upper - node.lower};
}

}  // namespace exactsplit
