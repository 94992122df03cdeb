#include "scoring/budget/allocation.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <string>

#include "common/computation_scope.h"
#include "common/error.h"
#include "model/constraint_settings.h"
#include "scoring/budget/knapsack.h"
#include "scoring/evidence.h"
#include "scoring/randomization/balance.h"
#include "scoring/sum_estimates.h"

namespace exactsplit {
namespace {

constexpr size_t kMaxLeafTreatmentCount = 4096;
constexpr size_t kMaxGroupCount = 1024;
// Values are rounded to bound their common denominator, except for an uplift with at most 9 decimals. The rounding
// errors of a constant fee would otherwise decide between all assignments with the same usage.
constexpr int kExactUpliftScale = 1'000'000'000;

// Treatment indices are those of the leaf's stratum. The control has no selection.
struct LeafOption {
  uint32_t treatment = 0;
  const BudgetSelection* selection = nullptr;
  double event_count = 0;
};

Rational compute_size(const Stratum& stratum, TotalsView totals) {
  return stratum.settings->sums ? compute_population_size(*stratum.settings, totals) : count_rows(totals.counts);
}

Rational compute_total_size(std::span<const BudgetLeaf> leaves) {
  Rational size = 0;
  for (const BudgetLeaf& leaf : leaves) size += compute_size(*leaf.stratum, leaf.selections.back().totals);
  return size;
}

Rational compute_event_rate(const BudgetSelection& selection, uint32_t treatment) {
  const auto get_weight = [treatment](const Totals& totals) {
    return totals.sums.empty() ? Rational(count_treatment_rows(totals.counts, treatment))
                               : Rational(convert_to_integer(totals.sums[treatment].weight));
  };
  return get_weight(selection.events) / get_weight(selection.totals);
}

double estimate_option_events(const BudgetLeaf& leaf, const LeafOption& option) {
  const BudgetSelection& whole = leaf.selections.back();
  Rational selection_size = 0;
  Rational rate_change = 0;
  if (const BudgetSelection* selection = option.selection) {
    selection_size = compute_size(*leaf.stratum, selection->totals);
    rate_change = compute_event_rate(*selection, option.treatment) - compute_event_rate(*selection, 0);
  }
  return estimate_event_count(compute_size(*leaf.stratum, whole.totals), compute_event_rate(whole, 0), selection_size,
                              rate_change);
}

bool has_estimates(const Settings& settings, const BudgetSelection& selection, uint32_t treatment) {
  return std::min(count_treatment_rows(selection.totals.counts, 0),
                  count_treatment_rows(selection.totals.counts, treatment)) >= settings.min_treatment_rows;
}

std::vector<LeafOption> list_options(const Settings& settings, const BudgetLeaf& leaf, const PolicyNode& node) {
  const Stratum& stratum = *leaf.stratum;
  const Rational& z_score = settings.constraints->min_z_score;
  const EvidenceRule evidence(*stratum.settings, z_score * z_score);
  std::vector<LeafOption> options(1);
  for (const BudgetSelection& selection : leaf.selections) {
    for (uint32_t treatment = 1; treatment < stratum.treatments.size(); ++treatment) {
      if (!has_estimates(settings, selection, treatment)) continue;
      if (z_score == 0 || stratum.treatments[treatment] == node.treatment ||
          evidence.beats_treatment(selection.totals, treatment, 0))
        options.push_back({treatment, &selection});
    }
  }
  if (settings.constraints->rate_column) {
    for (LeafOption& option : options) option.event_count = estimate_option_events(leaf, option);
  }
  return options;
}

KnapsackOption evaluate_option(const Settings& settings, const BudgetLeaf& leaf, const LeafOption& option,
                               const Rational& total_size) {
  const Stratum& stratum = *leaf.stratum;
  const Rational leaf_size = compute_size(stratum, leaf.selections.back().totals);
  Rational size = 0;
  KnapsackOption numbers(1);
  if (option.selection != nullptr) {
    const Totals& totals = option.selection->totals;
    size = compute_size(stratum, totals);
    const Rational uplift = compute_mean_payoff(*stratum.settings, totals, option.treatment) -
                            compute_mean_payoff(*stratum.settings, totals, 0);
    numbers[0] = size * uplift;
    if (settings.format < 3 || kExactUpliftScale % uplift.get_den() != 0) numbers[0] = round_to_double(numbers[0]);
  }
  for (const LimitSettings& limit : settings.constraints->limits) {
    Rational usage = option.event_count;
    if (limit.kind != LimitKind::kRate)
      usage =
          limit.coefficients[0] * (leaf_size - size) + limit.coefficients[stratum.treatments[option.treatment]] * size;
    if (limit.kind != LimitKind::kCost) usage /= total_size;
    numbers.push_back(std::move(usage));
  }
  return numbers;
}

void add_option(const KnapsackOption& option, KnapsackOption& totals) {
  for (size_t column = 0; column < totals.size(); ++column) totals[column] += option[column];
}

[[noreturn]] void throw_infeasible(const Settings& settings, const KnapsackProblem& problem,
                                   const KnapsackSolution& solution) {
  std::vector<std::string> texts;
  for (size_t index = 0; index < problem.maximums.size(); ++index) {
    if (!solution.is_relaxation_feasible && solution.prices[index] == 0) continue;
    Rational least_usage = 0;
    const auto get_usage = [index](const KnapsackOption& option) -> const Rational& { return option[index + 1]; };
    for (const auto& options : problem.leaves)
      least_usage += get_usage(*std::ranges::min_element(options, {}, get_usage));
    texts.push_back(fmt::format("$.constraints.limits[{}] ({}={:g}; by itself, its least usage is {:g})", index,
                                get_maximum_key(settings.constraints->limits[index].kind),
                                round_to_double(problem.maximums[index]), round_to_double(least_usage)));
  }
  std::string_view alternative;
  if (solution.is_relaxation_feasible) {
    alternative = ", or name a score with more distinct values in $.constraints.score";
  } else if (settings.constraints->min_z_score > 0) {
    alternative = ", or set $.constraints.min_z_score to 0 to allow every treatment";
  }
  throw_invalid_input("cannot meet the constraints: {} {}; raise a maximum{}",
                      solution.is_relaxation_feasible ? "the search found no policy that meets" : "no policy meets",
                      fmt::join(texts, " and "), alternative);
}

LeafAllocation create_leaf_allocation(const Settings& settings, const BudgetLeaf& leaf, const LeafOption& option,
                                      const PolicyNode& node) {
  const Stratum& stratum = *leaf.stratum;
  LeafAllocation result{.treatment = stratum.treatments[option.treatment],
                        .selection = {ClassCounts(node.counts.size()), SumVector(node.sums.size())},
                        .event_count = option.event_count};
  if (option.selection == nullptr) return result;
  const Totals& totals = option.selection->totals;
  result.threshold = option.selection->threshold;
  result.selection = {stratum.expand_counts(totals.counts, settings.get_class_count()),
                      stratum.expand_sums(totals.sums, settings.get_treatment_count())};
  if (result.threshold) {
    check_balance(*stratum.settings, settings.constraints->score.value(), node.id, leaf.selections.back().totals.counts,
                  totals.counts, stratum.text);
  }
  return result;
}

// Returns nullopt unless `decision` is possible in `leaf`, whose first selection is that of the decision.
std::optional<LeafOption> restore_option(const Settings& settings, const BudgetLeaf& leaf,
                                         const LeafAllocation& decision) {
  const BudgetSelection& selection = leaf.selections.front();
  const ClassCounts& leaf_counts = leaf.selections.back().totals.counts;
  const std::vector<uint32_t>& treatments = leaf.stratum->treatments;
  const auto treatment = static_cast<uint32_t>(std::ranges::find(treatments, decision.treatment) - treatments.begin());
  if (treatment == 0) {
    if (decision.threshold || count_rows(decision.selection.counts) > 0) return std::nullopt;
    return LeafOption{.event_count = decision.event_count};
  }
  if (treatment == treatments.size() || !has_estimates(settings, selection, treatment) ||
      !std::ranges::equal(selection.totals.counts, leaf_counts, std::less_equal()) ||
      decision.threshold.has_value() == (selection.totals.counts == leaf_counts))
    return std::nullopt;
  return LeafOption{treatment, &selection, decision.event_count};
}

}  // namespace

double estimate_event_count(const Rational& leaf_size, const Rational& control_rate, const Rational& selection_size,
                            const Rational& rate_change) {
  const Rational count = leaf_size * control_rate + selection_size * rate_change;
  const double nearest = round_to_double(count);
  return nearest >= count ? nearest : std::nextafter(nearest, std::numeric_limits<double>::infinity());
}

uint32_t compute_selection_group_count(const Settings& settings, size_t leaf_count) {
  const size_t pair_count = leaf_count * settings.get_treatment_count();
  if (pair_count > kMaxLeafTreatmentCount) {
    throw_invalid_input(
        "cannot apply $.constraints: the tree has {} leaves, expected at most {} with {} treatments; lower "
        "tree.max_depth",
        leaf_count, kMaxLeafTreatmentCount / settings.get_treatment_count(), settings.get_treatment_count());
  }
  return std::min(kMaxGroupCount, kMaxBudgetOptionCount / pair_count);
}

Allocation compute_allocation(const Settings& settings, std::span<const PolicyNode> nodes,
                              std::span<const BudgetLeaf> leaves) {
  const Rational total_size = compute_total_size(leaves);
  KnapsackProblem problem;
  for (const LimitSettings& limit : settings.constraints->limits) problem.maximums.push_back(limit.maximum);
  std::vector<std::vector<LeafOption>> options;
  for (const BudgetLeaf& leaf : leaves) {
    check_computation();
    problem.leaves.emplace_back();
    for (const LeafOption& option : options.emplace_back(list_options(settings, leaf, nodes[leaf.node_index])))
      problem.leaves.back().push_back(evaluate_option(settings, leaf, option, total_size));
  }
  const KnapsackSolution solution = solve_knapsack(problem, /*searches_optimum=*/settings.format >= 3);
  if (!solution.assignment) throw_infeasible(settings, problem, solution);

  Allocation allocation{.leaves = std::vector<LeafAllocation>(nodes.size())};
  KnapsackOption totals(problem.maximums.size() + 1);
  for (size_t index = 0; index < leaves.size(); ++index) {
    const uint32_t option_index = (*solution.assignment)[index];
    const size_t node_index = leaves[index].node_index;
    LeafAllocation& decision = allocation.leaves[node_index];
    decision = create_leaf_allocation(settings, leaves[index], options[index][option_index], nodes[node_index]);
    decision.value = round_to_double(problem.leaves[index][option_index][0]);
    add_option(problem.leaves[index][option_index], totals);
  }
  for (size_t index = 0; index < problem.maximums.size(); ++index) {
    allocation.limits.push_back({round_to_double(totals[index + 1]),
                                 round_to_double(problem.maximums[index] - totals[index + 1]),
                                 round_to_double(solution.prices[index])});
  }
  allocation.value = round_to_double(totals[0]);
  allocation.bound = round_to_double(solution.bound);
  allocation.gap = round_to_double(solution.bound - totals[0]);
  return allocation;
}

bool is_allocation_consistent(const Policy& policy, StratumSpan strata) {
  const Allocation& allocation = policy.allocation.value();
  const std::vector<LimitSettings>& limits = policy.settings.constraints->limits;
  std::vector<BudgetLeaf> leaves;
  for (size_t index = 0; index < policy.nodes.size(); ++index) {
    const PolicyNode& node = policy.nodes[index];
    if (node.split) continue;
    const Stratum& stratum = *std::ranges::find(strata, node.stratum, &Stratum::text);
    leaves.push_back({&stratum,
                      index,
                      {{.totals = stratum.compact_totals(allocation.leaves[index].selection)},
                       {.totals = stratum.compact_totals(node.get_totals())}}});
  }
  const Rational total_size = compute_total_size(leaves);
  KnapsackOption totals(limits.size() + 1);
  for (const BudgetLeaf& leaf : leaves) {
    const LeafAllocation& decision = allocation.leaves[leaf.node_index];
    const std::optional<LeafOption> option = restore_option(policy.settings, leaf, decision);
    if (!option || total_size == 0 || !std::isfinite(option->event_count)) return false;
    const KnapsackOption numbers = evaluate_option(policy.settings, leaf, *option, total_size);
    if (round_to_double(numbers[0]) != decision.value) return false;
    add_option(numbers, totals);
  }
  for (size_t index = 0; index < limits.size(); ++index) {
    const Rational slack = limits[index].maximum - totals[index + 1];
    if (slack < 0 || round_to_double(slack) != allocation.limits[index].slack ||
        round_to_double(totals[index + 1]) != allocation.limits[index].usage)
      return false;
  }
  return round_to_double(totals[0]) == allocation.value;
}

}  // namespace exactsplit
