#include "scoring/budget/knapsack.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <tuple>

namespace exactsplit {
namespace {

KnapsackOption sum_options(const KnapsackProblem& problem, const Assignment& assignment) {
  KnapsackOption totals(problem.maximums.size() + 1);
  for (size_t leaf = 0; leaf < assignment.size(); ++leaf) {
    for (size_t column = 0; column < totals.size(); ++column)
      totals[column] += problem.leaves[leaf][assignment[leaf]][column];
  }
  return totals;
}

bool meets_limits(const KnapsackProblem& problem, const KnapsackOption& totals) {
  return std::equal(totals.begin() + 1, totals.end(), problem.maximums.begin(), std::less_equal());
}

std::optional<Rational> enumerate_optimum(const KnapsackProblem& problem) {
  std::optional<Rational> optimum;
  Assignment assignment(problem.leaves.size());
  for (size_t leaf = 0; leaf < assignment.size();) {
    const KnapsackOption totals = sum_options(problem, assignment);
    if (meets_limits(problem, totals) && (!optimum || totals[0] > *optimum)) optimum = totals[0];
    for (leaf = 0; leaf < assignment.size() && ++assignment[leaf] == problem.leaves[leaf].size(); ++leaf)
      assignment[leaf] = 0;
  }
  return optimum;
}

// Small ranges make ties, and negative numbers make limits that the first options do not meet.
KnapsackProblem create_small_problem(uint64_t seed) {
  std::mt19937_64 random(seed);
  const int range = seed % 2 == 0 ? 5 : 1000;
  const auto draw_number = [&]() -> Rational { return Rational(static_cast<int>(random() % range) - range / 4) / 3; };
  KnapsackProblem problem;
  problem.leaves.resize(1 + random() % 6);
  problem.maximums.resize(1 + random() % 3);
  for (Rational& maximum : problem.maximums) maximum = draw_number() * problem.leaves.size() / 2;
  for (std::vector<KnapsackOption>& options : problem.leaves) {
    options.resize(1 + random() % 4, KnapsackOption(problem.maximums.size() + 1));
    for (KnapsackOption& option : options) std::ranges::generate(option, draw_number);
  }
  return problem;
}

// 64 leaves of about 4 billion rows, with one cost limit. Each offer's uplift falls by `decline` along the score.
KnapsackProblem create_large_problem(uint64_t seed, size_t treatment_count, double decline) {
  constexpr size_t kLeafCount = 64;
  const size_t selection_count = 16384 / (kLeafCount * treatment_count);
  std::mt19937_64 random(seed);
  const auto draw_share = [&] { return static_cast<double>(random() >> 11) * 0x1p-53; };
  KnapsackProblem problem{.maximums = {std::floor(1e8 + 1e9 * draw_share())}};
  for (size_t leaf = 0; leaf < kLeafCount; ++leaf) {
    const double mean_row_count = (1e6 + 2e8 * draw_share() * draw_share()) / static_cast<double>(selection_count);
    std::vector<double> row_counts(selection_count);
    for (double& count : row_counts) count = std::floor(mean_row_count + 3 * std::sqrt(mean_row_count) * draw_share());
    std::vector<KnapsackOption>& options = problem.leaves.emplace_back(1, KnapsackOption(2));
    for (size_t treatment = 1; treatment < treatment_count; ++treatment) {
      double uplift = 0.03 + (decline + 0.003) * draw_share();
      double value = 0;
      double cost = 0;
      for (const double row_count : row_counts) {
        uplift -= decline / static_cast<double>(selection_count);
        value += uplift * row_count + 2 * std::sqrt(row_count) * (draw_share() - 0.5);
        cost += row_count * static_cast<double>(treatment);
        options.push_back({value, cost});
      }
    }
  }
  return problem;
}

// One cost limit, and each option's value is twice its cost: a subset sum. The leaves' sizes differ if `spread` is 1.
KnapsackProblem create_proportional_problem(uint64_t seed, size_t leaf_count, size_t selection_count, double row_count,
                                            double spread) {
  std::mt19937_64 random(seed);
  const auto draw_share = [&] { return static_cast<double>(random() >> 11) * 0x1p-53; };
  const std::vector<double> costs = seed % 2 == 0 ? std::vector<double>{8} : std::vector<double>{8, 25};
  KnapsackProblem problem{.maximums = {std::floor(row_count * (0.1 + 6 * draw_share()))}};
  for (size_t leaf = 0; leaf < leaf_count; ++leaf) {
    const double mean_row_count =
        row_count * (1 + spread * (draw_share() - 0.5)) / static_cast<double>(leaf_count * selection_count);
    std::vector<KnapsackOption>& options = problem.leaves.emplace_back(1, KnapsackOption(2));
    double size = 0;
    for (size_t selection = 0; selection < selection_count; ++selection) {
      size += std::floor(mean_row_count + 3 * std::sqrt(mean_row_count) * draw_share());
      for (const double cost : costs) options.push_back({2 * cost * size, cost * size});
    }
  }
  return problem;
}

TEST(KnapsackTest, FindsTheEnumeratedOptimumOrProvesInfeasibility) {
  int improved_count = 0;
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    SCOPED_TRACE(seed);
    const KnapsackProblem problem = create_small_problem(seed);
    const std::optional<Rational> optimum = enumerate_optimum(problem);
    const KnapsackSolution solution = solve_knapsack(problem, /*searches_optimum=*/true);
    ASSERT_EQ(solution.assignment.has_value(), optimum.has_value());
    if (!optimum) continue;
    const KnapsackOption totals = sum_options(problem, *solution.assignment);
    ASSERT_TRUE(meets_limits(problem, totals));
    ASSERT_EQ(totals[0], *optimum);
    ASSERT_EQ(solution.bound, *optimum);
    const std::optional<Assignment> local = solve_knapsack(problem, /*searches_optimum=*/false).assignment;
    improved_count += !local || sum_options(problem, *local)[0] < *optimum;
  }
  EXPECT_GT(improved_count, 0);
}

TEST(KnapsackTest, ProvesTheOptimumOfOneLimitOn64LeavesWithAllOptions) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(seed);
    const KnapsackProblem problem = create_large_problem(seed, seed % 2 == 0 ? 2 : 8, seed % 4 < 2 ? 0.06 : 0);
    const KnapsackSolution solution = solve_knapsack(problem, /*searches_optimum=*/true);
    const KnapsackOption totals = sum_options(problem, solution.assignment.value());
    EXPECT_TRUE(meets_limits(problem, totals));
    EXPECT_EQ(totals[0], solution.bound);
  }
}

