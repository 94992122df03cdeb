#pragma once

#include <optional>

#include "scoring/budget/integer_problem.h"

namespace exactsplit {

// The searches of format 3 in docs/budgets.md. `best` is absent or meets the limits, and is replaced by each better
// assignment that does. Returns whether they proved, within their numbers of steps and states, that no better one
// exists. `weights` are a positive multiple of 1 and of each limit's negated shadow price. Thread-safe.
bool search_optimum(const IntegerProblem& problem, const IntegerRow& weights, std::optional<Assignment>& best);

}  // namespace exactsplit
