#pragma once

#include <optional>

#include "model/settings.h"
#include "model/sums.h"
#include "scoring/cutoff/cutoff_objective.h"
#include "scoring/cutoff/cutoff_search.h"
#include "scoring/sums/sum_histogram.h"

// Cutoffs in a job with sums. `settings` are those of a Stratum. All functions are thread-safe.
namespace exactsplit {

// Returns whether a selection has the rows and the fraction of the scope that `cutoff` requires.
bool accepts_sum_selection(const Settings& settings, const CutoffSettings& cutoff, TotalsView scope,
                           TotalsView selection);

// Like compute_objective.
std::optional<ObjectiveValue> compute_sum_objective(const Settings& settings, const CutoffSettings& cutoff,
                                                    TotalsView selection);

// Like search_cutoff. `histogram` omits no bins.
CutoffResult search_sum_cutoff(const Settings& settings, const CutoffSettings& cutoff, TotalsView scope,
                               const SumHistogram& histogram);

}  // namespace exactsplit
