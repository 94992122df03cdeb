#include "scoring/split/criteria.h"

#include <mpfr.h>

#include <algorithm>
#include <array>

#include "scoring/payoff_table.h"
#include "scoring/sum_estimates.h"
#include "scoring/treatment_assignment.h"

namespace exactsplit {
namespace {

constexpr int kLogFractionBits = 64;

// Returns the floor of a lower (MPFR_RNDD) or upper (MPFR_RNDU) bound on 2^64 ln(value).
mpz_class bound_scaled_log(const Rational& value, mpfr_prec_t precision, mpfr_rnd_t direction) {
  mpz_class result;
  mpfr_t bound;
  mpfr_init2(bound, precision);
  mpfr_set_q(bound, value.get_mpq_t(), direction);
  mpfr_log(bound, bound, direction);
  mpfr_mul_2ui(bound, bound, kLogFractionBits, direction);
  mpfr_get_z(result.get_mpz_t(), bound, MPFR_RNDD);
  mpfr_clear(bound);
  return result;
}

// MPFR caches constants in thread-local memory that it does not release when the thread exits.
struct MpfrCacheGuard {
  ~MpfrCacheGuard() { mpfr_free_cache2(MPFR_FREE_LOCAL_CACHE); }
};

// Returns floor(2^64 ln(value)) / 2^64. The loop ends because the logarithm of a rational other than 1 is irrational.
Rational compute_fixed_point_log(const Rational& value) {
  thread_local const MpfrCacheGuard cache_guard;
  for (mpfr_prec_t precision = 2 * kLogFractionBits;; precision *= 2) {
    const mpz_class lower = bound_scaled_log(value, precision, MPFR_RNDD);
    if (lower == bound_scaled_log(value, precision, MPFR_RNDU)) return Rational(lower) >> kLogFractionBits;
  }
}

Rational compute_kl_term(const Rational& rate, const Rational& control_rate) {
  if (rate == 0) return 0;
  return rate * compute_fixed_point_log(rate / control_rate);
}

// Returns one treatment's term of the euclidean, chi_squared or kl measure.
Rational compute_divergence(Criterion criterion, const Rational& rate, const Rational& control_rate) {
  const Rational epsilon(1, kInverseEpsilon);
  if (criterion == Criterion::kKl) {
    if (control_rate == 0) return 0;
    const Rational clamped = std::clamp<Rational>(control_rate, epsilon, 1 - epsilon);
    return compute_kl_term(rate, clamped) + compute_kl_term(1 - rate, 1 - clamped);
  }
  const Rational uplift = rate - control_rate;
  if (criterion == Criterion::kEuclidean) return uplift * uplift * 2;
  return uplift * uplift * (1 / std::max(control_rate, epsilon) + 1 / std::max<Rational>(1 - control_rate, epsilon));
}

// Returns the row count times the measure M. `baseline` is the best treatment of the node being split.
Rational compute_weighted_measure(const Settings& settings, Criterion criterion, CountSpan counts, uint32_t baseline) {
  Rational measure = 0;
  if (criterion == Criterion::kGini) {
    const Rational rate = divide_counts(count_positives(counts), count_rows(counts));
    measure = -2 * rate * (1 - rate);
  } else if (criterion == Criterion::kPayoff) {
    measure = compute_mean_payoff(settings.payoffs, counts, find_best_treatment(settings, counts)) -
              compute_mean_payoff(settings.payoffs, counts, baseline);
  } else {
    const Rational control_rate = compute_positive_rate(counts, 0);
    for (uint32_t treatment = 1; treatment < count_treatments(counts); ++treatment) {
      measure += compute_divergence(criterion, compute_positive_rate(counts, treatment), control_rate);
    }
  }
  return measure * count_rows(counts);
}

Rational compute_delta_delta_p(CountSpan left_counts, CountSpan right_counts) {
  const auto compute_difference = [&](uint32_t treatment) -> Rational {
    return compute_positive_rate(left_counts, treatment) - compute_positive_rate(right_counts, treatment);
  };
  const Rational control_difference = compute_difference(0);
  Rational gain = 0;
  for (uint32_t treatment = 1; treatment < count_treatments(left_counts); ++treatment) {
    gain = std::max<Rational>(gain, abs(compute_difference(treatment) - control_difference));
  }
  return gain;
}

// Returns the variance of the positive rate of `treatment` in one child.
Rational compute_rate_variance(CountSpan counts, uint32_t treatment) {
  const Rational rate = compute_positive_rate(counts, treatment);
  const Rational pooled_rate = divide_counts(count_positives(counts) + 1, count_rows(counts) + 2);
  return std::max<Rational>(rate * (1 - rate), pooled_rate * (1 - pooled_rate)) /
         count_treatment_rows(counts, treatment);
}

Rational compute_interaction(const Settings& settings, CountSpan left_counts, CountSpan right_counts) {
  Rational weight_sum = 0;
  Rational difference_sum = 0;
  Rational square_sum = 0;
  bool has_zero_spread = false;
  for (uint32_t treatment = 0; treatment < count_treatments(left_counts); ++treatment) {
    const Rational spread = compute_payoff_spread(settings.payoffs, treatment);
    has_zero_spread |= spread == 0;
    if (spread == 0) continue;
    const Rational difference =
        spread * (compute_positive_rate(left_counts, treatment) - compute_positive_rate(right_counts, treatment));
    const Rational variance =
        compute_rate_variance(left_counts, treatment) + compute_rate_variance(right_counts, treatment);
    const Rational weight = 1 / (spread * spread * variance);
    weight_sum += weight;
    difference_sum += weight * difference;
    square_sum += weight * difference * difference;
  }
  if (has_zero_spread) return square_sum;
  return square_sum - difference_sum * difference_sum / weight_sum;
}

}  // namespace

std::span<const Criterion> list_searched_criteria(const Settings& settings) {
  static constexpr std::array kAutoCriteria = {Criterion::kPayoff, Criterion::kInteraction};
  static_assert(std::ranges::is_sorted(kAutoCriteria), "merge_split_entry sorts by criterion");
  if (settings.tree->criterion == Criterion::kAuto) return kAutoCriteria;
  return {&settings.tree->criterion, 1};
}

uint32_t find_baseline(const Settings& settings, TotalsView node) {
  return uses_payoff(settings.tree->criterion) ? find_best_treatment(settings, node) : 0;
}

Rational compute_gain(const Settings& settings, Criterion criterion, TotalsView left, TotalsView right) {
  if (settings.sums)
    return compute_sum_gain(settings, criterion, left, right, find_baseline(settings, add_totals(left, right)));
  const CountSpan left_counts = left.counts;
  const CountSpan right_counts = right.counts;
  if (criterion == Criterion::kDeltaDeltaP) return compute_delta_delta_p(left_counts, right_counts);
  if (criterion == Criterion::kInteraction) return compute_interaction(settings, left_counts, right_counts);
  const ClassCounts node_counts = add_counts({left_counts.begin(), left_counts.end()}, right_counts);
  const uint32_t baseline = find_baseline(settings, node_counts);
  return (compute_weighted_measure(settings, criterion, left_counts, baseline) +
          compute_weighted_measure(settings, criterion, right_counts, baseline) -
          compute_weighted_measure(settings, criterion, node_counts, baseline)) /
         count_rows(node_counts);
}

}  // namespace exactsplit
