#pragma once

#include <cstdint>

#include "model/settings.h"
#include "model/sums.h"
#include "scoring/class_counts.h"

// The choice of a node's treatment. All functions are thread-safe.
namespace exactsplit {

// Returns the first treatment with the greatest mean payoff among those with rows.
uint32_t find_best_treatment(const Settings& settings, TotalsView totals);

// Returns the z^2 at which a treatment must beat the control in the root, or 0 if it needs no evidence.
uint32_t get_root_squared_z_score(const Settings& settings);

// Returns the best treatment among the control and those that beat it. Format 1 and a min_z_score of 0 need no
// evidence. Every treatment must have rows.
uint32_t assign_root_treatment(const Settings& settings, TotalsView totals);

// Returns the treatment of a node other than the root: its best one if that beats `parent_treatment` by more than
// min_z_score standard errors, else `parent_treatment`. Requires settings.tree.
uint32_t assign_treatment(const Settings& settings, TotalsView totals, uint32_t parent_treatment);

}  // namespace exactsplit
