#include "scoring/budget/knapsack.h"

#include <algorithm>
#include <cstddef>
#include <span>
#include <utility>

#include "common/computation_scope.h"
#include "common/error.h"
#include "scoring/budget/exact_search.h"
#include "scoring/budget/integer_problem.h"

namespace exactsplit {
namespace {

using RationalRow = std::vector<Rational>;

// Returns the index of the first of `rows` with the greatest dot product with `weights`.
uint32_t find_best_row(std::span<const IntegerRow> rows, const IntegerRow& weights) {
  check_computation();
  uint32_t best_index = 0;
  mpz_class best_product;
  mpz_class product;
  for (uint32_t index = 0; index < rows.size(); ++index) {
    product = 0;
    for (size_t column = 0; column < weights.size(); ++column)
      add_product(product, rows[index][column], weights[column]);
    if (index > 0 && product <= best_product) continue;
    best_index = index;
    best_product.swap(product);
  }
  return best_index;
}

// Returns the weights whose dot product with a row is a positive multiple of its value minus its priced usage.
IntegerRow convert_prices_to_weights(const RationalRow& prices) {
  IntegerRow weights(prices.size(), 1);
  for (size_t limit = 1; limit < prices.size(); ++limit) weights[0] = lcm(weights[0], prices[limit].get_den());
  for (size_t limit = 1; limit < prices.size(); ++limit) weights[limit] = -prices[limit] * weights[0];
  return weights;
}

// The revised simplex method with column generation. The lexicographic ratio test prevents cycles.
class Relaxation {
 public:
  explicit Relaxation(const IntegerProblem& problem)
      : problem_(problem),
        size_(problem.scales.size()),
        inverse_(size_, RationalRow(size_)),
        values_(size_),
        basis_(size_) {
    for (size_t row = 0; row < size_; ++row) inverse_[row][row] = 1;
    values_[0] = -problem.scales[0];
    for (const auto& options : problem.leaves) values_[0] += std::ranges::min_element(options)->front();
    while (improve_basis()) {
    }
  }

  [[nodiscard]] bool is_feasible() const { return !has_artificial_column_; }

  [[nodiscard]] RationalRow compute_prices() const {
    RationalRow prices(size_);
    for (size_t row = 0; row < size_; ++row) {
      for (size_t column = 0; column < size_; ++column) prices[column] += values_[row] * inverse_[row][column];
    }
    return prices;
  }

  [[nodiscard]] std::vector<Assignment> list_basic_assignments() const {
    std::vector<Assignment> assignments;
    for (const std::optional<size_t>& index : basis_) {
      if (index) assignments.push_back(assignments_[*index]);
    }
    return assignments;
  }

 private:
  // Returns false if the basis is optimal.
  bool improve_basis() {
    const RationalRow prices = compute_prices();
    for (size_t limit = 1; limit < size_; ++limit) {
      if (prices[limit] >= 0) continue;
      IntegerRow slack(size_);
      slack[limit] = 1;
      enter_column(slack, std::nullopt);
      return true;
    }
    const std::optional<size_t> index = find_entering_assignment(prices);
    if (index) enter_column(totals_[*index], index);
    return index.has_value();
  }

  // Returns an index in assignments_.
  std::optional<size_t> find_entering_assignment(const RationalRow& prices) {
    const IntegerRow weights = convert_prices_to_weights(prices);
    const auto is_improving = [&](size_t index) {
      mpz_class product;
      for (size_t column = 0; column < size_; ++column) add_product(product, totals_[index][column], weights[column]);
      return product > prices[0] * weights[0];
    };
    if (const size_t index = find_best_row(totals_, weights); !totals_.empty() && is_improving(index)) return index;
    Assignment& assignment = assignments_.emplace_back();
    for (const auto& options : problem_.leaves) assignment.push_back(find_best_row(options, weights));
    totals_.push_back(problem_.sum_options(assignment));
    return is_improving(totals_.size() - 1) ? std::optional(totals_.size() - 1) : std::nullopt;
  }