TEST(KnapsackTest, IgnoresLimitThatNoAssignmentExceeds) {
  const KnapsackProblem problem = create_proportional_problem(0, 8, 682, 4e9, 1);
  KnapsackProblem slack_problem = problem;
  slack_problem.maximums.insert(slack_problem.maximums.begin(), problem.leaves.size());
  for (std::vector<KnapsackOption>& options : slack_problem.leaves) {
    for (size_t index = 0; index < options.size(); ++index)
      options[index].insert(options[index].begin() + 1, index % 2);
  }
  const KnapsackSolution expected = solve_knapsack(problem, /*searches_optimum=*/true);
  const KnapsackSolution solution = solve_knapsack(slack_problem, /*searches_optimum=*/true);
  EXPECT_EQ(solution.assignment, expected.assignment);
  EXPECT_EQ(solution.bound, expected.bound);
  EXPECT_EQ(solution.prices, (std::vector<Rational>{0, expected.prices[0]}));
}

TEST(KnapsackTest, ProvesTheOptimumOfOneLimitIfValueIsProportionalToUsage) {
  for (const auto& [leaf_count, selection_count, row_count] : {std::tuple{8, 682, 4e9}, {64, 85, 4e9}, {64, 1, 1e6}}) {
    for (uint64_t seed = 0; seed < 2; ++seed) {
      SCOPED_TRACE(testing::Message() << leaf_count << " leaves, " << selection_count << " selections, seed " << seed);
      const KnapsackProblem problem = create_proportional_problem(seed, leaf_count, selection_count, row_count, 1);
      const KnapsackSolution solution = solve_knapsack(problem, /*searches_optimum=*/true);
      const KnapsackOption totals = sum_options(problem, solution.assignment.value());
      const Rational unusable = seed % 2 == 0 ? std::fmod(problem.maximums[0].get_d(), 8) : 0;
      EXPECT_EQ(totals[1], problem.maximums[0] - unusable);
      EXPECT_EQ(totals[0], solution.bound);
    }
  }
}

}  // namespace
}  // namespace exactsplit
