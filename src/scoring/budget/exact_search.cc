#include "scoring/budget/exact_search.h"

#include <algorithm>
#include <functional>
#include <map>
#include <span>
#include <utility>

#include "common/computation_scope.h"
#include "scoring/budget/neighborhood_search.h"

namespace exactsplit {
namespace {

// Both limits are divided by the number of limits. They are part of result format 3. journal/exact-budgets.md has the
// numbers that problems need.
constexpr uint64_t kMaxStepCount = uint64_t{1} << 21;
constexpr uint64_t kMaxStateCount = uint64_t{1} << 15;
// The first round searches within 2^-kHalvingCount of the gap.
constexpr int kHalvingCount = 20;

// The sums of some options. `value`, `priced_usage` and `loss` have one unit.
struct OptionSums {
  mpz_class value;
  mpz_class priced_usage;
  mpz_class loss;
  IntegerRow usages;

  void assign_sum(const OptionSums& first, const OptionSums& second) {
    value = first.value + second.value;
    priced_usage = first.priced_usage + second.priced_usage;
    loss = first.loss + second.loss;
    usages.resize(first.usages.size());
    for (size_t limit = 0; limit < usages.size(); ++limit) usages[limit] = first.usages[limit] + second.usages[limit];
  }

  [[nodiscard]] OptionSums subtract_sums(const OptionSums& other) const {
    OptionSums result{value - other.value, priced_usage - other.priced_usage, loss - other.loss, usages};
    for (size_t limit = 0; limit < usages.size(); ++limit) result.usages[limit] -= other.usages[limit];
    return result;
  }
};

struct PricedOption : OptionSums {
  uint32_t index = 0;  // In its leaf.
};

// Returns whether `first` gains more value for each unit of priced usage. Both have a positive one.
bool is_steeper(const OptionSums& first, const OptionSums& second) {
  return first.value * second.priced_usage > second.value * first.priced_usage;
}

// The options of one leaf that a round may use.
struct SearchLeaf {
  SearchLeaf(size_t leaf_index, std::span<const PricedOption> round_options)
      : index(leaf_index), options(round_options), least_usages(options.front().usages) {
    std::vector<const PricedOption*> sorted;
    for (const PricedOption& option : options) {
      sorted.push_back(&option);
      for (size_t limit = 0; limit < least_usages.size(); ++limit)
        least_usages[limit] = std::min(least_usages[limit], option.usages[limit]);
    }
    // At one priced usage, the order by loss is that by descending value.
    std::ranges::stable_sort(sorted, {}, &PricedOption::priced_usage);
    usage_range = sorted.back()->priced_usage - sorted.front()->priced_usage;
    for (const PricedOption* option : sorted) {
      if (!hull.empty() && option->value <= hull.back()->value) continue;
      while (hull.size() > 1 &&
             !is_steeper(hull.back()->subtract_sums(*hull[hull.size() - 2]), option->subtract_sums(*hull.back())))
        hull.pop_back();
      hull.push_back(option);
    }
  }

  size_t index;
  std::span<const PricedOption> options;  // By ascending loss.
  IntegerRow least_usages;
  mpz_class usage_range;
  std::vector<const PricedOption*> hull;  // The rising part of the upper hull of the values over the priced usages.
};

// Moves a leaf to the next option of its hull.
struct HullSegment : OptionSums {
  size_t leaf_position = 0;
  uint32_t option_index = 0;
};

// Leads from a state to the one before its last leaf.
struct StateLink {
  uint32_t parent_index = 0;
  uint32_t option_index = 0;
};

struct SearchState : OptionSums {
  StateLink link;
};

// The states of one leaf that no neighbor in the order of the usages dominates.
class StateFrontier {
 public:
  void insert_state(const OptionSums& sums, StateLink link) {
    auto next = states_.upper_bound(sums.usages);
    if (next != states_.begin()) {
      const auto previous = std::prev(next);
      if (previous->second.value >= sums.value && is_at_most(previous->first, sums.usages)) return;
    }
    while (next != states_.end() && sums.value >= next->second.value && is_at_most(sums.usages, next->first))
      next = states_.erase(next);
    states_.insert_or_assign(next, sums.usages, SearchState{{sums.value, sums.priced_usage, sums.loss, {}}, link});
  }

