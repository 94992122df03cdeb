#include "scoring/sum_estimates.h"

#include <algorithm>

#include "common/error.h"
#include "scoring/class_counts.h"
#include "scoring/payoff_table.h"

namespace exactsplit {
namespace {

Rational divide_integers(const mpz_class& numerator, const mpz_class& denominator) {
  if (denominator <= 0) throw_internal("cannot estimate a mean: its weight is {}", denominator.get_str());
  Rational quotient(numerator, denominator);
  quotient.canonicalize();
  return quotient;
}

const TreatmentSums& get_sums(TotalsView totals, uint32_t treatment) {
  if (totals.sums.size() != count_treatments(totals.counts)) {
    throw_internal("cannot estimate a mean: the totals have {} sums, expected {}", totals.sums.size(),
                   count_treatments(totals.counts));
  }
  return totals.sums[treatment];
}

Rational compute_mean_amount(const TreatmentSums& sums) {
  return divide_integers(convert_to_integer(sums.amount), convert_to_integer(sums.weight));
}

// Returns W^2 times the sum of w^2 (y - m)^2.
mpz_class compute_scaled_deviation(const TreatmentSums& sums) {
  const mpz_class weight = convert_to_integer(sums.weight);
  const mpz_class amount = convert_to_integer(sums.amount);
  return (convert_to_integer(sums.squared_amount) * weight - 2 * amount * convert_to_integer(sums.cross_product)) *
             weight +
         amount * amount * convert_to_integer(sums.squared_weight);
}

// Returns s by treatment, and adds the sum of n s to `pooled_sum`.
std::vector<Rational> compute_row_variances(const Settings& settings, TotalsView totals, Rational& pooled_sum) {
  std::vector<Rational> variances(count_treatments(totals.counts));
  for (uint32_t treatment = 0; treatment < variances.size(); ++treatment) {
    const uint64_t row_count = count_treatment_rows(totals.counts, treatment);
    if (row_count == 0) continue;
    const TreatmentSums& sums = get_sums(totals, treatment);
    const mpz_class weight = convert_to_integer(sums.weight);
    const Rational spread = compute_payoff_spread(settings.payoffs, treatment);
    variances[treatment] =
        spread * spread *
        divide_integers(compute_scaled_deviation(sums) * row_count, weight * weight * weight * weight);
    pooled_sum += variances[treatment] * row_count;
  }
  return variances;
}

Rational compute_interaction(const Settings& settings, TotalsView left, TotalsView right) {
  if (settings.sums->variance_prior == 0) return 0;
  const std::vector<Rational> left_variances = compute_value_variances(settings, left);
  const std::vector<Rational> right_variances = compute_value_variances(settings, right);
  Rational weight_sum = 0;
  Rational difference_sum = 0;
  Rational square_sum = 0;
  for (uint32_t treatment = 0; treatment < left_variances.size(); ++treatment) {
    const Rational difference =
        compute_mean_value(settings, left, treatment) - compute_mean_value(settings, right, treatment);
    const Rational weight = 1 / (left_variances[treatment] + right_variances[treatment]);
    weight_sum += weight;
    difference_sum += weight * difference;
    square_sum += weight * difference * difference;
  }
  return square_sum - difference_sum * difference_sum / weight_sum;
}

Rational compute_measure(const Settings& settings, Criterion criterion, TotalsView totals, uint32_t baseline) {
  if (criterion == Criterion::kEuclidean) return compute_euclidean_measure(settings, totals);
  if (criterion == Criterion::kGini) {
    TreatmentSums pooled;
    for (const TreatmentSums& sums : totals.sums) pooled += sums;
    const Rational rate = compute_mean_amount(pooled);
    return -2 * rate * (1 - rate);
  }
  Rational best_value = compute_mean_value(settings, totals, 0);
  for (uint32_t treatment = 1; treatment < totals.sums.size(); ++treatment)
    best_value = std::max(best_value, compute_mean_value(settings, totals, treatment));
  return best_value - compute_mean_value(settings, totals, baseline);
}

}  // namespace

mpz_class convert_to_integer(Int128 value) {
  return (mpz_class(static_cast<int64_t>(value >> 64)) << 64) + static_cast<uint64_t>(value);
}

Int128 sum_weights(SumSpan sums) {
  Int128 weight = 0;
  for (const TreatmentSums& treatment_sums : sums) weight += treatment_sums.weight;
  return weight;
}

bool has_varying_amounts(const TreatmentSums& sums) { return compute_scaled_deviation(sums) > 0; }

Rational compute_mean_value(const Settings& settings, TotalsView totals, uint32_t treatment) {
  return settings.payoffs[treatment][kNegativeLabel] +
         compute_payoff_spread(settings.payoffs, treatment) * compute_mean_amount(get_sums(totals, treatment));
}

std::vector<Rational> compute_value_variances(const Settings& settings, TotalsView totals) {
  Rational floor = settings.sums->variance_prior;
  std::vector<Rational> variances = compute_row_variances(settings, totals, floor);
  floor /= count_rows(totals.counts) + 2;
  for (uint32_t treatment = 0; treatment < variances.size(); ++treatment) {
    if (const uint64_t row_count = count_treatment_rows(totals.counts, treatment); row_count > 0)
      variances[treatment] = std::max(variances[treatment], floor) / row_count;
  }
  return variances;
}

Rational compute_variance_prior(const Settings& settings, TotalsView root) {
  Rational pooled_sum = 0;
  compute_row_variances(settings, root, pooled_sum);
  // Rounding keeps the denominators of all later variances small.
  return round_to_double(pooled_sum / std::max<uint64_t>(1, count_positives(root.counts)));
}

Rational compute_population_size(const Settings& settings, TotalsView totals) {
  if (!settings.sums->weight_column) return count_rows(totals.counts);
  // With propensities, the rows of each treatment stand for the whole population.
  const uint32_t copy_count = settings.sums->propensity_column ? settings.get_treatment_count() : 1;
  return divide_integers(convert_to_integer(sum_weights(totals.sums)), kWeightScale * copy_count);
}

Rational compute_euclidean_measure(const Settings& settings, TotalsView totals) {
  const Rational control_mean = compute_mean_amount(get_sums(totals, 0));
  Rational measure = 0;
  for (const TreatmentSums& sums : totals.sums.subspan(1)) {
    const Rational difference = compute_mean_amount(sums) - control_mean;
    measure += difference * difference;
  }
  const Rational unit = settings.sums->resolution.value_or(1);
  return 2 * unit * unit * measure;
}

Rational compute_sum_gain(const Settings& settings, Criterion criterion, TotalsView left, TotalsView right,
                          uint32_t baseline) {
  if (criterion == Criterion::kInteraction) return compute_interaction(settings, left, right);
  const Rational left_share = divide_integers(convert_to_integer(sum_weights(left.sums)),
                                              convert_to_integer(sum_weights(left.sums) + sum_weights(right.sums)));
  return left_share * compute_measure(settings, criterion, left, baseline) +
         (1 - left_share) * compute_measure(settings, criterion, right, baseline) -
         compute_measure(settings, criterion, add_totals(left, right), baseline);
}

}  // namespace exactsplit
