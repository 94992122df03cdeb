#include "jobs/evaluate/budget_evaluation.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "jobs/checks/evaluation_balance.h"
#include "jobs/checks/weight_check_step.h"
#include "jobs/evaluate/moment_estimator.h"
#include "jobs/evaluate/routed_chunks.h"
#include "jobs/policy/decision_monitoring.h"
#include "model/constraint_settings.h"
#include "scoring/budget/allocation.h"
#include "scoring/policy/training_rows.h"
#include "scoring/sum_estimates.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

// The counters begin with the rows that lack the rate column's value. The class counts of the groups and of the event
// groups follow, and then, with sums, the moments of both.
constexpr size_t kMissingEventIndex = 0;
constexpr size_t kFirstCountIndex = 1;

// Without sums, each weight is 1 and each amount is the label.
GroupMoments convert_counts_to_moments(CountSpan counts) {
  GroupMoments moments;
  for (uint32_t treatment = 0; treatment < counts.size() / kLabelCount; ++treatment) {
    TreatmentSums sums;
    sums.weight = sums.squared_weight = count_treatment_rows(counts, treatment);
    sums.amount = sums.cross_product = sums.squared_amount = count_label_rows(counts, treatment, kPositiveLabel);
    moments.push_back({sums, sums, sums});
  }
  return moments;
}

Rational compute_size(const Settings& settings, const GroupMoments& group) {
  const bool has_weights = settings.sums && settings.sums->weight_column;
  return Rational(convert_to_integer(sum_sampling_weights(group))) / (has_weights ? kWeightScale : 1);
}

// Returns 0 if `events` has no rows of `treatment`.
Rational compute_event_rate(const GroupMoments& events, uint32_t treatment) {
  const TreatmentSums& sums = events[treatment].weighted;
  return Rational(convert_to_integer(sums.amount)) / convert_to_integer(std::max<Int128>(sums.weight, 1));
}

}  // namespace

BudgetEvaluation::BudgetEvaluation(const Policy& policy, const Settings& settings, bool reads_rate_column)
    : policy_(policy),
      settings_(settings),
      rate_column_(reads_rate_column ? get_rate_column(settings) : std::nullopt) {}

size_t BudgetEvaluation::get_counter_count() const {
  return kFirstCountIndex + 2 * get_group_count() * settings_.get_class_count() +
         (settings_.sums ? count_moment_counters(2 * get_group_count(), settings_.get_treatment_count()) : 0);
}

Counters BudgetEvaluation::count_shard(const JobContext& context, const PolicyRouter& router, RowRange shard) const {
  const Dataset& dataset = *context.dataset;
  const auto count_chunk = [&](const RoutedChunk& routed, Counters& counters) {
    const auto& [rows, classes, leaves] = routed;
    const std::vector<uint8_t> treatments = router.decide_treatments(dataset, rows, classes, leaves);
    const ChunkMoments chunk(context, rows, classes);
    std::vector moments(settings_.sums ? 2 * get_group_count() : 0, GroupMoments(settings_.get_treatment_count()));
    const auto count_row = [&](size_t offset, size_t first_group, RowTerms row) {
      const size_t group = first_group + 2 * leaves[offset] + (treatments[offset] != 0);
      const uint32_t treatment = get_class_treatment(classes[offset]);
      ++counters[kFirstCountIndex + group * settings_.get_class_count() + get_class_index(treatment, row.amount != 0)];
      if (!moments.empty()) moments[group][treatment].add_row(row);
    };
    for (const uint32_t offset : list_unfiltered_offsets(classes)) count_row(offset, 0, chunk.get_terms(offset));
    const auto count_event = [&](size_t offset, double value) {
      if (classes[offset] == kFilteredRowClass) return;
      counters[kMissingEventIndex] += std::isnan(value);
      RowTerms row = chunk.get_terms(offset);
      row.amount = value > 0;
      count_row(offset, get_group_count(), row);
    };
    if (rate_column_) visit_numbers(dataset, *rate_column_, rows, classes, count_event);
    std::ranges::copy_backward(encode_moments(moments), counters.end());
  };
  std::vector<std::string> column_names = settings_.list_summed_columns();
  if (rate_column_) column_names.push_back(*rate_column_);
  return sum_routed_counters(context, router, shard, get_counter_count(), count_chunk, std::move(column_names));
}

