#pragma once

#include <cstdint>
#include <optional>

#include "common/rational.h"
#include "model/settings.h"
#include "search/class_counts.h"

// The exact value and feasibility of one selection of a cutoff. All functions are thread-safe.
namespace exactsplit {

struct ObjectiveValue {
  Rational value;
  std::optional<uint32_t> treatment;  // Only for `uplift`: the first treatment that attains `value`.
};

// Returns the objective of a selection, whatever the constraints, or nothing if it is undefined. The empty selection
// has the value 0.
std::optional<ObjectiveValue> compute_objective(const Settings& settings, const CutoffSettings& cutoff,
                                                CountSpan scope_counts, CountSpan selected_counts);

// Returns whether a selection, which may be empty, meets min_selected_rows and the fraction and rate constraints. It is
// feasible if its objective is also defined.
bool meets_constraints(const CutoffSettings& cutoff, CountSpan scope_counts, CountSpan selected_counts);

}  // namespace exactsplit
