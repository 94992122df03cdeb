#include "render/sql_portable_dialect.h"

#include <fmt/ranges.h>

#include <cmath>
#include <locale>
#include <ranges>

#include "common/canonical_json.h"
#include "common/error.h"
#include "common/hash.h"
#include "model/category_spelling.h"
#include "model/text.h"

namespace exactsplit {
namespace {

constexpr std::string_view kNumberPattern = "[+-]?(([0-9]+[.]?[0-9]*|[.][0-9]+)(e[+-]?[0-9]+)?|inf|infinity)";
constexpr std::string_view kIsoDatePattern = "[0-9]{4}-[0-9]{2}-[0-9]{2}";

// NaN equals itself in these engines. Adding 0 replaces -0, which differs from 0 in a long IN list of Spark.
constexpr std::string_view kPortableNumberFormat = R"(CASE WHEN {value} IS NULL THEN NULL
      WHEN {is_float32} THEN nullif({float32}, {nan})
      WHEN {is_number} THEN nullif({float64}, {nan})
      WHEN {is_decimal} THEN nullif(CAST({raw_text} AS {type}), {nan})
      WHEN NOT {is_text} THEN {invalid_value}
      WHEN lower({text}) IN ({missing_texts}) OR {is_missing_code} THEN NULL
      WHEN lower({text}) = 'true' THEN 1 WHEN lower({text}) = 'false' THEN 0
      WHEN {is_spelled_number} THEN CAST({text} AS {type})
      ELSE {invalid_value} END + 0)";

// A decimal of at most 15 digits that converts to the number is its shortest one, whichever algorithm printed it.
constexpr std::string_view kNumberCategoryFormat = R"(CASE WHEN {number} IS NULL THEN NULL
      WHEN abs({number}) >= {min_rounded_integer} THEN {large_case}
      WHEN {number} = CAST({number} AS BIGINT) THEN {integer_text}
      WHEN length({text}) <= 16 AND {is_plain_fraction} THEN {text}
      ELSE {error} END)";

constexpr std::string_view kUndeclaredCategoryFormat = R"(CASE WHEN {value} IS NULL THEN NULL
      WHEN {is_text} THEN nullif({text}, '')
      WHEN {is_float} THEN {float_text}
      WHEN {is_decimal} AND {is_plain_decimal} AND NOT {is_tiny_decimal} THEN {decimal_text}
      WHEN {is_decimal} AND {is_scaled_zero} THEN '0'
      ELSE {error} END)";

constexpr std::string_view kInexactCategoryProblem =
    "this dialect cannot read as a category; cast the column to text in a view";

std::string mask_values(const SqlDialect& dialect, const std::string& expression, std::string_view missing_list) {
  if (missing_list.empty()) return expression;
  return dialect.format_if(fmt::format("{} IN ({})", expression, missing_list), "NULL", expression);
}

}  // namespace

std::string PortableSqlDialect::quote_identifier(std::string_view name) const {
  const auto refuse = [&](std::string_view expectation) {
    throw_refused("cannot use {:?} as an identifier with --dialect={}: expected {}", name, syntax.name, expectation);
  };
  if (name.empty() || name.find('\0') != std::string_view::npos) refuse("a non-empty name without NUL bytes");
  if (name.size() > engine_.max_identifier_size) refuse(fmt::format("at most {} bytes", engine_.max_identifier_size));
  if (!engine_.variable_prefix.empty() && name.find(engine_.variable_prefix) != std::string_view::npos)
    refuse(fmt::format("a name without {:?}, which begins a variable", engine_.variable_prefix));
  std::string identifier(1, engine_.identifier_quote);
  for (const char character : name) identifier.append(character == engine_.identifier_quote ? 2 : 1, character);
  return identifier + engine_.identifier_quote;
}

std::string PortableSqlDialect::name_derived_column(std::string_view description) const {
  if (description.size() <= engine_.max_identifier_size) return quote_identifier(description);
  ByteWriter writer;
  writer.write_string(description);
  return "exactsplit_" + compute_sha256(writer.take_bytes()).substr(0, 32);
}

