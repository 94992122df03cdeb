#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "scoring/budget/integer_problem.h"

namespace exactsplit {

// Part of result format 3.
inline constexpr size_t kNeighborhoodPassCount = 32;

// One pass of the neighborhood search of docs/budgets.md. `problem` has one limit, which `assignment` meets before and
// after, and whose value may fall. `candidates` has option indices for each leaf, among them that of `assignment`.
// Returns whether the pass covered all combinations of them. Thread-safe.
bool search_neighborhood(const IntegerProblem& problem, std::vector<std::vector<uint32_t>> candidates,
                         size_t pass_index, Assignment& assignment);

}  // namespace exactsplit
