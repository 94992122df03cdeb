#include "render/sql_values.h"

#include <fmt/ranges.h>

#include <locale>
#include <nlohmann/json.hpp>
#include <ranges>

#include "common/canonical_json.h"
#include "common/error.h"
#include "model/settings.h"
#include "model/text.h"
#include "render/sql_dates.h"

namespace exactsplit {
namespace {

// DuckDB evaluates typeof when it plans the query, so only one branch remains. A DECIMAL is converted through its text,
// because the direct cast does not always give the nearest float64. A comparison with NaN cannot replace isnan:
// DuckDB folds it with Parquet statistics, which omit NaN. Its cast also accepts texts such as "-nan" and "7_00".
constexpr std::string_view kNumberFormat = R"(CASE
      WHEN typeof({cell}) SIMILAR TO 'FLOAT|DOUBLE|U?(TINYINT|SMALLINT|INTEGER|BIGINT)'
        THEN if(isnan(TRY_CAST({cell} AS DOUBLE)), NULL, TRY_CAST({cell} AS DOUBLE))
      WHEN {cell} IS NULL OR lower({text}) IN ({missing_texts})
        OR {text} SIMILAR TO '\.[A-Za-z]' THEN NULL{declared_missing_case}
      WHEN lower({text}) IN ('true', 'false') THEN CAST(CAST({text} AS BOOLEAN) AS DOUBLE)
      WHEN lower({text}) SIMILAR TO '[+-]?((\d+\.?\d*|\.\d+)(e[+-]?\d+)?|inf|infinity)' THEN CAST({text} AS DOUBLE)
      ELSE {invalid_value} END)";

// to_json prints a number as format_number does, except for "-0.0", a final ".0", and the '+' of an exponent.
constexpr std::string_view kNumberTextFormat =
    R"(regexp_replace(regexp_replace(CAST(to_json({} + DOUBLE '0') AS VARCHAR), '\.0$', ''), 'e(\d)', 'e+\1'))";

// As in format_decimal_text, a DECIMAL of over 15 significant digits keeps them. DuckDB may omit the 0 of "0.5".
constexpr std::string_view kCategoryFormat = R"((CASE
      WHEN typeof({cell}) NOT SIMILAR TO 'FLOAT|DOUBLE|DECIMAL.*' THEN nullif({text}, '')
      WHEN typeof({cell}) LIKE 'DECIMAL%' AND strlen(ltrim(replace({digits}, '.', ''), '-0')) > 15
        THEN regexp_replace({digits}, '^(-?)\.', '\10.')
      ELSE {number_text} END COLLATE "binary"))";
constexpr std::string_view kDecimalDigitsFormat =
    R"(regexp_replace(CAST({} AS VARCHAR), '\.0+$|(\.\d*[1-9])0+$', '\1'))";

constexpr std::string_view kRespelledMissingFormat = R"(CASE WHEN {category} IN ({missing_texts}) THEN NULL
      WHEN {is_respelled}
      THEN error(concat('column ', {name}, ' has the value "', {category}, '", which missing_values spells differently'))
      ELSE {category} END)";

// A number, a boolean or a date has no spelling.
constexpr std::string_view kDeclaredTextFormat = R"((CASE
      WHEN typeof({cell}) SIMILAR TO '(?s)VARCHAR|BLOB|UUID|JSON|ENUM.*' THEN if({is_missing}, NULL, nullif({category}, ''))
      WHEN {cell} IS NULL OR typeof({cell}) IN ('FLOAT', 'DOUBLE') AND isnan(TRY_CAST({cell} AS DOUBLE)) THEN NULL
      ELSE {error} END COLLATE "binary"))";

constexpr std::string_view kDeclaredNumberFormat = R"((list_transform([{number}], lambda exactsplit_number:
      if(abs(exactsplit_number) >= {limit}, {error}, {text}))[1] COLLATE "binary"))";

// The explicit collation overrides those of the column and of the session.
constexpr std::string_view kTextFormat =
    R"(trim(if(typeof({0}) = 'BLOB', decode(TRY_CAST({0} AS BLOB)), CAST({0} AS VARCHAR) COLLATE "binary"), ' ' || chr(9)))";

constexpr std::string_view kNormalizedTextFormat =
    R"(if(lower({0}) IN ('true', 'false'), lower({0}), regexp_replace({0}, '^(-?[0-9]+)\.0+$', '\1')))";

// A failed cast and normalization are slow, so most texts avoid both. A number begins with a character below ':'.
constexpr std::string_view kFoldedSpellingFormat = R"(replace(CASE
      WHEN strlen({0}) > length({0})
        THEN {2}
      WHEN contains({0}, ',') AND lower({0}) SIMILAR TO '[(\[]{3},{3}[)\]]'
        THEN lower(concat({0}[1], {4}, ',', {5}, {0}[-1]))
      WHEN {0} > ':' THEN CASE lower({0}) WHEN 'yes' THEN 'true' WHEN 'no' THEN 'false' ELSE lower({0}) END
      WHEN {0} != '1' AND {0} SIMILAR TO '[1-9][0-9]*' THEN {0}
      WHEN TRY_CAST({0} AS DOUBLE) IS NULL OR contains({0}, '_') OR {0} SIMILAR TO '\d+[eE]\d+' THEN lower({0})
      WHEN TRY_CAST({0} AS DOUBLE) IN (0, 1) THEN if(TRY_CAST({0} AS DOUBLE) = 1, 'true', 'false')
      WHEN abs(TRY_CAST({0} AS DOUBLE)) >= 1e15 AND {0} SIMILAR TO '-?[0-9]+' THEN ltrim({0}, '0')
      ELSE {1} END, ' ', '+'))";