  // `totals` has the value in place of the column's first entry, which is 1 for an assignment and 0 for a slack.
  void enter_column(const IntegerRow& totals, std::optional<size_t> assignment_index) {
    RationalRow direction(size_);
    std::optional<size_t> leaving_row;
    RationalRow pivot_row;
    for (size_t row = 0; row < size_; ++row) {
      if (assignment_index) direction[row] = inverse_[row][0];
      for (size_t limit = 1; limit < size_; ++limit) direction[row] += inverse_[row][limit] * totals[limit];
      if (direction[row] <= 0) continue;
      RationalRow ratios = inverse_[row];
      for (Rational& ratio : ratios) ratio /= direction[row];
      if (leaving_row && !std::ranges::lexicographical_compare(ratios, pivot_row)) continue;
      leaving_row = row;
      pivot_row = std::move(ratios);
    }
    if (!leaving_row) throw_internal("cannot bound the constraints: the linear program is unbounded");
    for (size_t row = 0; row < size_; ++row) {
      for (size_t column = 0; column < size_; ++column) inverse_[row][column] -= direction[row] * pivot_row[column];
    }
    inverse_[*leaving_row] = std::move(pivot_row);
    values_[*leaving_row] = totals[0];
    basis_[*leaving_row] = assignment_index;
    if (leaving_row == 0) has_artificial_column_ = false;
  }

  const IntegerProblem& problem_;
  size_t size_;
  std::vector<RationalRow> inverse_;
  RationalRow values_;
  std::vector<std::optional<size_t>> basis_;  // By row: an index in assignments_.
  bool has_artificial_column_ = true;
  std::vector<Assignment> assignments_;
  std::vector<IntegerRow> totals_;  // Of assignments_.
};

class LocalSearch {
 public:
  explicit LocalSearch(const IntegerProblem& problem) : problem_(problem), weights_(problem.scales.size()) {
    mpz_class common_multiple = 1;
    for (size_t limit = 1; limit < weights_.size(); ++limit) {
      mpz_class& range = weights_[limit];
      for (const auto& options : problem.leaves) {
        for (const IntegerRow& option : options) range = std::max<mpz_class>(range, abs(option[limit]));
      }
      if (range == 0) range = problem.scales[limit];
      common_multiple = lcm(common_multiple, range);
    }
    for (mpz_class& weight : std::span(weights_).subspan(1)) weight = common_multiple / weight;
  }

  // Makes moves while there is one, and returns whether `assignment` then meets the limits.
  bool improve_assignment(Assignment& assignment) {
    while (true) {
      const IntegerRow totals = problem_.sum_options(assignment);
      const mpz_class violation = compute_violation(totals, IntegerRow(totals.size()));
      const std::optional<Move> move = find_best_move(assignment, totals, violation);
      if (!move) return violation == 0;
      assignment[move->leaf] = move->option;
    }
  }

 private:
  struct Move {
    size_t leaf = 0;
    uint32_t option = 0;
    mpz_class gain;
    mpz_class reduction;  // Of the violation, or 1 if there is none.
  };

  // Returns the violation of the sum of two rows. The next call overwrites it.
  const mpz_class& compute_violation(const IntegerRow& first, const IntegerRow& second) {
    violation_ = 0;
    for (size_t limit = 1; limit < weights_.size(); ++limit) {
      excess_ = first[limit] + second[limit];
      if (excess_ > 0) add_product(violation_, excess_, weights_[limit]);
    }
    return violation_;
  }

  std::optional<Move> find_best_move(const Assignment& assignment, const IntegerRow& totals,
                                     const mpz_class& violation) {
    std::optional<Move> best;
    Move move;
    for (move.leaf = 0; move.leaf < assignment.size(); ++move.leaf) {
      check_computation();
      const std::vector<IntegerRow>& options = problem_.leaves[move.leaf];
      const IntegerRow& current = options[assignment[move.leaf]];
      IntegerRow remainder = totals;
      for (size_t column = 0; column < totals.size(); ++column) remainder[column] -= current[column];
      for (move.option = 0; move.option < options.size(); ++move.option) {
        move.gain = options[move.option][0] - current[0];
        if (violation == 0 && move.gain <= 0) continue;
        move.reduction = violation - compute_violation(remainder, options[move.option]);
        if (violation == 0 && move.reduction == 0) move.reduction = 1;
        if (move.reduction > 0 && (!best || move.gain * best->reduction > best->gain * move.reduction)) best = move;
      }
    }
    return best;
  }