// Settings decide what a backslash means, and Spark substitutes ${...} and joins 'a''b' to "ab".
std::string PortableSqlDialect::format_text(std::string_view text) const {
  if (!engine_.stores_nul && text.find('\0') != std::string_view::npos)
    throw_refused("cannot export the text {:?} with --dialect={}: expected no NUL bytes", text, syntax.name);
  std::string literal;
  for (const char character : text) {
    const bool is_escaped =
        std::iscntrl(character, std::locale::classic()) || character == '\'' || character == '\\' || character == '$';
    literal += is_escaped ? fmt::format("' || chr({:d}) || '", character) : std::string(1, character);
  }
  return literal == text ? fmt::format("'{}'", literal) : fmt::format("('{}')", literal);
}

std::string PortableSqlDialect::format_number(double value) const {
  return fmt::format("CAST('{}' AS {})", std::isnan(value) ? "NaN" : exactsplit::format_number(value + 0.0),
                     syntax.number_type);
}

std::string PortableSqlDialect::format_numbers(const std::vector<double>& numbers) const {
  return fmt::to_string(
      fmt::join(numbers | std::views::transform([this](double number) { return format_number(number); }), ", "));
}

PortableSqlDialect::Cell PortableSqlDialect::create_cell(std::string_view column) const {
  Cell cell{.name = format_text(column), .value = "source." + quote_identifier(column)};
  cell.raw_text = fmt::format(fmt::runtime(engine_.text_format), cell.value);
  cell.text = fmt::format("trim(BOTH ' ' || chr(9) FROM {})", cell.raw_text);
  return cell;
}

std::string PortableSqlDialect::format_type_test(const Cell& cell, std::initializer_list<SqlType> types) const {
  const auto get_names = [this](SqlType type) { return engine_.type_names.at(static_cast<size_t>(type)); };
  return fmt::format(fmt::runtime(engine_.type_test_format), cell.value,
                     fmt::join(types | std::views::transform(get_names), engine_.type_separator));
}

std::string PortableSqlDialect::format_match(std::string_view text, std::string_view pattern) const {
  return fmt::format(fmt::runtime(engine_.match_format), text, pattern);
}

std::string PortableSqlDialect::format_cell_error(const Cell& cell, std::string_view problem,
                                                  std::string_view type) const {
  return format_error(fmt::format(R"('column ', {}, ' has the value "', {}, '", which ', {})", cell.name, cell.raw_text,
                                  format_text(problem)),
                      type);
}

std::string PortableSqlDialect::format_normalized_text(std::string_view text) const {
  return fmt::format("CASE WHEN {1} THEN lower({0}) WHEN {2} THEN split_part({0}, '.', 1) ELSE {0} END", text,
                     format_match(text, "[Tt][Rr][Uu][Ee]|[Ff][Aa][Ll][Ss][Ee]"), format_match(text, "-?[0-9]+[.]0+"));
}

std::string PortableSqlDialect::format_spelled_number(std::string_view text) const {
  return fmt::format("CASE WHEN {} THEN CAST({} AS {}) END", format_match(text, kNumberPattern), text,
                     syntax.number_type);
}

