#pragma once

#include <vector>

#include "scoring/budget/knapsack.h"

namespace exactsplit {

// A value, and then a number for each limit.
using IntegerRow = std::vector<mpz_class>;

inline void add_product(mpz_class& sum, const mpz_class& first, const mpz_class& second) {
  mpz_addmul(sum.get_mpz_t(), first.get_mpz_t(), second.get_mpz_t());
}

// The problem with each column multiplied by its common denominator, which changes no decision.
struct IntegerProblem {
  explicit IntegerProblem(const KnapsackProblem& problem) : scales(problem.maximums.size() + 1, 1) {
    KnapsackOption negated_maximums = {0};
    for (const Rational& maximum : problem.maximums) negated_maximums.emplace_back(-maximum);
    include_denominators(negated_maximums);
    for (const auto& options : problem.leaves) {
      for (const KnapsackOption& option : options) include_denominators(option);
    }
    offset = scale_option(negated_maximums);
    for (const auto& options : problem.leaves) {
      leaves.emplace_back();
      for (const KnapsackOption& option : options) leaves.back().push_back(scale_option(option));
    }
  }

  void include_denominators(const KnapsackOption& option) {
    for (size_t column = 0; column < scales.size(); ++column)
      scales[column] = lcm(scales[column], option[column].get_den());
  }

  [[nodiscard]] IntegerRow scale_option(const KnapsackOption& option) const {
    IntegerRow row(scales.size());
    for (size_t column = 0; column < scales.size(); ++column)
      row[column] = scales[column] / option[column].get_den() * option[column].get_num();
    return row;
  }

  // Returns the value, and then each limit's excess.
  [[nodiscard]] IntegerRow sum_options(const Assignment& assignment) const {
    IntegerRow totals = offset;
    for (size_t leaf = 0; leaf < leaves.size(); ++leaf) {
      for (size_t column = 0; column < totals.size(); ++column)
        totals[column] += leaves[leaf][assignment[leaf]][column];
    }
    return totals;
  }

  IntegerRow scales;
  IntegerRow offset;
  std::vector<std::vector<IntegerRow>> leaves;
};

}  // namespace exactsplit
