#include "model/settings_json.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "model/constraint_settings.h"
#include "model/enum_names.h"
#include "model/settings_fields.h"
#include "model/split_rules.h"
#include "model/sum_settings.h"
#include "model/text.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;
using Payoffs = std::vector<std::array<Rational, 2>>;

Payoffs parse_job_payoffs(const JsonField& field, const std::vector<std::string>& treatments) {
  std::map<std::string, JsonField> members;
  for (const std::string& key : field.list_keys()) {
    const JsonField member = field.get_member(key);
    const std::string treatment = normalize_class_text(key);
    if (std::ranges::find(treatments, treatment) == treatments.end()) {
      member.throw_invalid(fmt::format("unknown treatment; expected one of {}", treatments));
    }
    if (!members.emplace(treatment, member).second)
      member.throw_invalid("duplicate treatment " + quote_text(treatment));
  }
  Payoffs payoffs;
  for (const std::string& treatment : treatments) {
    const JsonField member = members.contains(treatment) ? members.at(treatment) : field.get_member(treatment);
    member.check_keys({"negative", "positive"});
    payoffs.push_back(
        {parse_rational_field(member.get_member("negative")), parse_rational_field(member.get_member("positive"))});
  }
  return payoffs;
}

Payoffs parse_policy_payoffs(const JsonField& field, size_t treatment_count) {
  Payoffs payoffs;
  for (const JsonField& element : field.list_elements(treatment_count, treatment_count)) {
    const std::vector<JsonField> pair = element.list_elements(2, 2);
    payoffs.push_back({parse_rational_field(pair[0]), parse_rational_field(pair[1])});
  }
  return payoffs;
}

// A policy prints numbers as strings, so the key of the operand gives its type. That of `in` is an array.
void read_policy_operand(const JsonField& field, FilterCondition& condition) {
  if (!condition.is_numeric) {
    condition.text = field.get_string();
    return;
  }
  const auto integer = field.get_json().is_string() ? parse_integer(field.get_string()) : std::nullopt;
  // The shortest decimal of a float64 may be a rounded operand, as every one of reader version 2 is.
  if (integer && *integer >= INT64_MIN && *integer <= UINT64_MAX &&
      field.get_string() != format_number(static_cast<double>(*integer))) {
    condition.set_integer(*integer);
  } else {
    condition.number = field.get_number();
  }
}

FilterCondition parse_policy_condition(const JsonField& field) {
  const bool is_numeric = field.find_member("number").has_value();
  field.check_keys({"column", "op", is_numeric ? "number" : "text"});
  FilterCondition condition{
      .column = field.get_member("column").get_string(),
      .comparison = static_cast<Comparison>(field.get_member("op").get_name_index(kComparisonNames)),
      .is_numeric = is_numeric};
  const JsonField operand = field.get_member(is_numeric ? "number" : "text");
  if (condition.comparison != Comparison::kIn) {
    read_policy_operand(operand, condition);
    return condition;
  }
  for (const JsonField& element : operand.list_elements(1, kMaxInValueCount)) {
    condition.alternatives.push_back({.column = condition.column, .is_numeric = is_numeric});
    read_policy_operand(element, condition.alternatives.back());
  }
  return condition;
}

Json convert_tree_to_json(const TreeSettings& tree, std::span<const FixedNode> fixed_nodes) {
  Json document = {{"criterion", get_name(tree.criterion)},
                   {"max_depth", tree.max_depth},
                   {"min_leaf_rows", tree.min_leaf_rows},
                   {"min_z_score", format_rational(tree.min_z_score)}};
  if (tree.runner_up_count > 0) document["runner_up_count"] = tree.runner_up_count;
  for (const FixedNode& node : fixed_nodes) document["fixed_splits"].push_back(convert_fixed_node_to_json(node));
  return document;
}

Json convert_cutoff_to_json(const CutoffSettings& cutoff, const Settings& settings) {
  Json document = {{"name", cutoff.name},
                   {"score", cutoff.score},
                   {"select", get_name(cutoff.select)},
                   {"objective", get_name(cutoff.objective)},
                   {"scope", get_name(cutoff.scope)},
                   {"treatment", cutoff.treatment ? Json(settings.treatment.values.at(*cutoff.treatment)) : Json()},
                   {"min_selected_rows", cutoff.min_selected_rows},
                   {"min_selected_fraction", format_rational(cutoff.min_selected_fraction)},
                   {"max_selected_fraction", format_rational(cutoff.max_selected_fraction)},
                   {"min_positive_rate", format_rational(cutoff.min_positive_rate)},
                   {"max_positive_rate", format_rational(cutoff.max_positive_rate)}};
  if (settings.format >= 2) {
    document["min_z_score"] = format_rational(cutoff.min_z_score);
    document["rate_z_score"] = format_rational(cutoff.rate_z_score);
  }
  return document;
}

}  // namespace

