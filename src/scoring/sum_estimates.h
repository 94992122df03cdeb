#pragma once

#include <cstdint>
#include <vector>

#include "common/rational.h"
#include "model/settings.h"
#include "model/sums.h"

// The exact estimates and gains of a job with sums (docs/amounts.md). `settings` are those of a Stratum, and a
// treatment that is named must have rows. Functions throw kInternal for totals without sums. All are thread-safe.
namespace exactsplit {

mpz_class convert_to_integer(Int128 value);

// Returns the sum of W over the treatments.
Int128 sum_weights(SumSpan sums);

// Returns whether y differs between two of the rows.
bool has_varying_amounts(const TreatmentSums& sums);

// Returns v, the weighted mean payoff of `treatment`.
Rational compute_mean_value(const Settings& settings, TotalsView totals, uint32_t treatment);

// Returns u, the variance of v, by treatment. It is 0 for a treatment without rows.
std::vector<Rational> compute_value_variances(const Settings& settings, TotalsView totals);

// Returns a, for SumSettings::variance_prior.
Rational compute_variance_prior(const Settings& settings, TotalsView root);

// Returns the number of rows of the population that `totals` stand for.
Rational compute_population_size(const Settings& settings, TotalsView totals);

// Returns the measure M of `euclidean`.
Rational compute_euclidean_measure(const Settings& settings, TotalsView totals);

// Returns the gain of a valid candidate. `baseline` is the node's best treatment, if `criterion` is kPayoff.
Rational compute_sum_gain(const Settings& settings, Criterion criterion, TotalsView left, TotalsView right,
                          uint32_t baseline);

}  // namespace exactsplit
