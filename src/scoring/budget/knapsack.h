#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/rational.h"

// The multiple-choice knapsack algorithm of docs/budgets.md. It is exact and deterministic. Thread-safe.
namespace exactsplit {

// A value, and then the usage of each limit.
using KnapsackOption = std::vector<Rational>;
// The index of one option for each leaf.
using Assignment = std::vector<uint32_t>;

struct KnapsackProblem {
  std::vector<std::vector<KnapsackOption>> leaves;  // Each has an option.
  std::vector<Rational> maximums;
};

struct KnapsackSolution {
  // Whether a mixture of options meets the limits. If none does, those with a positive price contradict each other.
  bool is_relaxation_feasible = false;
  Rational bound;                // The value of `assignment` if that is proven optimal, and else the relaxation's.
  std::vector<Rational> prices;  // By limit.
  std::optional<Assignment> assignment;  // Meets every limit. Absent if the search found none.
};

// Without `searches_optimum`, as in format 2, the assignment is the result of a local search.
KnapsackSolution solve_knapsack(const KnapsackProblem& problem, bool searches_optimum);

}  // namespace exactsplit