Settings parse_job_settings(const JsonField& job) {
  Settings settings{.format = kLatestResultFormat};
  if (const auto field = job.find_member("format")) settings.format = field->get_integer(1, kLatestResultFormat);
  read_label_or_outcome(job, settings);
  if (const auto field = job.find_member("treatment")) settings.treatment = parse_treatment(*field, settings);
  if (const auto field = job.find_member("types")) read_types(*field, settings);
  settings.payoffs.assign(settings.get_treatment_count(), {0, 1});
  const auto payoffs = job.find_member("payoffs");
  if (payoffs) settings.payoffs = parse_job_payoffs(*payoffs, settings.treatment.values);
  read_sum_settings(job, settings);
  if (const auto field = job.find_member("features")) settings.features = parse_features(*field, settings);
  if (const auto field = job.find_member("min_treatment_rows")) settings.min_treatment_rows = field->get_integer(1);
  if (const auto field = job.find_member("tree")) {
    settings.tree = parse_tree(*field, settings, payoffs.has_value());
    read_fixed_nodes(*field, settings);
  }
  if (const auto field = job.find_member("cutoffs"))
    settings.cutoffs = parse_cutoffs(*field, settings, payoffs.has_value());
  read_constraints(job, settings);
  if (const auto field = job.get_member("input").find_member("filter"))
    settings.filter = parse_filter(*field, settings);
  if (const auto field = job.find_member("missing_values")) read_missing_values(*field, settings);
  check_sum_settings(job, settings);
  // A policy names the least format whose rules give it, so that of any other job keeps the bytes of format 2.
  const auto needs_weights = [&](const CutoffSettings& cutoff) { return settings.needs_sampling_weights(cutoff); };
  if (settings.format == 3 && !settings.constraints && std::ranges::none_of(settings.cutoffs, needs_weights))
    settings.format = 2;
  return settings;
}

nlohmann::json convert_condition_to_json(const FilterCondition& condition) {
  Json operands;
  for (const FilterCondition& comparison : condition.list_comparisons())
    operands.push_back(condition.is_numeric ? comparison.format_operand() : comparison.text);
  return {{"column", condition.column},
          {"op", get_name(condition.comparison)},
          {condition.is_numeric ? "number" : "text", condition.comparison == Comparison::kIn ? operands : operands[0]}};
}

nlohmann::json convert_condition_to_job_json(const FilterCondition& condition) {
  Json values;
  for (const FilterCondition& comparison : condition.list_comparisons()) {
    if (comparison.integer) {
      values.push_back(Json::parse(comparison.format_operand()));
    } else if (comparison.is_numeric && std::isinf(comparison.number)) {
      values.push_back(comparison.format_operand());
    } else {
      values.push_back(comparison.is_numeric ? Json(comparison.number) : Json(comparison.text));
    }
  }
  return {{"column", condition.column},
          {"op", get_name(condition.comparison)},
          {"value", condition.comparison == Comparison::kIn ? values : values[0]}};
}

nlohmann::json convert_settings_to_json(const Settings& settings) {
  const auto& [label_column, labels] = settings.label;
  const TreatmentSettings& treatment = settings.treatment;
  Json document = {{"label", {{"column", label_column}, {"negative", labels[0]}, {"positive", labels[1]}}},
                   {"treatment",
                    {{"column", treatment.column ? Json(*treatment.column) : Json()},
                     {"values", treatment.values},
                     {"check_balance", treatment.check_balance}}},
                   {"features", settings.features},
                   {"min_treatment_rows", settings.min_treatment_rows},
                   {"tree", settings.tree ? convert_tree_to_json(*settings.tree, settings.fixed_nodes) : Json()},
                   {"cutoffs", Json::array()}};
  for (const auto& [negative, positive] : settings.payoffs) {
    document["payoffs"].push_back(Json::array({format_rational(negative), format_rational(positive)}));
  }
  for (const auto& cutoff : settings.cutoffs) document["cutoffs"].push_back(convert_cutoff_to_json(cutoff, settings));
  if (treatment.strata) document["treatment"]["strata"] = *treatment.strata;
  if (treatment.subject_column) document["treatment"]["subject_column"] = *treatment.subject_column;
  if (!treatment.check_columns.empty()) document["treatment"]["check_columns"] = treatment.check_columns;
  if (!treatment.after_columns.empty()) document["treatment"]["after_columns"] = treatment.after_columns;
  if (!settings.missing_values.empty()) document["missing_values"] = settings.missing_values;
  for (const auto& [column, type] : settings.types) document["types"][column] = convert_type_to_json(type);
  for (const auto& condition : settings.filter) document["filter"].push_back(convert_condition_to_json(condition));
  write_sum_settings(settings, document);
  write_constraints(settings, document);
  return document;
}

Settings parse_policy_settings(const JsonField& field, uint32_t format) {
  field.check_keys({"label", "treatment", "payoffs", "features", "min_treatment_rows", "tree", "cutoffs", "filter",
                    "missing_values", "types", "outcome", "weight_column", "constraints"});
  Settings settings{.format = format};
  read_label_or_outcome(field, settings);
  const JsonField treatment = field.get_member("treatment");
  if (treatment.get_nullable_member("column")) settings.treatment = parse_treatment(treatment, settings);
  if (const auto types = field.find_member("types")) read_types(*types, settings);
  if (!settings.has_outcome())
    settings.payoffs = parse_policy_payoffs(field.get_member("payoffs"), settings.get_treatment_count());
  read_sum_settings(field, settings);
  settings.features = parse_features(field.get_member("features"), settings);
  settings.min_treatment_rows = field.get_member("min_treatment_rows").get_integer(1);
  if (const auto tree = field.get_nullable_member("tree")) {
    settings.tree = parse_tree(*tree, settings, true);
    read_fixed_nodes(*tree, settings);
  }
  settings.cutoffs = parse_cutoffs(field.get_member("cutoffs"), settings, true);
  read_constraints(field, settings);
  if (const auto filter = field.find_member("filter")) {
    for (const JsonField& element : filter->list_elements(1))
      settings.filter.push_back(parse_policy_condition(element));
  }
  if (const auto missing_values = field.find_member("missing_values")) read_missing_values(*missing_values, settings);
  check_sum_settings(field, settings);
  return settings;
}

}  // namespace exactsplit