std::string PortableSqlDialect::format_number_conversion(const Cell& cell, const CellRules& rules,
                                                         std::string_view invalid_value) const {
  std::string is_missing_code = format_match(cell.text, "[.][A-Za-z]");
  if (!rules.non_numeric_missing_texts.empty()) {
    is_missing_code +=
        fmt::format(" OR {} IN ({})", format_normalized_text(cell.text), format_texts(rules.non_numeric_missing_texts));
  }
  const std::string number = fmt::format(
      kPortableNumberFormat, fmt::arg("value", cell.value), fmt::arg("raw_text", cell.raw_text),
      fmt::arg("text", cell.text), fmt::arg("type", syntax.number_type), fmt::arg("nan", format_number(NAN)),
      fmt::arg("is_float32", format_type_test(cell, {SqlType::kFloat32})),
      fmt::arg("is_number", format_type_test(cell, {SqlType::kFloat64, SqlType::kInteger})),
      fmt::arg("is_decimal", format_type_test(cell, {SqlType::kDecimal})),
      fmt::arg("float32", fmt::format(fmt::runtime(engine_.float32_format), cell.value)),
      fmt::arg("float64", fmt::format(fmt::runtime(engine_.float64_format), cell.value)),
      fmt::arg("is_text", format_type_test(cell, {SqlType::kText, SqlType::kBoolean})),
      fmt::arg("missing_texts", format_texts(kMissingNumberTexts)), fmt::arg("is_missing_code", is_missing_code),
      fmt::arg("is_spelled_number", format_match(fmt::format("lower({})", cell.text), kNumberPattern)),
      fmt::arg("invalid_value", invalid_value));
  return mask_values(*this, "(" + number + ")", format_numbers(rules.missing_numbers));
}

std::string PortableSqlDialect::format_number_category(const Cell& cell, const CellRules& rules) const {
  const std::string number =
      format_number_conversion(cell, rules, format_cell_error(cell, "is not a number", syntax.number_type));
  const std::string text = fmt::format(fmt::runtime(engine_.text_format), number);
  const std::string error = format_cell_error(cell, kInexactCategoryProblem, syntax.text_type);
  const std::string is_infinite = fmt::format("abs({}) = {}", number, format_number(INFINITY));
  return fmt::format(
      kNumberCategoryFormat, fmt::arg("number", number), fmt::arg("text", text), fmt::arg("error", error),
      fmt::arg("min_rounded_integer", format_number(kMinRoundedInteger)),
      fmt::arg("large_case", rules.type.kind == TypeKind::kUndeclared ? format_if(is_infinite, text, error) : error),
      fmt::arg("integer_text",
               fmt::format(fmt::runtime(engine_.text_format), fmt::format("CAST({} AS BIGINT)", number))),
      fmt::arg("is_plain_fraction", format_match(text, "-?[0-9]+[.][0-9]*[1-9]")));
}

std::string PortableSqlDialect::format_undeclared_category(const Cell& cell, const CellRules& rules) const {
  std::string category =
      fmt::format(kUndeclaredCategoryFormat, fmt::arg("value", cell.value),
                  fmt::arg("is_text", format_type_test(cell, {SqlType::kText, SqlType::kBoolean, SqlType::kInteger})),
                  fmt::arg("text", rules.normalizes_categories ? format_normalized_text(cell.text) : cell.text),
                  fmt::arg("is_float", format_type_test(cell, {SqlType::kFloat32, SqlType::kFloat64})),
                  fmt::arg("float_text", format_number_category(cell, {})),
                  fmt::arg("is_decimal", format_type_test(cell, {SqlType::kDecimal})),
                  // Outside this range, a category has an exponent.
                  fmt::arg("is_plain_decimal", format_match(cell.raw_text, "-?[0-9]{1,21}([.][0-9]+)?")),
                  fmt::arg("is_tiny_decimal", format_match(cell.raw_text, "-?0[.]0{6}.*[1-9].*")),
                  // Spark prints an exponent outside ANSI mode.
                  fmt::arg("is_scaled_zero", format_match(cell.raw_text, "0E-[0-9]+")),
                  fmt::arg("decimal_text",
                           format_if(format_match(cell.raw_text, ".*[.].*"),
                                     fmt::format("trim(TRAILING '.' FROM trim(TRAILING '0' FROM {}))", cell.raw_text),
                                     cell.raw_text)),
                  fmt::arg("error", format_cell_error(cell, kInexactCategoryProblem, syntax.text_type)));
  if (rules.missing_texts.empty()) return category;
  // As CellRules::is_respelled_missing_number and is_respelled_missing_interval. A stored number has one spelling.
  std::vector<double> numbers;
  std::vector<std::string> intervals;
  for (const std::string& entry : rules.missing_texts) {
    if (const std::optional<double> number = parse_spelled_number(entry)) numbers.push_back(*number);
    if (is_interval(entry)) intervals.push_back(shorten_interval_bounds(entry));
  }
  std::string is_respelled = "false";
  if (!numbers.empty()) {
    is_respelled = fmt::format("{} AND {} IN ({})", format_match(cell.text, ".*[.].*"),
                               format_spelled_number(fmt::format("lower({})", cell.text)), format_numbers(numbers));
  }
  if (!intervals.empty())
    is_respelled += fmt::format(" OR {} IN ({})", format_shortened_interval(cell.text), format_texts(intervals));
  return fmt::format("CASE WHEN {0} IN ({1}) THEN NULL\n      WHEN {2} THEN {3}\n      ELSE {0} END", category,
                     format_texts(rules.missing_texts), is_respelled,
                     format_cell_error(cell, "missing_values spells differently", syntax.text_type));
}