  [[nodiscard]] size_t get_state_count() const { return states_.size(); }

  std::vector<SearchState> take_states() {
    std::vector<SearchState> states;
    states.reserve(states_.size());
    while (!states_.empty()) {
      auto node = states_.extract(states_.begin());
      states.emplace_back(std::move(node.mapped())).usages = std::move(node.key());
    }
    return states;
  }

 private:
  static bool is_at_most(const IntegerRow& first, const IntegerRow& second) {
    return std::ranges::equal(first, second, std::less_equal());
  }

  std::map<IntegerRow, SearchState> states_;  // By the usages, which the mapped values omit.
};

class ExactSearch {
 public:
  ExactSearch(const IntegerProblem& problem, IntegerRow weights, std::optional<Assignment>& best)
      : problem_(problem), weights_(std::move(weights)), limit_count_(weights_.size() - 1), best_(best) {
    for (mpz_class& weight : weights_) weight <<= kHalvingCount;
    offset_ = price_row(problem.offset);
    bound_ = -offset_.priced_usage;
    best_value_ = -problem.scales[0] * weights_[0];
    for (const std::vector<IntegerRow>& rows : problem.leaves) {
      std::vector<PricedOption>& options = options_.emplace_back();
      for (const IntegerRow& row : rows) options.push_back({price_row(row), static_cast<uint32_t>(options.size())});
      for (PricedOption& option : options) option.loss = option.priced_usage - option.value;
      std::ranges::stable_sort(options, {}, &PricedOption::loss);
      const mpz_class least_loss = options.front().loss;
      for (PricedOption& option : options) option.loss -= least_loss;
      bound_ -= least_loss;
      best_value_ += std::ranges::min_element(options, {}, &PricedOption::value)->value;
    }
    if (best) best_value_ = problem.sum_options(*best)[0] * weights_[0];
  }

  bool run_rounds() {
    const mpz_class gap = bound_ - best_value_;
    for (int halving_count = kHalvingCount; gap > 0; --halving_count) {
      const mpz_class target = bound_ - (gap >> halving_count);
      raise_target(target);
      if (!run_round()) return false;
      if (best_value_ >= target) break;
    }
    return true;
  }

  // Follows rounds that stopped early. Returns whether it proved that best_ is optimal.
  bool search_neighborhoods() {
    if (limit_count_ > 1 || !best_) return false;
    Assignment current = *best_;
    for (size_t pass_index = 0; pass_index < kNeighborhoodPassCount; ++pass_index) {
      const mpz_class gap = bound_ - best_value_;
      std::vector<std::vector<uint32_t>> candidates(options_.size());
      for (size_t leaf = 0; leaf < options_.size(); ++leaf) {
        for (const PricedOption& option : options_[leaf]) {
          if (option.loss <= gap || option.index == current[leaf]) candidates[leaf].push_back(option.index);
        }
      }
      const bool is_exhaustive = search_neighborhood(problem_, std::move(candidates), pass_index, current);
      if (const mpz_class value = problem_.sum_options(current)[0] * weights_[0]; value > best_value_) {
        best_value_ = value;
        best_ = current;
      }
      raise_target(best_value_);
      if (is_exhaustive || start_round().empty()) return true;
    }
    step_count_ = 0;
    return run_round();
  }

 private:
  [[nodiscard]] OptionSums price_row(const IntegerRow& row) const {
    OptionSums sums{.value = row[0] * weights_[0], .usages = {row.begin() + 1, row.end()}};
    for (size_t column = 1; column < row.size(); ++column) sums.priced_usage -= row[column] * weights_[column];
    return sums;
  }