void BudgetEvaluation::set_counters(const Counters& counters, const VarianceFactors& factors) {
  if (counters[kMissingEventIndex] > 0) {
    throw_invalid_input(
        "cannot estimate the rate of column {}: it is missing in {} rows; write 0 in the rows without the event, or "
        "pass --exclude COLUMN to omit that limit",
        quote_text(rate_column_.value()), counters[kMissingEventIndex]);
  }
  const size_t class_count = settings_.get_class_count();
  const CountSpan counts = std::span(counters).subspan(kFirstCountIndex, 2 * get_group_count() * class_count);
  std::vector<GroupMoments> moments =
      decode_moments(std::span(counters).subspan(kFirstCountIndex + counts.size()), settings_.get_treatment_count());
  moments.resize(2 * get_group_count());
  for (size_t index = 0; index < moments.size(); ++index) {
    const size_t node_index = index % get_group_count() / 2;
    const CountSpan group_counts = counts.subspan(index * class_count, class_count);
    (index < get_group_count() ? groups_ : event_groups_)
        .push_back({&policy_.nodes[node_index],
                    index % 2 == 0 ? 0 : policy_.allocation->leaves[node_index].treatment,
                    {group_counts.begin(), group_counts.end()},
                    settings_.sums ? std::move(moments[index]) : convert_counts_to_moments(group_counts),
                    std::max(factors[node_index], factors[get_allocation_group(policy_, node_index, index % 2 != 0)])});
  }
  for (const AssignedRows& group : groups_) accumulate_moments(group.moments, total_);
  if (settings_.sums && settings_.sums->propensity_column) check_decision_support();
}

void BudgetEvaluation::check_decision_support() const {
  std::vector<AssignedRows> leaves;
  for (size_t index = 0; index < groups_.size(); index += 2) {
    const AssignedRows& selection = groups_[index + 1];
    leaves.push_back({selection.leaf, count_rows(selection.counts) > 0 ? selection.treatment : 0, selection.counts});
    accumulate_counts(groups_[index].counts, leaves.back().counts);
  }
  check_support(settings_, leaves);
  // A threshold may leave a few rows on one side. The estimate needs their treatment only in their pool.
  std::map<std::pair<std::optional<std::string>, uint32_t>, ClassCounts> pools;
  for (const AssignedRows& group : groups_)
    accumulate_counts(group.counts, pools[{group.leaf->stratum, group.treatment}]);
  for (const auto& [key, counts] : pools) {
    const auto& [stratum, treatment] = key;
    if (count_rows(counts) == 0 || count_treatment_rows(counts, treatment) > 0) continue;
    throw_invalid_input(
        "cannot estimate the policy's value: it gives treatment {} to {} rows{}, and none of them got it; use more "
        "rows",
        quote_text(settings_.treatment.values[treatment]), count_rows(counts), format_stratum_suffix(stratum));
  }
}

void BudgetEvaluation::check_balance() const {
  std::map<std::optional<std::string>, std::vector<const AssignedRows*>> groups_by_stratum;
  for (const AssignedRows& group : groups_) groups_by_stratum[group.leaf->stratum].push_back(&group);
  for (const auto& [stratum, groups] : groups_by_stratum) {
    const std::string grouping = "the selection of the constraints" + format_stratum_suffix(stratum);
    std::vector<ClassCounts> counts;
    std::vector<Totals> totals;
    for (const AssignedRows* group : groups) {
      counts.push_back(group->counts);
      totals.push_back(convert_to_totals(group->moments));
    }
    if (!settings_.sums) {
      check_group_balance(counts, grouping, settings_.treatment.design_effect);
    } else if (are_weights_unbalanced(settings_, totals)) {
      throw_unbalanced_weights(settings_, grouping);
    }
  }
}

Json BudgetEvaluation::describe_values(const Settings& settings, std::span<const AssignedRows> groups,
                                       const GroupMoments& total) const {
  return settings.sums ? describe_moment_values(policy_, settings, groups, total)
                       : describe_count_values(policy_, settings, groups);
}

Json BudgetEvaluation::describe_leaf(size_t node_index) const {
  const LeafAllocation& allocation = policy_.allocation->leaves[node_index];
  const AssignedRows& selection = groups_[2 * node_index + 1];
  const uint64_t row_count = count_rows(selection.counts);
  return {{"treatment", settings_.treatment.values[allocation.treatment]},
          {"threshold", allocation.threshold ? Json(format_number(*allocation.threshold)) : Json()},
          {"row_count", row_count},
          {"counts", convert_counts_to_pairs(selection.counts)},
          {"uplift",
           row_count == 0 ? Json() : describe_values(settings_, {&selection, 1}, total_).at("policy_minus_control")}};
}