void PortableSqlDialect::check_date_rules(std::string_view column, const CellRules& rules) const {
  if (rules.missing_texts.empty()) return;
  throw_refused("cannot export SQL with --dialect={}: missing_values applies to the date column {}", syntax.name,
                quote_text(column));
}

std::string PortableSqlDialect::format_time(const Cell& cell, bool accepts_texts) const {
  const auto format_utc = [this](std::string_view text) {
    return fmt::format(fmt::runtime(engine_.utc_microseconds_format), text);
  };
  return fmt::format(
      "CAST(CASE WHEN {} THEN {}\n      WHEN {} THEN {}\n      WHEN {} AND {} THEN {} END AS DECIMAL(30, 0))",
      format_type_test(cell, {SqlType::kZonedTime}),
      fmt::format(fmt::runtime(engine_.zoned_microseconds_format), cell.value),
      format_type_test(cell, {SqlType::kDate, SqlType::kNaiveTime}),
      format_utc(fmt::format(fmt::runtime(engine_.iso_text_format), cell.value)),
      accepts_texts ? format_type_test(cell, {SqlType::kText}) : "false", format_match(cell.text, kIsoDatePattern),
      format_utc(cell.text));
}

std::string PortableSqlDialect::format_conversion(std::string_view column, ColumnKind kind,
                                                  const CellRules& rules) const {
  const Cell cell = create_cell(column);
  if (kind == ColumnKind::kNumeric)
    return format_number_conversion(cell, rules, format_cell_error(cell, "is not a number", syntax.number_type));
  if (rules.type.kind == TypeKind::kUndeclared) return format_undeclared_category(cell, rules);
  if (rules.type.kind == TypeKind::kNumber) return format_number_category(cell, rules);
  const std::string is_text = format_type_test(cell, {SqlType::kText});
  std::string category;
  if (rules.type.kind == TypeKind::kDate) {
    check_date_rules(column, rules);
    const std::string date =
        format_if(is_text, cell.text, fmt::format(fmt::runtime(engine_.iso_text_format), cell.value));
    category = format_if(
        fmt::format("{} IS NOT NULL AND {}", format_time(cell, rules.type.date_format.empty()),
                    format_match(date, kIsoDatePattern)),
        date, format_cell_error(cell, "this dialect cannot read as a date; cast the column to DATE", syntax.text_type));
  } else {
    const std::string normalized_text = format_normalized_text(cell.text);
    category = rules.normalizes_categories ? normalized_text : cell.text;
    if (!rules.missing_texts.empty())
      category =
          format_if(fmt::format("{} IN ({})", normalized_text, format_texts(rules.missing_texts)), "NULL", category);
    category = format_if(is_text, category,
                         format_cell_error(cell, "is not stored as text, but types declares text", syntax.text_type));
  }
  return format_if(fmt::format("{} != ''", cell.text), category, "NULL");
}

std::string PortableSqlDialect::format_shortened_interval(std::string_view text) const {
  return fmt::format("replace(replace(replace({}, '.0,', ','), '.0)', ')'), '.0]', ']')", text);
}