  void raise_target(const mpz_class& target) {
    target_ = std::max(target, best_value_);
    max_loss_ = bound_ - target_;
  }

  bool count_steps(uint64_t step_count) { return (step_count_ += step_count) <= kMaxStepCount / limit_count_; }

  // Sets leaves_, segments_ and assignment_, and returns the state of the leaves with a single option.
  SearchState select_options() {
    SearchState start{offset_};
    leaves_.clear();
    segments_.clear();
    links_.clear();
    assignment_.clear();
    for (const std::vector<PricedOption>& options : options_) {
      const auto end = std::ranges::lower_bound(options, max_loss_, {}, &PricedOption::loss);
      if (end - options.begin() > 1) {
        leaves_.emplace_back(assignment_.size(), std::span(options.begin(), end));
      } else {
        start.assign_sum(start, options.front());
      }
      assignment_.push_back(options.front().index);
    }
    std::ranges::stable_sort(leaves_, std::greater(), &SearchLeaf::usage_range);
    for (size_t position = 0; position < leaves_.size(); ++position) {
      const std::vector<const PricedOption*>& hull = leaves_[position].hull;
      for (size_t index = 1; index < hull.size(); ++index)
        segments_.push_back({hull[index]->subtract_sums(*hull[index - 1]), position, hull[index]->index});
    }
    std::ranges::stable_sort(segments_, is_steeper);
    return start;
  }

  // Adds to the usages of `start` the part of each maximum that no combination of the round's options can use.
  void round_maximums(SearchState& start) const {
    IntegerRow remainders(limit_count_ + 1);
    for (size_t limit = 0; limit < limit_count_; ++limit) {
      mpz_class divisor = 0;
      mpz_class slack = -start.usages[limit];
      for (const SearchLeaf& leaf : leaves_) {
        slack -= leaf.least_usages[limit];
        for (const PricedOption& option : leaf.options)
          divisor = gcd(divisor, option.usages[limit] - leaf.least_usages[limit]);
      }
      if (divisor > 0 && slack > 0) remainders[limit + 1] = slack % divisor;
    }
    OptionSums unusable = price_row(remainders);
    unusable.loss = unusable.priced_usage;
    start.assign_sum(start, unusable);
  }

  // Describes the relaxation of the leaves from `position` on.
  void relax_leaves(size_t position) {
    std::erase_if(segments_, [&](const HullSegment& segment) { return segment.leaf_position < position; });
    least_usages_.assign(limit_count_, 0);
    vertices_.resize(segments_.size() + 1);
    vertices_[0] = {.usages = least_usages_};
    for (const SearchLeaf& leaf : std::span(leaves_).subspan(position)) {
      vertices_[0].assign_sum(vertices_[0], *leaf.hull.front());
      for (size_t limit = 0; limit < limit_count_; ++limit) least_usages_[limit] += leaf.least_usages[limit];
    }
    for (size_t index = 0; index < segments_.size(); ++index)
      vertices_[index + 1].assign_sum(vertices_[index], segments_[index]);
  }

  bool meets_limits(const IntegerRow& excesses, const IntegerRow& added_usages) {
    for (size_t limit = 0; limit < limit_count_; ++limit) {
      scratch_ = excesses[limit] + added_usages[limit];
      if (scratch_ > 0) return false;
    }
    return true;
  }

  // The leaves before `position` have the options of `link`, and the others those of the vertex.
  void record_assignment(size_t position, StateLink link, size_t vertex_index) {
    for (const SearchLeaf& leaf : std::span(leaves_).subspan(position))
      assignment_[leaf.index] = leaf.hull.front()->index;
    for (const HullSegment& segment : std::span(segments_).first(vertex_index))
      assignment_[leaves_[segment.leaf_position].index] = segment.option_index;
    while (position-- > 0) {
      assignment_[leaves_[position].index] = link.option_index;
      if (position > 0) link = links_[position - 1][link.parent_index];
    }
    best_ = assignment_;
  }