std::optional<Rational> BudgetEvaluation::estimate_event_rate(Json& limit) const {
  Json& interval = limit["interval"];
  if (!rate_column_) return std::nullopt;
  Settings settings = settings_;
  std::ranges::fill(settings.payoffs, std::array<Rational, 2>{0, 1});
  if (settings.sums) settings.sums->resolution.reset();
  std::vector<GroupMoments> groups;
  std::vector<TreatmentPool> leaf_controls;
  std::vector<TreatmentPool> selection_controls;
  std::vector<TreatmentPool> selection_treatments;
  GroupMoments total;
  Rational event_count = 0;
  for (size_t index = 0; index < event_groups_.size(); index += 2) {
    const GroupMoments& selection = event_groups_[index + 1].moments;
    const uint32_t treatment = event_groups_[index + 1].treatment;
    GroupMoments leaf = event_groups_[index].moments;
    groups.insert(groups.end(), {leaf, selection});
    leaf_controls.push_back({{index, index + 1}, 0});
    selection_controls.push_back({{index + 1}, 0});
    selection_treatments.push_back({{index + 1}, treatment});
    accumulate_moments(selection, leaf);
    accumulate_moments(leaf, total);
    event_count += estimate_event_count(compute_size(settings, leaf), compute_event_rate(leaf, 0),
                                        compute_size(settings, selection),
                                        compute_event_rate(selection, treatment) - compute_event_rate(selection, 0));
  }
  std::vector<double> factors(event_groups_.size());
  std::ranges::transform(event_groups_, factors.begin(), &AssignedRows::variance_factor);
  const MomentEstimator estimator(settings, std::move(groups), total, std::move(factors));
  OptionalEstimate estimate =
      subtract_estimates(estimator.estimate_assignment(leaf_controls),
                         subtract_estimates(estimator.estimate_assignment(selection_controls),
                                            estimator.estimate_assignment(selection_treatments)));
  if (!estimate) {  // A leaf or a selection lacks a treatment, which is impossible in the training rows.
    interval = describe_values(settings, event_groups_, total).at("policy");
    if (interval.is_null()) return std::nullopt;
    return Rational(interval.at("estimate").get<double>());
  }
  Rational rate = event_count / compute_size(settings, total);
  estimate->value = round_to_double(rate);
  interval = estimator.describe_interval(estimate);
  return rate;
}

void BudgetEvaluation::add_stability(Json& evaluation) const {
  uint64_t row_count = 0;
  Rational total_size = 0;
  for (const AssignedRows& group : groups_) {
    row_count += count_rows(group.counts);
    total_size += compute_size(settings_, group.moments);
  }
  // The rows that the group would have among `row_count` rows of the population.
  const auto count_population_rows = [&](const AssignedRows& group) -> uint64_t {
    if (row_count == 0) return 0;
    return round_row_count(compute_size(settings_, group.moments) * row_count / total_size);
  };
  AllocationCounts counts;
  for (size_t index = 0; index < groups_.size(); index += 2)
    counts.push_back({count_population_rows(groups_[index + 1]), count_population_rows(groups_[index])});
  monitor_thresholds(policy_, counts, evaluation);
}

void BudgetEvaluation::add_limits(Json& evaluation) const {
  std::vector<uint64_t> row_counts(settings_.get_treatment_count());
  std::vector<Rational> sizes(row_counts.size());
  for (const AssignedRows& group : groups_) {
    row_counts[group.treatment] += count_rows(group.counts);
    sizes[group.treatment] += compute_size(settings_, group.moments);
  }
  evaluation["treatment_row_counts"] = describe_treatment_row_counts(settings_, row_counts);
  for (size_t index = 0; const LimitSettings& limit : settings_.constraints->limits) {
    Json entry = {{"constraint", get_maximum_key(limit.kind)},
                  {"maximum", round_to_double(limit.maximum)},
                  {"training_usage", policy_.allocation->limits[index].usage},
                  {"usage", nullptr},
                  {"slack", nullptr}};
    const std::optional<Rational> usage =
        limit.kind == LimitKind::kRate ? estimate_event_rate(entry) : compute_limit_usage(limit, sizes);
    if (usage) {
      entry.update({{"usage", round_to_double(*usage)}, {"slack", round_to_double(limit.maximum - *usage)}});
      monitor_limit(settings_, index, *usage, evaluation);
    }
    evaluation["limits"].push_back(std::move(entry));
    ++index;
  }
}

void BudgetEvaluation::extend_evaluation(Json& evaluation) const {
  evaluation["unconstrained_value"] =
      std::exchange(evaluation.at("value"), describe_values(settings_, groups_, total_));
  for (size_t node_index = 0, leaf_index = 0; node_index < policy_.nodes.size(); ++node_index) {
    if (!policy_.nodes[node_index].split)
      evaluation.at("leaves").at(leaf_index++)["allocation"] = describe_leaf(node_index);
  }
  add_stability(evaluation);
  add_limits(evaluation);
}

}  // namespace exactsplit