constexpr std::string_view kFoldedCaseFormat =
    R"(regexp_replace(replace(lower(upper(nfc_normalize({}))), chr(223), 'ss'), 'i\x{{307}}+', 'i', 'g'))";
constexpr std::string_view kBoundPattern = R"([ \t]*[+-]?((\d+\.?\d*|\.\d+)(e[+-]?\d+)?|inf|infinity)[ \t]*)";

constexpr std::string_view kSpellingAliasFormat = R"(CASE
      WHEN {0} IN ('t', 'y', 'on') THEN 'true' WHEN {0} IN ('f', 'n', 'off') THEN 'false'
      WHEN {0} < ':' AND (strlen({0}) > 15 OR contains({0}, '.') OR contains({0}, 'e')) AND NOT contains({0}, '_')
        AND {0} NOT SIMILAR TO '\d+e\d+'
        THEN {1} END)";

std::string format_list(const auto& values, auto format_value) {
  return fmt::to_string(fmt::join(values | std::views::transform(format_value), ", "));
}

// Returns `expression`, with NULL instead of each value in `missing_list`.
std::string mask_values(const std::string& expression, std::string_view missing_list) {
  return missing_list.empty() ? expression : fmt::format("if({0} IN ({1}), NULL, {0})", expression, missing_list);
}

std::string format_number_conversion(std::string_view cell, std::string_view text, const CellRules& rules,
                                     std::string_view invalid_value) {
  std::string declared_missing_case;
  if (!rules.non_numeric_missing_texts.empty()) {
    declared_missing_case = fmt::format("\n      WHEN {} IN ({}) THEN NULL", fmt::format(kNormalizedTextFormat, text),
                                        format_list(rules.non_numeric_missing_texts, format_sql_text));
  }
  const std::string number =
      fmt::format(kNumberFormat, fmt::arg("cell", cell), fmt::arg("text", text),
                  fmt::arg("missing_texts", format_list(kMissingNumberTexts, format_sql_text)),
                  fmt::arg("declared_missing_case", declared_missing_case), fmt::arg("invalid_value", invalid_value));
  return mask_values(number, format_list(rules.missing_numbers, format_sql_number));
}

// As CellRules::is_respelled_missing_number and is_respelled_missing_interval.
std::vector<std::string> list_respelled_missing_conditions(std::string_view category, const CellRules& rules) {
  std::vector<double> numbers;
  std::vector<std::string> intervals;
  for (const std::string& entry : rules.missing_texts) {
    if (const std::optional<double> number = parse_spelled_number(entry)) numbers.push_back(*number);
    if (is_interval(entry)) intervals.push_back(shorten_interval_bounds(entry));
  }
  std::vector<std::string> conditions;
  if (!numbers.empty()) {
    conditions.push_back(fmt::format("contains({0}, '.') AND TRY_CAST({0} AS DOUBLE) IN ({1})", category,
                                     format_list(numbers, format_sql_number)));
  }
  if (!intervals.empty()) {
    conditions.push_back(
        fmt::format("{} IN ({})", format_sql_shortened_interval(category), format_list(intervals, format_sql_text)));
  }
  return conditions;
}

std::string format_cell(std::string_view column) { return "source." + quote_sql_identifier(column); }

std::string format_value_error(std::string_view column, std::string_view problem) {
  return fmt::format(R"(error(concat('column ', {}, ' has the value "', {}, '", which ', {})))",
                     format_sql_text(column), fmt::format(kTextFormat, format_cell(column)), format_sql_text(problem));
}

// As CellRules::is_missing_text.
std::string format_missing_text_test(std::string_view text, const CellRules& rules) {
  if (rules.missing_texts.empty()) return "false";
  return fmt::format("{} IN ({})", fmt::format(kNormalizedTextFormat, text),
                     format_list(rules.missing_texts, format_sql_text));
}

std::string format_declared_category(std::string_view column, const CellRules& rules) {
  const std::string cell = format_cell(column);
  const std::string text = fmt::format(kTextFormat, cell);
  if (rules.type.kind == TypeKind::kText) {
    return fmt::format(
        kDeclaredTextFormat, fmt::arg("cell", cell), fmt::arg("is_missing", format_missing_text_test(text, rules)),
        fmt::arg("category", rules.normalizes_categories ? fmt::format(kNormalizedTextFormat, text) : text),
        fmt::arg("error",
                 format_value_error(column, "is not stored as text, but types declares text; store it as a string")));
  }
  if (rules.type.kind == TypeKind::kDate) {
    const std::string time = format_sql_date_conversion(column, rules, format_sql_type_error(column, rules.type));
    return fmt::format(R"(({} COLLATE "binary"))", format_sql_time_text(time));
  }
  return fmt::format(
      kDeclaredNumberFormat, fmt::arg("number", format_sql_conversion(column, ColumnKind::kNumeric, rules)),
      fmt::arg("limit", format_sql_number(kMinRoundedInteger)),
      fmt::arg("error",
               format_value_error(
                   column, R"(is too large for a category of the type "number"; expected a magnitude below 2^53)")),
      fmt::arg("text", fmt::format(kNumberTextFormat, "exactsplit_number")));
}

}  // namespace