  const IntegerProblem& problem_;
  IntegerRow weights_;  // By column: proportional to 1 / R.
  mpz_class excess_;
  mpz_class violation_;
};

// Returns the limits that some assignment exceeds, or else the first.
std::vector<size_t> list_reachable_limits(const KnapsackProblem& problem) {
  std::vector<size_t> limits;
  for (size_t limit = 0; limit < problem.maximums.size(); ++limit) {
    const auto get_usage = [limit](const KnapsackOption& option) -> const Rational& { return option[limit + 1]; };
    Rational max_usage = 0;
    for (const auto& options : problem.leaves)
      max_usage += get_usage(*std::ranges::max_element(options, {}, get_usage));
    if (max_usage > problem.maximums[limit]) limits.push_back(limit);
  }
  if (limits.empty() && !problem.maximums.empty()) limits.push_back(0);
  return limits;
}

KnapsackProblem select_limits(const KnapsackProblem& problem, std::span<const size_t> limits) {
  KnapsackProblem result;
  for (const size_t limit : limits) result.maximums.push_back(problem.maximums[limit]);
  for (const auto& options : problem.leaves) {
    std::vector<KnapsackOption>& selected_options = result.leaves.emplace_back();
    for (const KnapsackOption& option : options) {
      KnapsackOption& selected_option = selected_options.emplace_back(1, option[0]);
      for (const size_t limit : limits) selected_option.push_back(option[limit + 1]);
    }
  }
  return result;
}

KnapsackSolution solve_all_limits(const KnapsackProblem& problem, bool searches_optimum) {
  const IntegerProblem scaled(problem);
  const Relaxation relaxation(scaled);
  const RationalRow prices = relaxation.compute_prices();
  KnapsackSolution solution{.is_relaxation_feasible = relaxation.is_feasible(), .bound = prices[0] / scaled.scales[0]};
  for (size_t limit = 1; limit < prices.size(); ++limit)
    solution.prices.emplace_back(prices[limit] * scaled.scales[limit] / scaled.scales[0]);
  if (!solution.is_relaxation_feasible) return solution;
  std::vector<Assignment> starts = relaxation.list_basic_assignments();
  starts.emplace_back(problem.leaves.size());
  LocalSearch search(scaled);
  for (Assignment& assignment : starts) {
    if (!search.improve_assignment(assignment)) continue;
    if (!solution.assignment || scaled.sum_options(assignment)[0] > scaled.sum_options(*solution.assignment)[0])
      solution.assignment = assignment;
  }
  if (searches_optimum && search_optimum(scaled, convert_prices_to_weights(prices), solution.assignment) &&
      solution.assignment)
    solution.bound = Rational(scaled.sum_options(*solution.assignment)[0]) / scaled.scales[0];
  return solution;
}

}  // namespace

// The size of the search depends on the number of limits, so one that cannot bind must not count.
KnapsackSolution solve_knapsack(const KnapsackProblem& problem, bool searches_optimum) {
  if (!searches_optimum) return solve_all_limits(problem, searches_optimum);
  const std::vector<size_t> limits = list_reachable_limits(problem);
  if (limits.size() == problem.maximums.size()) return solve_all_limits(problem, searches_optimum);
  KnapsackSolution solution = solve_all_limits(select_limits(problem, limits), searches_optimum);
  RationalRow prices(problem.maximums.size());
  for (size_t index = 0; index < limits.size(); ++index) prices[limits[index]] = solution.prices[index];
  solution.prices = std::move(prices);
  return solution;
}

}  // namespace exactsplit
