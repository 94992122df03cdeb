#include "model/settings.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <compare>
#include <nlohmann/json.hpp>
#include <tuple>

#include "common/canonical_json.h"
#include "common/error.h"
#include "model/enum_names.h"

namespace exactsplit {
namespace {

// The policy's filter values and missing values are written in its own date format, but are parsed like the cells.
void check_policy_dates_keep_times(const Settings& policy_settings, const std::string& column, const ColumnType& type) {
  const ColumnType& policy_type = policy_settings.get_type(column);
  if (policy_type.kind != TypeKind::kDate) return;
  const auto check_date = [&](const std::string& text) {
    const auto parse_date = [&](const std::string& format) {
      return format.empty() ? std::nullopt : parse_formatted_date(text, format);
    };
    if (parse_date(policy_type.date_format) == parse_date(type.date_format)) return;
    throw_refused(
        "cannot read column {} as {}: that would change the date {} in the policy's filter or missing_values, which "
        "has the type {}; omit this type, and store the column as dates, in ISO 8601 or in the policy's format",
        quote_text(column), convert_type_to_json(type).dump(), quote_text(text),
        convert_type_to_json(policy_type).dump());
  };
  std::ranges::for_each(policy_settings.get_missing_values(column), check_date);
  for (const FilterCondition& condition : policy_settings.filter) {
    if (condition.column == column)
      std::ranges::for_each(condition.list_comparisons(), check_date, &FilterCondition::text);
  }
}

}  // namespace
namespace {

bool satisfies_comparison(Comparison comparison, std::partial_ordering order) {
  switch (comparison) {
    case Comparison::kEqual:
    case Comparison::kIn:
      return std::is_eq(order);
    case Comparison::kNotEqual:
      return std::is_neq(order);
    case Comparison::kLess:
      return std::is_lt(order);
    case Comparison::kLessOrEqual:
      return std::is_lteq(order);
    case Comparison::kGreater:
      return std::is_gt(order);
    case Comparison::kGreaterOrEqual:
      return std::is_gteq(order);
  }
  return false;
}

}  // namespace

std::string_view get_name(Criterion criterion) { return kCriterionNames.at(static_cast<size_t>(criterion)); }
std::string_view get_name(Selection selection) { return kSelectionNames.at(static_cast<size_t>(selection)); }
std::string_view get_name(Objective objective) { return kObjectiveNames.at(static_cast<size_t>(objective)); }
std::string_view get_name(Scope scope) { return kScopeNames.at(static_cast<size_t>(scope)); }
std::string_view get_name(Comparison comparison) { return kComparisonNames.at(static_cast<size_t>(comparison)); }

std::optional<__int128_t> parse_integer(std::string_view text) {
  __int128_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(value) : std::nullopt;
}

void FilterCondition::set_integer(__int128_t value) {
  number = static_cast<double>(value);
  integer = std::abs(number) >= kMinRoundedInteger ? std::optional(value) : std::nullopt;
}

std::string FilterCondition::format_operand() const {
  return integer ? fmt::to_string(*integer) : format_number(number);
}

bool FilterCondition::accepts_order(std::partial_ordering order) const {
  return satisfies_comparison(comparison, order);
}

bool FilterCondition::accepts_number(double value) const {
  return !std::isnan(value) && satisfies_comparison(comparison, value <=> number);
}

bool FilterCondition::accepts_text(std::string_view value) const {
  return !value.empty() && satisfies_comparison(comparison, value <=> std::string_view(text));
}

const FixedNode* Settings::find_fixed_node(uint32_t id, const std::optional<std::string>& stratum) const {
  const auto node = std::ranges::partition_point(
      fixed_nodes, [&](const FixedNode& other) { return std::tie(other.stratum, other.id) < std::tie(stratum, id); });
  return node != fixed_nodes.end() && node->id == id && node->stratum == stratum ? &*node : nullptr;
}

std::vector<std::string> Settings::list_summed_columns() const {
  std::vector<std::string> names;
  if (has_outcome()) names.push_back(label.column);
  if (sums && sums->weight_column) names.push_back(*sums->weight_column);
  if (sums && sums->propensity_column) names.push_back(*sums->propensity_column);
  return names;
}

bool Settings::is_value_column(std::string_view column) const {
  return std::ranges::binary_search(features, column) || treatment.strata == column ||
         (constraints && (constraints->score == column || constraints->rate_column == column)) ||
         std::ranges::find(cutoffs, column, &CutoffSettings::score) != cutoffs.end();
}

bool Settings::reads_column(std::string_view column) const {
  return is_value_column(column) || std::ranges::binary_search(treatment.check_columns, column) ||
         treatment.subject_column == column || std::ranges::count(filter, column, &FilterCondition::column) > 0;
}

const ColumnType& Settings::get_type(std::string_view column) const {
  static const ColumnType kUndeclared;
  const auto entry = types.find(column);
  return entry == types.end() ? kUndeclared : entry->second;
}

std::span<const std::string> Settings::get_missing_values(std::string_view column) const {
  auto entry = missing_values.find(column);
  if (entry == missing_values.end() && is_value_column(column)) entry = missing_values.find("*");
  if (entry == missing_values.end()) return {};
  return entry->second;
}

Settings add_job_types(Settings policy_settings, const Settings& job_settings) {
  for (const auto& [column, type] : job_settings.types) {
    ColumnType& policy_type = policy_settings.types[column];
    const bool is_added = policy_type.kind == TypeKind::kUndeclared && policy_settings.reads_column(column);
    const bool is_class = column == policy_settings.label.column || column == policy_settings.treatment.column;
    // The categories of a date are other texts than its cells.
    if (is_class || (is_added && type.kind == TypeKind::kDate && policy_settings.is_value_column(column)) ||
        (policy_type.kind != TypeKind::kUndeclared && policy_type.kind != type.kind)) {
      throw_refused("cannot read column {} as {}: the policy was trained with {}; omit this type", quote_text(column),
                    convert_type_to_json(type).dump(),
                    policy_type.kind == TypeKind::kUndeclared ? "no type" : convert_type_to_json(policy_type).dump());
    }
    check_policy_dates_keep_times(policy_settings, column, type);
    policy_type = {type.kind, type.date_format, is_added || policy_type.is_added_to_policy};
  }
  return policy_settings;
}

}  // namespace exactsplit
