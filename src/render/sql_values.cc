#include "render/sql_values.h"

#include <fmt/ranges.h>

#include <locale>
#include <ranges>

#include "common/canonical_json.h"
#include "common/error.h"

namespace exactsplit {
namespace {

// DuckDB evaluates typeof when it plans the query, so only one branch remains. A DECIMAL is converted through its text,
// because the direct cast does not always give the nearest float64. A comparison with NaN cannot replace isnan:
// DuckDB folds it with Parquet statistics, which omit NaN.
constexpr std::string_view kNumberFormat = R"(CASE
      WHEN typeof({cell}) SIMILAR TO 'FLOAT|DOUBLE|U?(TINYINT|SMALLINT|INTEGER|BIGINT)'
        THEN if(isnan(TRY_CAST({cell} AS DOUBLE)), NULL, TRY_CAST({cell} AS DOUBLE))
      WHEN lower({text}) IN ({missing_texts})
        OR {text} SIMILAR TO '\.[A-Za-z]' THEN NULL{declared_missing_case}
      WHEN lower({text}) IN ('true', 'false') THEN CAST(CAST({text} AS BOOLEAN) AS DOUBLE)
      ELSE CAST({text} AS DOUBLE) END)";

// to_json prints a number as format_number does, except for "-0.0", a final ".0", and the '+' of an exponent.
constexpr std::string_view kCategoryFormat = R"(CASE
      WHEN typeof({cell}) SIMILAR TO 'FLOAT|DOUBLE|DECIMAL.*' THEN regexp_replace(regexp_replace(
        CAST(to_json({number} + DOUBLE '0') AS VARCHAR), '\.0$', ''), 'e(\d)', 'e+\1')
      ELSE nullif({text}, '') END)";

constexpr std::string_view kTextFormat =
    "trim(if(typeof({0}) = 'BLOB', decode(TRY_CAST({0} AS BLOB)), CAST({0} AS VARCHAR)), ' ' || chr(9))";

constexpr std::string_view kNormalizedTextFormat =
    R"(if(lower({0}) IN ('true', 'false'), lower({0}), regexp_replace({0}, '^(-?[0-9]+)\.0+$', '\1')))";

// A failed cast and translate are slow, so most texts avoid both. A number begins with a character below ':'.
constexpr std::string_view kFoldedSpellingFormat = R"(CASE
      WHEN strlen({0}) > length({0}) THEN translate({0}, 'ABCDEFGHIJKLMNOPQRSTUVWXYZ', 'abcdefghijklmnopqrstuvwxyz')
      WHEN {0} > ':' THEN CASE WHEN strlen({0}) > 5 OR lower({0}) NOT IN ('true', 'false') THEN lower({0})
        ELSE if(strlen({0}) = 4, '1.0', '0.0') END
      WHEN abs(TRY_CAST({0} AS DOUBLE)) < 1e15 AND NOT contains({0}, '_')
        THEN CAST(TRY_CAST({0} AS DOUBLE) + DOUBLE '0' AS VARCHAR)
      WHEN {0} SIMILAR TO '[0-9]+' THEN ltrim({0}, '0')
      ELSE lower({0}) END)";

std::string format_list(const auto& values, auto format_value) {
  return fmt::to_string(fmt::join(values | std::views::transform(format_value), ", "));
}

// Returns `expression`, with NULL instead of each value in `missing_list`.
std::string mask_values(const std::string& expression, std::string_view missing_list) {
  return missing_list.empty() ? expression : fmt::format("if({0} IN ({1}), NULL, {0})", expression, missing_list);
}

std::string format_number_conversion(std::string_view cell, std::string_view text, const CellRules& rules) {
  std::string declared_missing_case;
  if (!rules.non_numeric_missing_texts.empty()) {
    declared_missing_case = fmt::format("\n      WHEN {} IN ({}) THEN NULL", fmt::format(kNormalizedTextFormat, text),
                                        format_list(rules.non_numeric_missing_texts, format_sql_text));
  }
  const std::string number = fmt::format(kNumberFormat, fmt::arg("cell", cell), fmt::arg("text", text),
                                         fmt::arg("missing_texts", format_list(kMissingNumberTexts, format_sql_text)),
                                         fmt::arg("declared_missing_case", declared_missing_case));
  return mask_values(number, format_list(rules.missing_numbers, format_sql_number));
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

std::string format_sql_folded_spelling(std::string_view text) { return fmt::format(kFoldedSpellingFormat, text); }

std::string format_sql_timestamp(std::string_view value) {
  return fmt::format(
      "if({0} SIMILAR TO '.*[T ].*(Z|[-+][0-9:]+)', epoch_us(TRY_CAST({0} AS TIMESTAMPTZ)), "
      "epoch_us(TRY_CAST({0} AS TIMESTAMP)))",
      fmt::format("CAST({} AS VARCHAR)", value));
}

std::string format_sql_conversion(std::string_view cell, ColumnKind kind, const CellRules& rules) {
  const std::string text = fmt::format(kTextFormat, cell);
  if (kind == ColumnKind::kNumeric) return format_number_conversion(cell, text, rules);
  const std::string category =
      fmt::format(kCategoryFormat, fmt::arg("cell", cell),
                  fmt::arg("text", rules.normalizes_categories ? fmt::format(kNormalizedTextFormat, text) : text),
                  fmt::arg("number", format_number_conversion(cell, text, {})));
  return mask_values(category, format_list(rules.missing_texts, format_sql_text));
}

}  // namespace exactsplit
