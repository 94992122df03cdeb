#include "jobs/evaluate/moment_estimator.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numbers>
#include <tuple>

#include "jobs/evaluate/interval_estimate.h"
#include "scoring/payoff_table.h"
#include "scoring/sum_estimates.h"

namespace exactsplit {
namespace {

// Indices into the coefficients of a LinearEstimate. That of the product with y follows each.
constexpr size_t kWeightIndex = 0;
constexpr size_t kSamplingWeightIndex = 2;
// Each mean gets the variance of this many more rows with y != 0, so that few or no such rows give a wide interval.
constexpr double kAddedRowCount = 2;

double divide_sums(Int128 numerator, Int128 denominator) {
  return round_to_double(Rational(convert_to_integer(numerator)) / convert_to_integer(denominator));
}

// Returns the sum over the rows of (first[0] + first[1] y) (second[0] + second[1] y) times the squared weight of
// `sums`. It is exact, because its terms cancel if the amounts vary little.
Rational sum_products(const TreatmentSums& sums, const double* first, const double* second) {
  const Rational first_constant = first[0];
  const Rational first_slope = first[1];
  return first_constant * second[0] * convert_to_integer(sums.squared_weight) +
         (first_constant * second[1] + first_slope * second[0]) * convert_to_integer(sums.cross_product) +
         first_slope * second[1] * convert_to_integer(sums.squared_amount);
}

// Returns the two-sided normal quantile for kConfidenceLevel, with Bonferroni's correction. It is rounded up to a
// multiple of kStep above that of one interval, so that it does not depend on the last bits of std::erfc.
double compute_simultaneous_quantile(uint32_t interval_count) {
  constexpr double kStep = 1.0 / 64;
  double quantile = kNormalQuantile;
  while (interval_count > 1 && interval_count * std::erfc(quantile / std::numbers::sqrt2) > 1 - kConfidenceLevel)
    quantile += kStep;
  return quantile;
}

}  // namespace

OptionalEstimate subtract_estimates(OptionalEstimate first, const OptionalEstimate& second) {
  if (!first || !second) return std::nullopt;
  first->value -= second->value;
  first->effective_row_count.reset();
  for (const auto& [cell, coefficients] : second->coefficients) {
    std::array<double, 4>& differences = first->coefficients[cell];
    std::ranges::transform(differences, coefficients, differences.begin(), std::minus());
  }
  return first;
}

MomentEstimator::MomentEstimator(const Settings& settings, std::vector<GroupMoments> groups, const GroupMoments& total,
                                 std::vector<double> variance_factors)
    : settings_(settings), groups_(std::move(groups)), variance_factors_(std::move(variance_factors)) {
  variance_factors_.resize(groups_.size(), 1);
  Int128 population_weight = 0;
  for (const GroupMoments& group : groups_) population_weight += sum_sampling_weights(group);
  population_weight_ = divide_sums(population_weight, 1);
  if (!settings.has_outcome()) return;
  RowMoments pooled;
  for (const RowMoments& moments : total) pooled += moments;
  const std::array<double, 2> deviation = {-divide_sums(pooled.sampled.amount, pooled.sampled.weight), 1};
  const Rational variance = sum_products(pooled.sampled, deviation.data(), deviation.data()) /
                            convert_to_integer(pooled.sampled.squared_weight);
  typical_squared_amount_ =
      round_to_double(variance * pooled.get_row_count() / std::max<uint64_t>(1, pooled.get_nonzero_row_count()));
}

OptionalEstimate MomentEstimator::estimate_assignment(const std::vector<TreatmentPool>& pools) const {
  if (population_weight_ == 0) return std::nullopt;
  LinearEstimate estimate;
  std::vector<double> payoffs(groups_.size());
  double inverse_row_count = 0;
  for (const auto& [group_indices, treatment] : pools) {
    GroupMoments pooled;
    for (const size_t index : group_indices) accumulate_moments(groups_[index], pooled);
    const double share = divide_sums(sum_sampling_weights(pooled), 1) / population_weight_;
    if (share == 0) continue;
    const TreatmentSums& sums = pooled[treatment].weighted;
    if (sums.weight == 0) return std::nullopt;
    const Rational spread = compute_payoff_spread(settings_.payoffs, treatment);
    const Rational mean = Rational(convert_to_integer(sums.amount)) / convert_to_integer(sums.weight);
    const double payoff = round_to_double(settings_.payoffs[treatment][kNegativeLabel] + spread * mean);
    const double slope = share * round_to_double(spread / convert_to_integer(sums.weight));
    estimate.value += share * payoff;
    for (const size_t index : group_indices) {
      inverse_row_count += variance_factors_[index] * share * share *
                           divide_sums(groups_[index][treatment].weighted.squared_weight, sums.weight * sums.weight);
      payoffs[index] = payoff;
      estimate.coefficients[{index, treatment}] = {-slope * round_to_double(mean), slope};
    }
  }
  // The shares of the pools are estimates too.
  for (size_t index = 0; index < groups_.size(); ++index) {
    for (uint32_t treatment = 0; treatment < groups_[index].size() && payoffs[index] != estimate.value; ++treatment) {
      if (groups_[index][treatment].get_row_count() == 0) continue;
      estimate.coefficients[{index, treatment}][kSamplingWeightIndex] =
          (payoffs[index] - estimate.value) / population_weight_;
    }
  }
  if (inverse_row_count > 0) estimate.effective_row_count = 1 / inverse_row_count;
  return estimate;
}

LinearEstimate MomentEstimator::estimate_logged_value() const {
  GroupMoments total;
  for (const GroupMoments& group : groups_) accumulate_moments(group, total);
  const Int128 weight = sum_sampling_weights(total);
  Rational payoff_sum = 0;
  Int128 squared_weight = 0;
  for (uint32_t treatment = 0; treatment < total.size(); ++treatment) {
    const TreatmentSums& sums = total[treatment].sampled;
    payoff_sum += settings_.payoffs[treatment][kNegativeLabel] * convert_to_integer(sums.weight) +
                  compute_payoff_spread(settings_.payoffs, treatment) * convert_to_integer(sums.amount);
    squared_weight += sums.squared_weight;
  }
  LinearEstimate estimate{.value = round_to_double(payoff_sum / convert_to_integer(weight)),
                          .effective_row_count = divide_sums(weight * weight, squared_weight)};
  for (uint32_t treatment = 0; treatment < total.size(); ++treatment) {
    const double constant = round_to_double(settings_.payoffs[treatment][kNegativeLabel]) - estimate.value;
    const double slope = round_to_double(compute_payoff_spread(settings_.payoffs, treatment));
    for (size_t index = 0; index < groups_.size(); ++index)
      estimate.coefficients[{index, treatment}] = {0, 0, constant / population_weight_, slope / population_weight_};
  }
  return estimate;
}

nlohmann::json MomentEstimator::describe_interval(const OptionalEstimate& estimate, uint32_t candidate_count) const {
  if (!estimate) return nullptr;
  double variance = 0;
  // The groups of a pool have one coefficient of w y, and share its added rows. So do all groups for k y.
  std::map<std::tuple<uint32_t, size_t, double>, std::pair<TreatmentSums, double>>
      sums_by_slope;  // With the greatest factor.
  for (const auto& [cell, coefficients] : estimate->coefficients) {
    const RowMoments& moments = groups_[cell.first][cell.second];
    if (moments.get_row_count() == 0) continue;
    const double* weighted = &coefficients[kWeightIndex];
    const double* sampled = &coefficients[kSamplingWeightIndex];
    const double factor = variance_factors_[cell.first];
    variance += factor * round_to_double(sum_products(moments.weighted, weighted, weighted) +
                                         2 * sum_products(moments.mixed, weighted, sampled) +
                                         sum_products(moments.sampled, sampled, sampled));
    for (const size_t index : {kWeightIndex, kSamplingWeightIndex}) {
      auto& [sums, max_factor] = sums_by_slope[{cell.second, index, coefficients[index + 1]}];
      sums += index == kWeightIndex ? moments.weighted : moments.sampled;
      max_factor = std::max(max_factor, factor);
    }
  }
  // An added subject has as many rows as the design effect says.
  const double design_effect = settings_.treatment.design_effect.get_d();
  for (const auto& [key, entry] : sums_by_slope) {
    const auto& [sums, factor] = entry;
    const double row_effect = factor * std::get<double>(key) * divide_sums(sums.squared_weight, sums.weight);
    variance += kAddedRowCount * design_effect * typical_squared_amount_ * row_effect * row_effect;
  }
  const double margin = compute_simultaneous_quantile(candidate_count) * std::sqrt(design_effect * variance);
  nlohmann::json interval = {
      {"estimate", estimate->value}, {"lower", estimate->value - margin}, {"upper", estimate->value + margin}};
  if (estimate->effective_row_count) interval["effective_row_count"] = *estimate->effective_row_count / design_effect;
  return interval;
}

}  // namespace exactsplit
