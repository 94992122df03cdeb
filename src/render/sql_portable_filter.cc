// The filters of PortableSqlDialect.
#include <fmt/ranges.h>

#include <cmath>
#include <map>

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
constexpr std::string_view kInvalidTimeLiteral = "1000000000000000000000000000000";

// The operands of a condition that are compared with one conversion of its column.
struct OperandGroup {
  std::string is_invalid;
  std::string integer;
  std::string is_float;
  std::vector<std::string> operands;
  // The others concern operands that share their float64 with other integers, as TieFilter does.
  std::vector<std::string> tied_numbers;
  std::vector<std::string> digits;
  std::vector<std::string> shortest_numbers;  // Those whose digits are the shortest decimal of their float64.
  std::vector<std::string> rounded_numbers;   // Those that may have lost digits.
};

// Spark's planner needs minutes for hundreds of separate comparisons.
std::string format_membership(std::string_view value, const std::vector<std::string>& operands) {
  return operands.empty() ? "false" : fmt::format("{} IN ({})", value, fmt::join(operands, ", "));
}

std::string format_comparison(std::string_view value, Comparison comparison, const std::vector<std::string>& operands) {
  if (comparison == Comparison::kIn || comparison == Comparison::kEqual) return format_membership(value, operands);
  return fmt::format("{} {} {}", value, get_name(comparison), operands.at(0));
}

// Returns the result for a cell with the float64 of an operand, which is NULL unless their digits decide.
std::string format_tie_result(std::string_view value, const FilterCondition& condition, const OperandGroup& group) {
  const bool accepts_equal =
      condition.comparison == Comparison::kIn || condition.accepts_order(std::partial_ordering::equivalent);
  const std::string exact_case =
      group.digits.empty() ? ""
                           : fmt::format(" WHEN NOT ({}) THEN {}", format_membership(value, group.rounded_numbers),
                                         format_comparison(group.integer, condition.comparison, group.digits));
  return fmt::format("CASE WHEN {} OR {} AND {} THEN {}{} END", format_membership(group.integer, group.digits),
                     group.is_float, format_membership(value, group.shortest_numbers), accepts_equal, exact_case);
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
  operands.is_float = columns.add_expression(condition.column + " is float",
                                             format_type_test(cell, {SqlType::kFloat32, SqlType::kFloat64}));
  operands.integer = columns.add_expression(
      condition.column + " as integer", fmt::format("CASE WHEN NOT {} AND {} THEN CAST({} AS DECIMAL(38, 0)) END",
                                                    format_type_test(cell, {SqlType::kFloat32, SqlType::kFloat64}),
                                                    format_match(cell.text, "[+-]?[0-9]{1,30}([.]0+)?"), cell.text));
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
                    fmt::format("coalesce(1000 * {}, {})", format_time(cell, accepts_texts), kInvalidTimeLiteral),
                    "NULL"));
      return {.value = value,
              .is_invalid = fmt::format("{} = {}", value, kInvalidTimeLiteral),
              .operand = fmt::to_string(*time)};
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

std::string PortableSqlDialect::format_condition(const FilterCondition& condition, const CellRules& rules,
                                                 const SqlColumnAdders& columns) const {
  std::map<std::string, OperandGroup> groups;  // By the conversion.
  for (const FilterCondition& comparison : condition.list_comparisons()) {
    const FilterOperands operands = comparison.is_numeric ? build_number_operands(comparison, rules, columns)
                                                          : build_text_operands(comparison, rules, columns);
    OperandGroup& group = groups[operands.value];
    group.is_invalid = operands.is_invalid;
    group.operands.push_back(operands.operand);
    if (operands.integer.empty()) continue;
    group.integer = operands.integer;
    group.is_float = operands.is_float;
    group.tied_numbers.push_back(operands.operand);
    const std::string digits = comparison.format_operand();
    if (parse_integer(digits)) group.digits.push_back(digits);
    if (digits == exactsplit::format_number(comparison.number)) group.shortest_numbers.push_back(operands.operand);
    if (!comparison.integer) group.rounded_numbers.push_back(operands.operand);
  }
  std::vector<std::string> tests;
  for (const auto& [value, group] : groups) {
    const std::string tie_case = group.tied_numbers.empty()
                                     ? ""
                                     : fmt::format(" WHEN {} THEN {}", format_membership(value, group.tied_numbers),
                                                   format_tie_result(value, condition, group));
    tests.push_back(fmt::format("CASE WHEN {} IS NULL THEN false WHEN {} THEN NULL{} ELSE {} END", value,
                                group.is_invalid, tie_case,
                                format_comparison(value, condition.comparison, group.operands)));
  }
  return fmt::format("({})", fmt::join(tests, "\n    OR "));
}

std::string PortableSqlDialect::format_filter(const Settings& settings, const SqlColumnAdders& columns,
                                              const SqlSource& /*source*/) const {
  if (settings.filter.empty()) return "true";
  std::vector<std::string> conditions;
  std::string error_cases;
  for (const FilterCondition& condition : settings.filter) {
    conditions.push_back(format_condition(condition, create_cell_rules(settings, condition.column), columns));
    error_cases += fmt::format(
        "\n    WHEN {} IS NULL THEN {}", conditions.back(),
        format_cell_error(create_cell(condition.column), "the filter cannot compare in this dialect", "BOOLEAN"));
  }
  // The conjunction is NULL only if no condition is false.
  return fmt::format("coalesce({}, CASE{} END)", fmt::join(conditions, "\n    AND "), error_cases);
}

}  // namespace exactsplit