  // Completes the state of the leaves before `position`, and returns whether another completion may exceed target_.
  bool evaluate_state(size_t position, const OptionSums& state, StateLink link) {
    if (!meets_limits(state.usages, least_usages_)) return false;
    capacity_ = -state.priced_usage;
    const size_t vertex_count =
        std::ranges::upper_bound(vertices_, capacity_, {}, &OptionSums::priced_usage) - vertices_.begin();
    if (vertex_count == 0) return false;
    const OptionSums& vertex = vertices_[vertex_count - 1];
    value_ = state.value + vertex.value;
    if (value_ > best_value_ && meets_limits(state.usages, vertex.usages)) {
      best_value_ = value_;
      raise_target(target_);
      record_assignment(position, link, vertex_count - 1);
    }
    value_ -= target_;
    if (vertex_count == vertices_.size()) return value_ > 0;
    const HullSegment& segment = segments_[vertex_count - 1];
    capacity_ -= vertex.priced_usage;
    value_ *= segment.priced_usage;
    add_product(value_, capacity_, segment.value);
    return value_ > 0;
  }

  // Returns the first state, unless no assignment exceeds target_.
  std::vector<SearchState> start_round() {
    SearchState start = select_options();
    round_maximums(start);
    relax_leaves(0);
    if (!evaluate_state(0, start, {})) return {};
    return {std::move(start)};
  }

  // Finds the optimum if that exceeds target_. Returns false if it needs too many steps or states.
  bool run_round() {
    std::vector<SearchState> states = start_round();
    OptionSums sums;
    for (size_t position = 1; position <= leaves_.size() && !states.empty(); ++position) {
      relax_leaves(position);
      if (!count_steps(segments_.size())) return false;
      StateFrontier frontier;
      for (uint32_t state_index = 0; state_index < states.size(); ++state_index) {
        check_computation();
        for (const PricedOption& option : leaves_[position - 1].options) {
          sums.assign_sum(states[state_index], option);
          if (sums.loss >= max_loss_) break;
          if (!count_steps(1)) return false;
          const StateLink link{state_index, option.index};
          if (evaluate_state(position, sums, link)) frontier.insert_state(sums, link);
          if (frontier.get_state_count() > kMaxStateCount / limit_count_) return false;
        }
      }
      states = frontier.take_states();
      std::ranges::transform(states, links_.emplace_back(states.size()).begin(), &SearchState::link);
    }
    return true;
  }

  const IntegerProblem& problem_;
  IntegerRow weights_;
  size_t limit_count_;
  std::optional<Assignment>& best_;
  std::vector<std::vector<PricedOption>> options_;  // By leaf, and then by ascending loss.
  OptionSums offset_;                               // Turns usages into excesses.
  mpz_class bound_;
  mpz_class best_value_;  // Without best_, it is below the value of every assignment.
  mpz_class target_;
  mpz_class max_loss_;  // bound_ - target_.
  uint64_t step_count_ = 0;

  std::vector<SearchLeaf> leaves_;             // Those with several options in this round, in the order of the search.
  std::vector<std::vector<StateLink>> links_;  // Of the states after each of leaves_.
  Assignment assignment_;
  // Of the remaining leaves. The segments are by descending slope, and vertex i has the first i of them.
  std::vector<HullSegment> segments_;
  std::vector<OptionSums> vertices_;
  IntegerRow least_usages_;

  // These keep their memory between states.
  mpz_class capacity_;
  mpz_class value_;
  mpz_class scratch_;
};

}  // namespace

bool search_optimum(const IntegerProblem& problem, const IntegerRow& weights, std::optional<Assignment>& best) {
  ExactSearch search(problem, weights, best);
  return search.run_rounds() || search.search_neighborhoods();
}

}  // namespace exactsplit
