#include "scoring/budget/neighborhood_search.h"

#include <algorithm>
#include <array>
#include <optional>
#include <tuple>
#include <utility>

#include "common/computation_scope.h"

namespace exactsplit {
namespace {

// These are part of result format 3.
constexpr size_t kMaxCombinationCount = size_t{1} << 15;  // Of one half.
// They give each pass another permutation of the leaves.
constexpr size_t kOrderFactor = 40503;
constexpr size_t kOrderModulus = 65537;

// The change that one option for each leaf of a half makes to the assignment.
struct Combination {
  mpz_class value;
  mpz_class usage;
  size_t index = 0;  // Has one digit for each leaf, of which the first is the least significant.
};

// All combinations of some options of some leaves.
struct NeighborhoodHalf {
  std::vector<std::pair<size_t, std::vector<uint32_t>>> leaves;
  std::vector<Combination> combinations = {{}};

  void add_leaf(size_t leaf, std::vector<uint32_t> options, const std::vector<IntegerRow>& rows, uint32_t current) {
    std::vector<Combination> extended;
    extended.reserve(options.size() * combinations.size());
    for (const uint32_t option : options) {
      const Combination change{rows[option][0] - rows[current][0], rows[option][1] - rows[current][1]};
      for (const Combination& combination : combinations)
        extended.push_back({combination.value + change.value, combination.usage + change.usage, extended.size()});
    }
    combinations = std::move(extended);
    leaves.emplace_back(leaf, std::move(options));
  }

  // Returns the combinations by usage that have more value than all before them.
  std::vector<Combination> take_frontier() {
    std::ranges::sort(combinations, [](const Combination& first, const Combination& second) {
      return std::tie(first.usage, second.value, first.index) < std::tie(second.usage, first.value, second.index);
    });
    std::vector<Combination> frontier;
    for (Combination& combination : combinations) {
      if (frontier.empty() || combination.value > frontier.back().value) frontier.push_back(std::move(combination));
    }
    return frontier;
  }

  void apply_combination(size_t index, Assignment& assignment) const {
    for (const auto& [leaf, options] : leaves) {
      assignment[leaf] = options[index % options.size()];
      index /= options.size();
    }
  }
};

// Returns the greatest number of options, at least 3, that each of `leaf_count` leaves can have in two halves.
size_t compute_option_count(size_t leaf_count) {
  mpz_class root = kMaxCombinationCount;
  mpz_root(root.get_mpz_t(), root.get_mpz_t(), std::max<size_t>(1, (leaf_count + 1) / 2));
  return std::max<size_t>(3, root.get_ui());
}

// Returns up to `count` of `options`, at equal distances around `current`.
std::vector<uint32_t> select_neighbors(const std::vector<uint32_t>& options, uint32_t current, size_t count,
                                       size_t pass_index) {
  if (options.size() <= count) return options;
  // Near options have the densest sums, and distant ones leave a region that has few.
  const size_t stride = pass_index % 2 == 0 ? 1 : 1 + pass_index % (options.size() / count);
  const size_t position = std::ranges::find(options, current) - options.begin();
  const size_t following_count = (options.size() - 1 - position) / stride;
  const size_t preceding_count = std::min(position / stride, count - 1 - std::min(following_count, count / 2));
  std::vector<uint32_t> neighbors(count);
  for (size_t index = 0; index < count; ++index)
    neighbors[index] = options[position - preceding_count * stride + index * stride];
  return neighbors;
}

}  // namespace

bool search_neighborhood(const IntegerProblem& problem, std::vector<std::vector<uint32_t>> candidates,
                         size_t pass_index, Assignment& assignment) {
  std::vector<size_t> leaves;
  for (size_t leaf = 0; leaf < candidates.size(); ++leaf) {
    if (candidates[leaf].size() > 1) leaves.push_back(leaf);
  }
  std::ranges::sort(leaves, {},
                    [&](size_t leaf) { return (leaf + 1) * (pass_index + 1) * kOrderFactor % kOrderModulus; });
  const size_t option_count = compute_option_count(leaves.size());
  bool is_exhaustive = true;
  std::array<NeighborhoodHalf, 2> halves;
  for (const size_t leaf : leaves) {
    check_computation();
    const std::vector<IntegerRow>& rows = problem.leaves[leaf];
    std::ranges::sort(candidates[leaf], {}, [&](const uint32_t& option) { return std::tie(rows[option][1], option); });
    std::vector<uint32_t> options = select_neighbors(candidates[leaf], assignment[leaf], option_count, pass_index);
    NeighborhoodHalf& half = halves[0].combinations.size() <= halves[1].combinations.size() ? halves[0] : halves[1];
    const bool fits = half.combinations.size() * options.size() <= kMaxCombinationCount;
    is_exhaustive = is_exhaustive && fits && options.size() == candidates[leaf].size();
    if (fits) half.add_leaf(leaf, std::move(options), rows, assignment[leaf]);
  }

  const mpz_class slack = -problem.sum_options(assignment)[1];
  std::vector<Combination> partners = halves[1].take_frontier();
  std::optional<mpz_class> best_gain;
  for (const Combination& combination : halves[0].take_frontier()) {
    while (!partners.empty() && combination.usage + partners.back().usage > slack) partners.pop_back();
    if (partners.empty()) break;
    const mpz_class gain = combination.value + partners.back().value;
    // A loss is accepted, so that the next pass has another neighborhood.
    if (gain == 0 || (best_gain && gain <= *best_gain)) continue;
    best_gain = gain;
    halves[0].apply_combination(combination.index, assignment);
    halves[1].apply_combination(partners.back().index, assignment);
  }
  return is_exhaustive;
}

}  // namespace exactsplit
