// The filters of PortableSqlDialect.
#include <fmt/ranges.h>

#include <cmath>

#include "common/canonical_json.h"
#include "common/error.h"
#include "filter/date_filter.h"
#include "input/cells/date_text.h"
#include "input/cells/formatted_number.h"
#include "model/infinite_operands.h"
#include "model/text.h"
#include "render/sql_portable_dialect.h"

namespace exactsplit {
namespace {

// The nanoseconds that mark a cell that is no date.
constexpr std::string_view kInvalidTime = "1000000000000000000000000000000";

std::string_view get_operator(const FilterCondition& condition) {
  return condition.comparison == Comparison::kEqual ? "=" : get_name(condition.comparison);
}

// Returns whether the filter compares each category with `text` by its bytes, and never refuses one.
bool compares_bytes(const FilterCondition& condition, const CellRules& rules, const std::string& text) {
  if (rules.type.kind == TypeKind::kText) return !rules.type.is_added_to_policy || !is_interval(text);
  return (condition.comparison == Comparison::kEqual || condition.comparison == Comparison::kNotEqual) &&
         !is_interval(text) && !parse_uuid_digits(text) && !resembles_compact_date(text) &&
         !parse_exact_number(text, {}) && !parse_infinity(text) &&
         text.find_first_not_of("0123456789") != std::string::npos;
}

}  // namespace

PortableSqlDialect::FilterOperands PortableSqlDialect::build_number_operands(const FilterCondition& condition,
                                                                             const CellRules& rules,
                                                                             const SqlColumnAdders& columns) const {
  const Cell cell = create_cell(condition.column);
  const std::string nan = format_number(NAN);
  FilterOperands operands{.value = columns.add_expression(condition.column + " as number or NaN",
                                                          format_number_conversion(cell, rules, nan)),
                          .operand = format_number(condition.number)};
  operands.is_invalid = fmt::format("{} = {}", operands.value, nan);
  if (std::abs(condition.number) < kMinRoundedInteger || std::isinf(condition.number)) return operands;
  // Only two integers can be compared if they share a float64.
  operands.tie_result = "NULL";
  if (!condition.integer) return operands;
  const std::string integer = columns.add_expression(
      condition.column + " as integer", fmt::format("CASE WHEN NOT {} AND {} THEN CAST({} AS DECIMAL(38, 0)) END",
                                                    format_type_test(cell, {SqlType::kFloat32, SqlType::kFloat64}),
                                                    format_match(cell.text, "[+-]?[0-9]{1,30}([.]0+)?"), cell.text));
  operands.tie_result = fmt::format("{} {} {}", integer, get_operator(condition), condition.format_operand());
  return operands;
}

PortableSqlDialect::FilterOperands PortableSqlDialect::build_text_operands(const FilterCondition& condition,
                                                                           const CellRules& rules,
                                                                           const SqlColumnAdders& columns) const {
  const std::string text = rules.normalize_category(condition.text);
  const bool is_declared_date = rules.type.kind == TypeKind::kDate;
  if (is_declared_date || (rules.type.kind != TypeKind::kText && is_date_condition(condition))) {
    check_date_rules(condition.column, rules);
    if (const std::optional<Timestamp> time = parse_declared_date(condition.text, rules.type);
        time && rules.type.kind != TypeKind::kNumber) {
      // An undeclared text is compared by its bytes too, which agrees with the time if both are dates.
      const bool accepts_texts =
          is_declared_date ? rules.type.date_format.empty() : text.size() == std::string_view("2000-01-01").size();
      const Cell cell = create_cell(condition.column);
      const std::string value = columns.add_expression(
          condition.column + (accepts_texts ? " as time" : " as stored time"),
          format_if(cell.text + " != ''",
                    fmt::format("coalesce(1000 * {}, {})", format_time(cell, accepts_texts), kInvalidTime), "NULL"));
      return {
          .value = value, .is_invalid = fmt::format("{} = {}", value, kInvalidTime), .operand = fmt::to_string(*time)};
    }
  } else if (compares_bytes(condition, rules, text)) {
    return {.value = columns.add_conversion(condition.column, ColumnKind::kCategorical),
            .is_invalid = "false",
            .operand = format_text(text)};
  }
  throw_refused(
      "cannot export SQL with --dialect={}: it cannot express the filter {} {} {} exactly; declare the column as text "
      "or date (--type), or select the rows in a view and give --no-filter",
      syntax.name, quote_text(condition.column), get_name(condition.comparison), quote_text(condition.text));
}

std::string PortableSqlDialect::format_filter(const Settings& settings, const SqlColumnAdders& columns,
                                              const SqlSource& /*source*/) const {
  if (settings.filter.empty()) return "true";
  std::vector<std::string> conditions;
  std::string error_cases;
  for (const FilterCondition& condition : settings.filter) {
    const CellRules rules = create_cell_rules(settings, condition.column);
    std::vector<std::string> tests;
    for (const FilterCondition& comparison : condition.list_comparisons()) {
      const FilterOperands operands = comparison.is_numeric ? build_number_operands(comparison, rules, columns)
                                                            : build_text_operands(comparison, rules, columns);
      const std::string tie_case = operands.tie_result.empty() ? ""
                                                               : fmt::format(" WHEN {} = {} THEN {}", operands.value,
                                                                             operands.operand, operands.tie_result);
      tests.push_back(fmt::format("CASE WHEN {0} IS NULL THEN false WHEN {1} THEN NULL{2} ELSE {0} {3} {4} END",
                                  operands.value, operands.is_invalid, tie_case, get_operator(comparison),
                                  operands.operand));
    }
    conditions.push_back(fmt::format("({})", fmt::join(tests, "\n    OR ")));
    error_cases += fmt::format(
        "\n    WHEN {} IS NULL THEN {}", conditions.back(),
        format_cell_error(create_cell(condition.column), "the filter cannot compare in this dialect", "BOOLEAN"));
  }
  // The conjunction is NULL only if no condition is false.
  return fmt::format("coalesce({}, CASE{} END)", fmt::join(conditions, "\n    AND "), error_cases);
}

}  // namespace exactsplit
