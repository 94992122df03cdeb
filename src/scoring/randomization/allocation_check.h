#pragma once

#include <span>

#include "common/rational.h"
#include "scoring/randomization/outcome_levels.h"

namespace exactsplit {

// The confounding check of an evaluation. Besides compute_confounding_excess, it compares the control with all other
// treatments together, which has fewer degrees of freedom, and if `has_ranges` tests for a share of the control that
// rises or falls along the `groups`. These are level counts. Returns the excess of the first failed test, or 0.
// Thread-safe.
double compute_allocation_excess(std::span<const ClassCounts> groups, const Rational& design_effect,
                                 const OutcomeLevels& levels, bool has_ranges);

}  // namespace exactsplit