// The engines differ in the case of a sharp s, a final sigma and a Turkish capital I.
std::string PortableSqlDialect::format_folded_spelling(std::string_view text, TypeKind /*type*/) const {
  return fmt::format(
      "replace(replace(replace(replace({}, '\u00df', 'ss'), '\u03c2', '\u03c3'), 'i\u0307', 'i'), ' ', '+')",
      fmt::format(fmt::runtime(engine_.folded_case_format), text));
}

std::string PortableSqlDialect::format_spelling_alias(std::string_view folded_text, TypeKind type) const {
  if (type == TypeKind::kText) return std::string(syntax.null_number);
  return format_if(format_match(folded_text, "[0-9]+e[0-9]+"), "NULL", format_spelled_number(folded_text));
}

// The engines print numbers unlike CategorySpelling, so this lists the variants of the category instead.
std::string PortableSqlDialect::format_variant_test(std::string_view folded_text, std::string_view alias,
                                                    const SqlCategory& category, TypeKind type) const {
  const auto format_key = [this](std::string_view text) {
    return fmt::format(fmt::runtime(engine_.spelling_key_format), text);
  };
  std::vector<std::string> tests = {
      fmt::format("{} = {}", format_key(folded_text), format_key(format_folded_spelling(category.category, type)))};
  if (type == TypeKind::kText) return tests.front();
  const CategorySpelling spelling(category.text, type);
  const std::string& folded = spelling.folded_text;
  const double number = is_exponent_code(folded) ? NAN : parse_spelled_number(folded).value_or(NAN);
  if (spelling.alias == "true" || spelling.alias == "false") {
    const bool is_true = spelling.alias == "true";
    tests.push_back(fmt::format("{} IN ({}) OR {} = {:d}", folded_text, is_true ? "'true', 'yes'" : "'false', 'no'",
                                alias, is_true));
    if (folded == spelling.alias)
      tests.push_back(fmt::format("{} IN ({})", folded_text, is_true ? "'t', 'y', 'on'" : "'f', 'n', 'off'"));
  } else if (std::isfinite(number) && number != std::trunc(number)) {
    // The numbers that round to the category, if that is a float32.
    const auto float32 = static_cast<float>(number);
    const auto format_midpoint = [&](float direction) {
      return format_number(float32 == number ? (number + std::nextafter(float32, direction)) / 2 : number);
    };
    tests.push_back(fmt::format("{0} = {1} OR {0} BETWEEN {2} AND {3}", alias, format_number(float32),
                                format_midpoint(-INFINITY), format_midpoint(INFINITY)));
  } else if (std::isfinite(number)) {
    tests.push_back(fmt::format("{} = {}", alias, format_number(number)));
    // Long integers that share a float64 are distinct, except from the text of that float64.
    if (folded != spelling.alias) {
      tests.back() += fmt::format(" AND (NOT {} OR trim(LEADING '0' FROM {}) IN ('{}', '{}'))",
                                  format_match(folded_text, "-?[0-9]+"), folded_text, folded, spelling.alias);
    }
  } else if (is_interval(folded) && folded.find(',') > 1 && folded.find(',') + 2 < folded.size()) {
    const auto format_bound = [&](std::string_view text, int position) {
      return format_spelled_number(fmt::format(
          "trim(BOTH '+' || chr(9) FROM split_part(substr({0}, 2, length({0}) - 2), ',', {1}))", text, position));
    };
    const std::string constant = format_text(folded);
    tests.push_back(
        fmt::format("CASE WHEN left({0}, 1) = '{1}' AND right({0}, 1) = '{2}' THEN {3} = {4} AND {5} = {6} END",
                    folded_text, folded.front(), folded.back(), format_bound(folded_text, 1), format_bound(constant, 1),
                    format_bound(folded_text, 2), format_bound(constant, 2)));
  }
  return fmt::to_string(fmt::join(tests, "\n        OR "));
}

}  // namespace exactsplit