std::string quote_sql_identifier(std::string_view name) {
  if (name.empty() || name.find('\0') != std::string_view::npos) {
    throw_refused("cannot use {:?} as an SQL identifier: expected a non-empty name without NUL bytes", name);
  }
  std::string identifier = "\"";
  for (const char character : name) identifier.append(character == '"' ? 2 : 1, character);
  return identifier + '"';
}

std::string format_sql_text(std::string_view text) {
  std::string literal = "'";
  for (const char character : text) {
    if (std::iscntrl(character, std::locale::classic())) {
      literal += fmt::format("' || chr({:d}) || '", character);
    } else {
      literal.append(character == '\'' ? 2 : 1, character);
    }
  }
  return literal + '\'';
}

std::string format_sql_number(double value) { return fmt::format("DOUBLE '{}'", format_number(value)); }

std::string format_sql_shortened_interval(std::string_view text) {
  return fmt::format(R"(regexp_replace({}, '\.0([,)\]])', '\1', 'g'))", text);
}

std::string format_sql_folded_spelling(std::string_view text, TypeKind type) {
  const std::string folded_case = fmt::format(kFoldedCaseFormat, text);
  if (type == TypeKind::kText)
    return fmt::format("replace(if(strlen({0}) > length({0}), {1}, lower({0})), ' ', '+')", text, folded_case);
  const auto format_number_text = [](std::string_view number) {
    return fmt::format(kNumberTextFormat, fmt::format("TRY_CAST({} AS DOUBLE)", number));
  };
  const auto format_bound = [&](int position) {
    return format_number_text(fmt::format("split_part({}[2:-2], ',', {})", text, position));
  };
  return fmt::format(kFoldedSpellingFormat, text, format_number_text(text), folded_case, kBoundPattern, format_bound(1),
                     format_bound(2));
}

std::string format_sql_spelling_alias(std::string_view folded_text, TypeKind type) {
  if (type == TypeKind::kText) return "CAST(NULL AS VARCHAR)";
  const std::string number = fmt::format("if({0} = trunc({0}), {0}, CAST(TRY_CAST({0} AS FLOAT) AS DOUBLE))",
                                         fmt::format("TRY_CAST({} AS DOUBLE)", folded_text));
  return fmt::format(kSpellingAliasFormat, folded_text, fmt::format(kNumberTextFormat, number));
}

std::string format_sql_number_error(std::string_view column) { return format_value_error(column, "is not a number"); }

std::string format_sql_type_error(std::string_view column, const ColumnType& type) {
  return format_value_error(column, "is not of the type " + convert_type_to_json(type).dump());
}

std::string format_sql_date_conversion(std::string_view column, const CellRules& rules,
                                       std::string_view invalid_value) {
  return format_sql_declared_time(format_cell(column), format_sql_conversion(column, ColumnKind::kCategorical, {}),
                                  rules, format_missing_text_test("exactsplit_text", rules), invalid_value);
}

std::string format_sql_number_or_nan(std::string_view column, const CellRules& rules) {
  const std::string cell = format_cell(column);
  return format_number_conversion(cell, fmt::format(kTextFormat, cell), rules, "DOUBLE 'NaN'");
}

std::string format_sql_conversion(std::string_view column, ColumnKind kind, const CellRules& rules) {
  const std::string cell = format_cell(column);
  const std::string text = fmt::format(kTextFormat, cell);
  const std::string error = format_sql_number_error(column);
  if (kind == ColumnKind::kNumeric) return format_number_conversion(cell, text, rules, error);
  if (rules.type.kind != TypeKind::kUndeclared) return format_declared_category(column, rules);
  const std::string category = fmt::format(
      kCategoryFormat, fmt::arg("cell", cell),
      fmt::arg("text", rules.normalizes_categories ? fmt::format(kNormalizedTextFormat, text) : text),
      fmt::arg("digits", fmt::format(kDecimalDigitsFormat, cell)),
      fmt::arg("number_text", fmt::format(kNumberTextFormat, format_number_conversion(cell, text, {}, error))));
  const std::vector<std::string> conditions = list_respelled_missing_conditions(category, rules);
  const std::string missing_list = format_list(rules.missing_texts, format_sql_text);
  if (conditions.empty()) return mask_values(category, missing_list);
  return fmt::format(kRespelledMissingFormat, fmt::arg("category", category), fmt::arg("missing_texts", missing_list),
                     fmt::arg("is_respelled", fmt::join(conditions, " OR ")),
                     fmt::arg("name", format_sql_text(column)));
}

}  // namespace exactsplit
