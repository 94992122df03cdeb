#include "model/settings_fields.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "common/canonical_json.h"
#include "model/enum_names.h"
#include "model/infinite_operands.h"
#include "model/text.h"

namespace exactsplit {
namespace {

// Returns the text of a string, boolean or number, and empty text for any other value.
std::string convert_scalar_to_text(const nlohmann::json& value) {
  if (value.is_string()) return value.get<std::string>();
  if (value.is_number_float()) return format_number(value.get<double>());
  return value.is_number() || value.is_boolean() ? value.dump() : "";
}

void insert_distinct(std::set<std::string>& values, const std::string& value, const JsonField& field) {
  if (!values.insert(value).second) field.throw_invalid(fmt::format("duplicate value {}", quote_text(value)));
}

void require_treatment(const JsonField& field, const Settings& settings) {
  if (!settings.treatment.column) field.throw_invalid(quote_text(field.get_string()) + " requires $.treatment");
}

Rational parse_z_score(const JsonField& field) {
  Rational z_score = parse_rational_field(field);
  if (z_score < 0) field.throw_unexpected("a value of at least 0");
  return z_score;
}

void read_cutoff_z_scores(const JsonField& field, const Settings& settings, CutoffSettings& cutoff) {
  const bool is_uplift = cutoff.objective == Objective::kUplift;
  if (settings.format >= 2 && is_uplift) cutoff.min_z_score = 4;
  if (const auto z_score = field.find_member("min_z_score")) {
    require_format_2(*z_score, settings);
    cutoff.min_z_score = parse_z_score(*z_score);
    if (cutoff.min_z_score > 0 && !is_uplift) z_score->throw_unexpected(R"(0 unless the objective is "uplift")");
  }
  if (const auto z_score = field.find_member("rate_z_score")) {
    require_format_2(*z_score, settings);
    cutoff.rate_z_score = parse_z_score(*z_score);
  }
}

void read_constraint(const JsonField& cutoff, std::string_view key, Rational& value) {
  const auto field = cutoff.find_member(key);
  if (!field) return;
  value = parse_rational_field(*field);
  if (value < 0 || value > 1) field->throw_unexpected("a value from 0 to 1");
}

Objective parse_objective(const JsonField& field, const Settings& settings, bool has_payoffs) {
  const auto objective = static_cast<Objective>(field.get_name_index(kObjectiveNames));
  if (objective == Objective::kUplift) require_treatment(field, settings);
  if (objective == Objective::kProfit) {
    if (settings.treatment.column) field.throw_invalid(R"("profit" excludes $.treatment; use "uplift")");
    if (!has_payoffs && !settings.has_outcome()) field.throw_invalid(R"("profit" requires $.payoffs)");
  }
  return objective;
}

CutoffSettings parse_cutoff(const JsonField& field, const Settings& settings, bool has_payoffs) {
  field.check_keys({"name", "score", "select", "objective", "scope", "treatment", "min_selected_rows",
                    "min_selected_fraction", "max_selected_fraction", "min_positive_rate", "max_positive_rate",
                    "min_z_score", "rate_z_score"});
  CutoffSettings cutoff;
  cutoff.name = field.get_member("name").get_string();
  cutoff.score = field.get_member("score").get_string();
  require_pretreatment_column(field.get_member("score"), settings.treatment);
  cutoff.select = static_cast<Selection>(field.get_member("select").get_name_index(kSelectionNames));
  cutoff.objective = parse_objective(field.get_member("objective"), settings, has_payoffs);
  if (const auto scope = field.find_member("scope"))
    cutoff.scope = static_cast<Scope>(scope->get_name_index(kScopeNames));
  if (const auto treatment = field.find_member("treatment"); treatment && !treatment->get_json().is_null()) {
    if (cutoff.objective != Objective::kUplift) treatment->throw_invalid(R"(applies only to the objective "uplift")");
    cutoff.treatment = parse_treatment_index(*treatment, settings.treatment);
    if (cutoff.treatment == 0) treatment->throw_unexpected("a treatment other than the control");
  }
  if (const auto row_count = field.find_member("min_selected_rows"))
    cutoff.min_selected_rows = row_count->get_integer(1);
  read_constraint(field, "min_selected_fraction", cutoff.min_selected_fraction);
  read_constraint(field, "max_selected_fraction", cutoff.max_selected_fraction);
  read_constraint(field, "min_positive_rate", cutoff.min_positive_rate);
  read_constraint(field, "max_positive_rate", cutoff.max_positive_rate);
  read_cutoff_z_scores(field, settings, cutoff);
  return cutoff;
}

void read_operand(const JsonField& value, TypeKind kind, FilterCondition& condition) {
  const nlohmann::json& json = value.get_json();
  // JSON has no infinite number.
  const std::optional<double> infinity =
      kind == TypeKind::kNumber && json.is_string() ? parse_infinity(value.get_string()) : std::nullopt;
  condition.is_numeric = json.is_boolean() || json.is_number() || infinity;
  if (kind != TypeKind::kUndeclared && condition.is_numeric != (kind == TypeKind::kNumber)) {
    value.throw_unexpected(fmt::format("a {}, because of the type of {} in $.types",
                                       condition.is_numeric ? "string" : "number", quote_text(condition.column)));
  }
  if (infinity) {
    condition.number = *infinity;
  } else if (json.is_boolean()) {
    condition.number = value.get_boolean() ? 1 : 0;
  } else if (json.is_number_integer()) {
    condition.set_integer(parse_integer(json.dump()).value_or(0));
  } else if (json.is_number()) {
    condition.number = value.get_number();
  } else {
    condition.text = trim_text(convert_scalar_to_text(json));
    if (condition.text.empty()) value.throw_unexpected("a number, a boolean or a non-empty string");
    const bool uses_order = condition.comparison != Comparison::kEqual && condition.comparison != Comparison::kNotEqual;
    if (kind == TypeKind::kUndeclared && uses_order && condition.text.find('/') == std::string::npos &&
        parse_rational(condition.text)) {
      value.throw_unexpected(
          R"(a JSON number such as 700 or 1e20, because strings compare as text ("9" > "10"), or the column in $.types)");
    }
  }
}

FilterCondition parse_filter_condition(const JsonField& field, const Settings& settings) {
  field.check_keys({"column", "op", "value"});
  FilterCondition condition;
  condition.column = field.get_member("column").get_string();
  require_pretreatment_column(field.get_member("column"), settings.treatment);
  condition.comparison = static_cast<Comparison>(field.get_member("op").get_name_index(kComparisonNames));
  const TypeKind kind = settings.get_type(condition.column).kind;
  if (condition.comparison != Comparison::kIn) {
    read_operand(field.get_member("value"), kind, condition);
    return condition;
  }
  for (const JsonField& element : field.get_member("value").list_elements(1, kMaxInValueCount)) {
    condition.alternatives.push_back({.column = condition.column});
    read_operand(element, kind, condition.alternatives.back());
    condition.is_numeric = condition.alternatives.front().is_numeric;
    if (condition.alternatives.back().is_numeric != condition.is_numeric)
      element.throw_unexpected(condition.is_numeric ? "a number like the first value"
                                                    : "a string like the first value");
  }
  return condition;
}

// Returns distinct column names in byte order.
std::vector<std::string> parse_other_columns(const JsonField& field, const LabelSettings& label,
                                             const TreatmentSettings& treatment) {
  for (const JsonField& element : field.list_elements()) {
    const std::string& name = element.get_string();
    if (name == label.column || name == treatment.column) {
      element.throw_unexpected("a column other than the label and treatment columns");
    }
  }
  std::vector<std::string> names = parse_distinct_strings(field);
  std::ranges::sort(names);
  return names;
}

}  // namespace

std::string parse_class_value(const JsonField& field) {
  std::string text = normalize_class_text(convert_scalar_to_text(field.get_json()));
  if (text.empty()) field.throw_unexpected("a non-empty string, a number or a boolean");
  return text;
}

void require_pretreatment_column(const JsonField& field, const TreatmentSettings& treatment) {
  if (std::ranges::binary_search(treatment.after_columns, field.get_string()))
    field.throw_unexpected("a column that is not in $.treatment.after_columns, which are recorded after the treatment");
}

void require_format_2(const JsonField& field, const Settings& settings) {
  if (settings.format < 2) field.throw_invalid("requires $.format 2, found 1");
}

Rational parse_rational_field(const JsonField& field) {
  static const mpz_class kMaxMagnitude("1" + std::string(30, '0'), 10);
  const auto value = parse_rational(trim_text(convert_scalar_to_text(field.get_json())));
  if (!value) field.throw_unexpected(R"(a number, or a string such as "0.03" or "3/100")");
  if (abs(value->get_num()) > kMaxMagnitude || value->get_den() > kMaxMagnitude) {
    field.throw_unexpected("a numerator and a denominator of at most 10^30 in magnitude");
  }
  return *value;
}

std::vector<std::string> parse_distinct_strings(const JsonField& field, size_t min_count) {
  std::vector<std::string> strings;
  std::set<std::string> distinct_strings;
  for (const JsonField& element : field.list_elements(min_count)) {
    insert_distinct(distinct_strings, strings.emplace_back(element.get_string()), element);
  }
  return strings;
}

std::set<std::string> parse_omitted_columns(const JsonField& field) {
  std::set<std::string> names;
  for (const JsonField& element : field.list_elements())
    insert_distinct(names, element.get_json() == "" ? "" : element.get_string(), element);
  return names;
}

uint32_t parse_treatment_index(const JsonField& field, const TreatmentSettings& treatment) {
  const auto value = std::ranges::find(treatment.values, parse_class_value(field));
  if (value == treatment.values.end()) field.throw_unexpected(fmt::format("one of {}", treatment.values));
  return value - treatment.values.begin();
}

LabelSettings parse_label(const JsonField& field) {
  field.check_keys({"column", "negative", "positive"});
  LabelSettings label{.column = field.get_member("column").get_string()};
  const auto negative = field.find_member("negative");
  const auto positive = field.find_member("positive");
  if (negative) label.values[0] = parse_class_value(*negative);
  if (positive) label.values[1] = parse_class_value(*positive);
  if (label.values[0] == label.values[1]) {
    (positive ? *positive : *negative)
        .throw_invalid(
            fmt::format("duplicate value {}: negative and positive must differ", quote_text(label.values[0])));
  }
  return label;
}

TreatmentSettings parse_treatment(const JsonField& field, const Settings& settings) {
  field.check_keys({"column", "values", "check_balance", "strata", "check_columns", "after_columns", "costs",
                    "propensity_column", "subject_column"});
  const JsonField column = field.get_member("column");
  if (column.get_string() == settings.label.column) column.throw_unexpected("a column other than the label column");
  TreatmentSettings treatment{.column = column.get_string(), .values = {}};
  std::set<std::string> distinct_values;
  for (const JsonField& element : field.get_member("values").list_elements(2, kMaxTreatmentCount)) {
    insert_distinct(distinct_values, treatment.values.emplace_back(parse_class_value(element)), element);
  }
  if (const auto check_balance = field.find_member("check_balance"))
    treatment.check_balance = check_balance->get_boolean();
  if (const auto columns = field.find_member("after_columns")) {
    require_format_2(*columns, settings);
    const std::set<std::string> names = parse_omitted_columns(*columns);
    if (names.contains(settings.label.column) || names.contains(column.get_string()))
      columns->throw_unexpected("columns other than the label and treatment columns");
    treatment.after_columns.assign(names.begin(), names.end());
  }
  if (const auto strata = field.find_member("strata")) {
    require_format_2(*strata, settings);
    require_pretreatment_column(*strata, treatment);
    treatment.strata = strata->get_string();
    if (treatment.strata == settings.label.column || treatment.strata == treatment.column) {
      strata->throw_unexpected("a column other than the label and treatment columns");
    }
  }
  if (const auto subject = field.find_member("subject_column")) {
    require_format_2(*subject, settings);
    treatment.subject_column = subject->get_string();
    if (treatment.subject_column == settings.label.column || treatment.subject_column == treatment.column)
      subject->throw_unexpected("a column other than the label and treatment columns");
  }
  if (const auto columns = field.find_member("check_columns")) {
    require_format_2(*columns, settings);
    treatment.check_columns = parse_other_columns(*columns, settings.label, treatment);
    for (const JsonField& element : columns->list_elements()) require_pretreatment_column(element, treatment);
  }
  return treatment;
}

void read_missing_values(const JsonField& field, Settings& settings) {
  require_format_2(field, settings);
  for (const std::string& column : field.list_keys()) {
    const JsonField member = field.get_member(column);
    if (column != "*" && !settings.is_value_column(column) &&
        std::ranges::find(settings.filter, column, &FilterCondition::column) == settings.filter.end()) {
      member.throw_invalid(R"(unknown key; expected "*", or a feature, score, strata or filter column)");
    }
    std::set<std::string> texts;
    for (const JsonField& element : member.list_elements()) {
      const nlohmann::json& value = element.get_json();
      if (value.is_null() || value.is_structured()) element.throw_unexpected("a string, a number or a boolean");
      texts.insert(normalize_class_text(convert_scalar_to_text(value)));
    }
    settings.missing_values[column].assign(texts.begin(), texts.end());
  }
}

void read_types(const JsonField& field, Settings& settings) {
  for (const std::string& column : field.list_keys()) {
    const JsonField member = field.get_member(column);
    if (column == settings.label.column || column == settings.treatment.column)
      member.throw_invalid("unknown key; expected a column other than the label and treatment columns");
    settings.types[column] = parse_column_type(member);
  }
}

std::string parse_category(const JsonField& field, const ColumnType& type) {
  if (type.kind != TypeKind::kText) return parse_class_value(field);
  if (trim_text(field.get_string()).empty()) field.throw_unexpected("a non-empty string");
  return std::string(trim_text(field.get_string()));
}

std::vector<FilterCondition> parse_filter(const JsonField& field, const Settings& settings) {
  std::vector<FilterCondition> filter;
  for (const JsonField& element : field.list_elements()) filter.push_back(parse_filter_condition(element, settings));
  return filter;
}

std::vector<std::string> parse_features(const JsonField& field, const Settings& settings) {
  for (const JsonField& element : field.list_elements()) {
    if (std::ranges::binary_search(settings.treatment.check_columns, element.get_string())) {
      element.throw_unexpected("a column that is not in $.treatment.check_columns, which are never split on");
    }
    require_pretreatment_column(element, settings.treatment);
  }
  return parse_other_columns(field, settings.label, settings.treatment);
}

TreeSettings parse_tree(const JsonField& field, const Settings& settings, bool has_payoffs) {
  field.check_keys({"criterion", "max_depth", "min_leaf_rows", "min_z_score", "runner_up_count", "fixed_splits"});
  TreeSettings tree;
  if (settings.treatment.column) tree.criterion = has_payoffs ? Criterion::kPayoff : Criterion::kEuclidean;
  if (settings.treatment.column && settings.format >= 2) tree.criterion = Criterion::kAuto;
  if (const auto criterion = field.find_member("criterion")) {
    tree.criterion = static_cast<Criterion>(criterion->get_name_index(kCriterionNames));
    if (tree.criterion != Criterion::kGini) require_treatment(*criterion, settings);
    if (uses_interaction(tree.criterion)) require_format_2(*criterion, settings);
  }
  if (uses_interaction(tree.criterion)) tree.min_z_score = 2;
  if (const auto depth = field.find_member("max_depth")) tree.max_depth = depth->get_integer(0, kMaxTreeDepth);
  if (const auto row_count = field.find_member("min_leaf_rows")) tree.min_leaf_rows = row_count->get_integer(1);
  if (const auto z_score = field.find_member("min_z_score")) tree.min_z_score = parse_z_score(*z_score);
  if (const auto count = field.find_member("runner_up_count")) {
    require_format_2(*count, settings);
    tree.runner_up_count = count->get_integer(0, kMaxRunnerUpCount);
  }
  if (settings.features.empty()) field.throw_invalid("a tree needs at least one feature in $.features");
  return tree;
}

std::vector<CutoffSettings> parse_cutoffs(const JsonField& field, const Settings& settings, bool has_payoffs) {
  std::vector<CutoffSettings> cutoffs;
  std::set<std::string> names;
  for (const JsonField& element : field.list_elements()) {
    cutoffs.push_back(parse_cutoff(element, settings, has_payoffs));
    insert_distinct(names, cutoffs.back().name, element.get_member("name"));
  }
  return cutoffs;
}

}  // namespace exactsplit
