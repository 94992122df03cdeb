#include "input/column_resolver.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>

#include "common/canonical_json.h"
#include "model/reader_rules.h"
#include "model/text.h"

namespace exactsplit {

ColumnRules ColumnResolver::resolve_rules(const std::string& name) const {
  ColumnRules rules{.name = name,
                    .cells = resolve_cell_rules(name),
                    .is_optional = input_.optional_names.contains(name),
                    .csv_alias_role = find_csv_alias_role(name)};
  const bool is_compared = std::ranges::count(settings_.filter, name, &FilterCondition::column) > 0;
  rules.refuses_local_times = input_.timestamp_names.contains(name) &&
                              (rules.is_declared() || is_compared || input_.filter_names.contains(name));
  // Only a column on which decisions can depend must agree with its directory.
  if (input_.checked_partition_names.contains(name) && (is_compared || settings_.is_value_column(name)))
    rules.directory_check = create_directory_check(name);
  const auto ambiguous_text = input_.ambiguous_directory_texts.find(name);
  if (ambiguous_text != input_.ambiguous_directory_texts.end() && !rules.is_declared() &&
      (input_.categorical_names.contains(name) || settings_.treatment.strata == name)) {
    rules.ambiguous_directory_text = ambiguous_text->second;
  }
  return rules;
}

CellRules ColumnResolver::resolve_cell_rules(const std::string& name) const {
  CellRules rules = create_cell_rules(settings_, name);
  rules.keeps_decimal_digits = reader_rules::kDecimalDigits.applies_to(input_.reader_version);
  rules.reads_exported_dates = reader_rules::kExportedDates.applies_to(input_.reader_version);
  rules.checks_missing_spellings =
      reader_rules::kMissingSpellings.applies_to(input_.reader_version) && rules.type.kind == TypeKind::kUndeclared;
  if (rules.checks_missing_spellings) rules.number_format = &input_.number_format;
  return rules;
}

DirectoryCheck ColumnResolver::create_directory_check(const std::string& name) const {
  DirectoryCheck check{.widens_edges = settings_.format >= 2};
  for (const FilterCondition& condition : settings_.filter) {
    if (condition.column == name && condition.is_numeric)
      std::ranges::copy(condition.list_comparisons(), std::back_inserter(check.comparisons));
  }
  return check;
}

std::string ColumnResolver::find_csv_alias_role(const std::string& name) const {
  const auto is_alias = [&](const std::string& other) { return other != name && trim_text(other) == trim_text(name); };
  for (const std::string& other : settings_.list_summed_columns()) {
    if (is_alias(other) && settings_.is_value_column(name))
      return fmt::format("the outcome, weight or propensity column {}", quote_text(other));
  }
  const TreatmentSettings& treatment = settings_.treatment;
  for (const std::string* other : {&settings_.label.column, treatment.column ? &*treatment.column : &name}) {
    if (is_alias(*other) && (settings_.is_value_column(name) || name == treatment.column ||
                             std::ranges::binary_search(treatment.check_columns, name))) {
      return fmt::format("the label or treatment column {}", quote_text(*other));
    }
  }
  return "";
}

}  // namespace exactsplit
