#pragma once

#include <optional>

#include "common/range_set.h"
#include "model/settings.h"
#include "model/sums.h"
#include "scoring/cutoff/cutoff_objective.h"
#include "scoring/cutoff/cutoff_search.h"
#include "scoring/sums/sum_histogram.h"

// Cutoffs in a job with sums. `settings` are those of a Stratum. All functions are thread-safe.
namespace exactsplit {

// Returns whether a selection has the rows and the fraction of the scope that `cutoff` requires. If the
// fraction needs sampling weights, find_fraction_range tests it instead.
bool accepts_sum_selection(const Settings& settings, const CutoffSettings& cutoff, TotalsView scope,
                           TotalsView selection);

// Like compute_objective.
std::optional<ObjectiveValue> compute_sum_objective(const Settings& settings, const CutoffSettings& cutoff,
                                                    TotalsView selection);

// Returns the row counts of the selections whose fraction of the scope is within the bounds of `cutoff`. `histogram`
// sums the sampling weights k. Throws kInternal unless it has the rows of `scope_counts`.
Range find_fraction_range(const CutoffSettings& cutoff, CountSpan scope_counts, const SumHistogram& histogram);

// Like search_cutoff, among the selections with `row_counts`. `histogram` omits no bins.
CutoffResult search_sum_cutoff(const Settings& settings, const CutoffSettings& cutoff, TotalsView scope,
                               const SumHistogram& histogram, Range row_counts = {0, UINT64_MAX});

}  // namespace exactsplit
