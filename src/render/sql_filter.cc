#include "render/sql_filter.h"

#include <fmt/ranges.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "common/canonical_json.h"
#include "filter/date_filter.h"
#include "filter/text_order.h"
#include "input/cells/date_text.h"
#include "input/cells/formatted_number.h"
#include "model/infinite_operands.h"
#include "model/text.h"
#include "render/sql_dates.h"
#include "render/sql_values.h"

// Each test follows the filter of its kind in src/filter. It is NULL for a cell that cannot be compared.
namespace exactsplit {
namespace {

// The sign of the difference between a cell and an operand that shares its float64 with other integers.
constexpr std::string_view kIntegerOrderFormat =
    R"(CASE WHEN {value} < {number} THEN -1 WHEN {value} > {number} THEN 1
      WHEN {is_integer_cell} AND ({is_exact} OR {difference} = 0) THEN sign({difference})
      WHEN NOT {is_integer_cell} AND if({type} IN ('FLOAT', 'DOUBLE'), {is_shortest_decimal}, {has_same_digits}) THEN 0 END)";

// Marks a cell of the type date that is no date.
constexpr Timestamp kInvalidTime = Timestamp{1} << 120;

// DuckDB truncates a timestamp with a time zone to microseconds toward 1970, and an INT96 downward. The stored value is
// between {earliest} and {latest}, and the comparison must have one result for all of those.
constexpr std::string_view kLostNanosecondsFormat =
    R"(({operand} BETWEEN {earliest} AND {latest}
        AND NOT (({earliest} {comparison} {operand}) = (0 {comparison} 0) AND ({latest} {comparison} {operand}) = (0 {comparison} 0))))";

// These give the members of DateSpelling, with '@' for a year and '#' for another number.
constexpr std::string_view kDateNotationFormat =
    R"(regexp_replace(regexp_replace(regexp_replace(regexp_replace({}, '\d{{5,}}', '#', 'g'), '\d{{4}}', '@', 'g'), '\d+', '#', 'g'), '[A-Za-z]', '', 'g'))";
constexpr std::string_view kDateContentFormat = R"(regexp_replace(lower({}), '(^|\D)0', '\1', 'g'))";

// A list that orders as the integers in a text do. The digits of a fraction are in byte order.
constexpr std::string_view kIntegerListFormat =
    R"(list_transform(regexp_extract_all({}, '\.?\d+'), lambda digits: if(digits[1] = '.', digits, repeat('0', 400 - length(digits)) || digits)))";

// These follow split_interval_bounds and compare_intervals.
constexpr std::string_view kIntervalBoundPattern = R"(([-+]?(\d+(\.\d+)?([eE][-+]?\d+)?|(?i:inf|infinity)))?)";
constexpr std::string_view kIntervalKeyFormat =
    R"(row(coalesce(TRY_CAST(split_part({0}[2:-2], ',', 1) AS DOUBLE), CAST('-inf' AS DOUBLE)),
        coalesce(TRY_CAST(split_part({0}[2:-2], ',', 2) AS DOUBLE), CAST('inf' AS DOUBLE)),
        encode({1})))";

// Two numbers with one float64 are equal if these are.
std::string format_significant_digits(std::string_view text) {
  return fmt::format(R"(trim(regexp_replace({}, '[eE].*|\D', '', 'g'), '0'))", text);
}

std::string format_date_match(std::string_view text) {
  return fmt::format("regexp_full_match({}, {}, 'i')", text, format_sql_text(get_date_pattern()));
}

std::string format_interval_key(std::string_view text) {
  return fmt::format(kIntervalKeyFormat, text, format_sql_shortened_interval(text));
}

// Builds the test of one comparison, which is not kIn.
class ConditionBuilder {
 public:
  ConditionBuilder(const Settings& settings, const FilterCondition& condition, const SqlColumnAdders& columns,
                   const SqlSource& source)
      : condition_(condition),
        columns_(columns),
        is_truncated_(source.truncated_time_columns.contains(condition.column)),
        rules_(create_cell_rules(settings, condition.column)) {
    value_ = add_value_column();
    add_case(value_ + " IS NULL", "false");
    if (condition.is_numeric) {
      add_numeric_cases();
    } else if (rules_.type.kind == TypeKind::kDate) {
      add_declared_date_cases();
    } else if (rules_.type.kind == TypeKind::kText) {
      add_text_cases();
    } else if (is_date_condition(condition)) {
      add_date_cases();
    } else {
      // A job compares such a column only with dates.
      unsupported_type_test_ = fmt::format("{} IS NOT NULL AND {}", value_, format_temporal_test());
      add_case(format_temporal_test(), "NULL");
      is_ordering() ? add_order_cases() : add_equality_cases();
    }
  }

  // Returns the operand if the test ends by comparing the column with it, and else the empty string. The other cases of
  // such a test do not depend on the operand.
  [[nodiscard]] const std::string& get_plain_operand() const { return plain_operand_; }

  // Returns the empty string, or a test for a cell whose type the operand excludes, whatever the other operands are.
  [[nodiscard]] const std::string& get_unsupported_type_test() const { return unsupported_type_test_; }

  [[nodiscard]] std::string format_test() const {
    if (plain_operand_.empty()) return fmt::format("CASE{} END", cases_);
    return fmt::format("CASE{}\n      ELSE {} {} {} END", cases_, value_, comparison_, plain_operand_);
  }

  // Returns the disjunction of the equality tests with the plain `operands`, of which this test's is one.
  [[nodiscard]] std::string format_list_test(const std::vector<std::string>& operands) const {
    return fmt::format("CASE{}\n      ELSE {} IN ({}) END", cases_, value_, fmt::join(operands, ", "));
  }

  [[nodiscard]] std::string format_error() const {
    const std::string operand = condition_.is_numeric           ? condition_.format_operand()
                                : is_date_condition(condition_) ? "the date " + text_
                                                                : quote_text(text_);
    const std::string name = format_sql_text(condition_.column);
    const std::string message = fmt::format(
        R"(concat('column ', {}, ' has the value "', {}, '", which cannot be compared with ', {}, '; spell both alike, or declare its type (--type)'))",
        name, value_, format_sql_text(operand));
    if (condition_.is_numeric)
      return fmt::format("if(isnan({}), {}, error({}))", value_, format_sql_number_error(condition_.column), message);
    std::string error = rules_.type.kind == TypeKind::kDate ? format_sql_type_error(condition_.column, rules_.type)
                                                            : fmt::format("error({})", message);
    if (lost_nanoseconds_.empty()) return error;
    return fmt::format(
        R"(if({}, error(concat('column ', {}, ' has a timestamp within a microsecond of ', {},
        ', whose nanoseconds DuckDB discards; use apply, or store the column in microseconds')), {}))",
        lost_nanoseconds_, name, operand_, error);
  }

 private:
  [[nodiscard]] bool is_ordering() const { return comparison_ != "=" && comparison_ != "!="; }
  [[nodiscard]] std::string format_byte_comparison() const {
    return fmt::format("{} {} {}", value_, comparison_, operand_);
  }

  void add_case(std::string_view test, std::string_view result) {
    cases_ += fmt::format("\n      WHEN {} THEN {}", test, result);
  }
  void add_final_case(std::string_view result) { cases_ += fmt::format("\n      ELSE {}", result); }

  [[nodiscard]] std::string add_column(std::string_view suffix, const std::string& expression) const {
    return columns_.add_expression(fmt::format("{} {}", condition_.column, suffix), expression);
  }
  [[nodiscard]] std::string add_type_column() const { return add_column("as type", fmt::format("typeof({})", cell_)); }

  [[nodiscard]] std::string format_temporal_test() const {
    return fmt::format("({0} = 'DATE' OR {0} LIKE 'TIME%')", add_type_column());
  }

  [[nodiscard]] std::string add_value_column() const {
    if (condition_.is_numeric)
      return add_column("as number or NaN", format_sql_number_or_nan(condition_.column, rules_));
    if (rules_.type.kind != TypeKind::kDate)
      return columns_.add_conversion(condition_.column, ColumnKind::kCategorical);
    return add_column("as time", format_sql_date_conversion(condition_.column, rules_, format_sql_time(kInvalidTime)));
  }

  void add_declared_date_cases() {
    const std::optional<Timestamp> time = parse_declared_date(condition_.text, rules_.type);
    if (!time) {
      throw_refused("cannot export SQL: the filter's value {} for column {} is not of its type {}",
                    quote_text(condition_.text), quote_text(condition_.column),
                    convert_type_to_json(rules_.type).dump());
    }
    add_case(fmt::format("{} = {}", value_, format_sql_time(kInvalidTime)), "NULL");
    if (!is_truncated_) {
      plain_operand_ = format_sql_time(*time);
      return;
    }
    add_lost_nanoseconds_case(add_type_column(), value_, *time);
    add_final_case(fmt::format("{} {} {}", value_, comparison_, format_sql_time(*time)));
  }

  void add_numeric_cases() {
    add_case(fmt::format("isnan({})", value_), "NULL");
    const std::string number = format_sql_number(condition_.number);
    if (std::abs(condition_.number) < kMinRoundedInteger || std::isinf(condition_.number)) {
      plain_operand_ = number;
      return;
    }
    const std::string text = add_column("as digits", fmt::format("trim(CAST({} AS VARCHAR))", cell_));
    const std::string integer = condition_.format_operand();
    const std::string order = fmt::format(
        kIntegerOrderFormat, fmt::arg("value", value_), fmt::arg("number", number), fmt::arg("type", add_type_column()),
        fmt::arg("is_exact", condition_.integer.has_value()),
        fmt::arg("is_integer_cell", fmt::format(R"(({} SIMILAR TO '[+-]?\d+(\.0+)?'))", text)),
        fmt::arg("difference", fmt::format("TRY_CAST(split_part({}, '.', 1) AS HUGEINT) - {}", text, integer)),
        fmt::arg("is_shortest_decimal", integer == format_number(condition_.number)),
        fmt::arg("has_same_digits", fmt::format("{} = {}", format_significant_digits(text),
                                                format_significant_digits(format_sql_text(integer)))));
    add_final_case(fmt::format("{} {} 0", order, comparison_));
  }

  void add_interval_case() {
    if (!is_interval(text_)) return;
    add_case(fmt::format(R"({0} SIMILAR TO '[(\[]{1}, ?{1}[)\]]')", value_, kIntervalBoundPattern),
             fmt::format("{} {} {}", format_interval_key(value_), comparison_, format_interval_key(operand_)));
  }

  void add_text_cases() {
    if (rules_.type.is_added_to_policy && is_interval(text_) &&
        !(is_ordering() && TextOrderCheck(text_).is_formatted_number())) {
      add_interval_case();
      return add_final_case(format_byte_comparison());
    }
    plain_operand_ = operand_;
  }

  void add_order_cases() {
    if (TextOrderCheck(text_).is_formatted_number()) return;
    add_interval_case();
    const auto mask_integers = [](std::string_view text) {
      return fmt::format(R"(regexp_replace({}, '\d+', '0', 'g'))", text);
    };
    add_case(fmt::format("{} = {} AND ({} < {}) != ({} < {})", mask_integers(value_), mask_integers(operand_), value_,
                         operand_, fmt::format(kIntegerListFormat, value_), fmt::format(kIntegerListFormat, operand_)),
             "NULL");
    add_final_case(format_byte_comparison());
  }

  void add_equality_cases() {
    const size_t initial_size = cases_.size();
    add_interval_case();
    // The remaining cases only concern cells that differ from the operand.
    const auto add_spelling_case = [this](const std::string& test, std::string_view result) {
      add_case(fmt::format("{} != {} AND {}", value_, operand_, test), result);
    };
    if (const std::optional<std::string> digits = parse_uuid_digits(text_))
      add_spelling_case(fmt::format("replace(lower({}), '-', '') = {}", value_, format_sql_text(*digits)), "NULL");
    if (text_.find_first_not_of("0123456789") == std::string::npos)
      add_spelling_case(fmt::format("ltrim({}, '0') = ltrim({}, '0')", value_, operand_), "NULL");
    if (resembles_compact_date(text_))
      add_spelling_case(fmt::format("contains({}, {}[:4]) AND {}", value_, operand_, format_date_match(value_)),
                        "NULL");
    // A query cannot tell CSV, where a job refuses another spelling, from a Parquet string, where it is another code.
    const std::optional<Rational> number = parse_exact_number(text_, {});
    const auto add_number_spelling_case = [&](const std::string& test) {
      add_spelling_case(test,
                        fmt::format("if({} IN ('VARCHAR', 'BLOB'), NULL, {})", add_type_column(), comparison_ == "="));
    };
    if (const std::optional<double> infinity = parse_infinity(text_); infinity && rules_.normalizes_categories) {
      add_number_spelling_case(
          fmt::format("lower({}) SIMILAR TO '{}inf(inity)?'", value_, *infinity < 0 ? "-" : "[+]?"));
    } else if (rules_.normalizes_categories && number && !is_exponent_code(text_)) {
      const auto replace_booleans = [](std::string_view text) {
        return fmt::format("(CASE {0} WHEN 'true' THEN '1' WHEN 'false' THEN '0' ELSE {0} END)", text);
      };
      const std::string digits = replace_booleans(value_);
      add_number_spelling_case(
          fmt::format(R"(TRY_CAST({} AS DOUBLE) = {} AND {} = {} AND {} NOT SIMILAR TO '\d+[eE]\d+')", digits,
                      format_sql_number(round_to_double(*number)), format_significant_digits(digits),
                      format_significant_digits(replace_booleans(operand_)), value_));
    }
    if (cases_.size() > initial_size) return add_final_case(format_byte_comparison());
    plain_operand_ = operand_;
  }

  void add_lost_nanoseconds_case(const std::string& type, const std::string& time, Timestamp operand_time) {
    const std::string is_zoned = type + " = 'TIMESTAMP WITH TIME ZONE'";
    lost_nanoseconds_ = fmt::format(
        kLostNanosecondsFormat, fmt::arg("comparison", comparison_), fmt::arg("operand", format_sql_time(operand_time)),
        fmt::arg("earliest", fmt::format("({0} - if({1} AND {0} <= 0, 999, 0))", time, is_zoned)),
        fmt::arg("latest", fmt::format("({0} + if({1} AND {0} < 0, 0, 999))", time, is_zoned)));
    add_case(lost_nanoseconds_, "NULL");
  }

  void add_date_cases() {
    const std::string type = add_type_column();
    const std::string is_temporal = format_temporal_test();
    const std::string text = format_sql_conversion(condition_.column, ColumnKind::kCategorical, {});
    const std::string time = add_column("as time", format_sql_sortable_time(cell_, text));
    for (const std::string& entry : rules_.missing_texts) {
      if (const std::optional<Timestamp> missing_time = parse_sortable_timestamp(entry)) {
        add_case(fmt::format("{} = {}", time, format_sql_time(*missing_time)), "false");
      } else if (resembles_date(entry) || is_compact_date(entry)) {
        add_case(is_temporal, "NULL");
      }
    }
    if (!parse_timestamp(text_)) add_case(is_temporal, "NULL");
    if (const std::optional<Timestamp> operand_time = parse_sortable_timestamp(text_)) {
      if (is_truncated_) add_lost_nanoseconds_case(type, time, *operand_time);
      const std::string time_comparison = fmt::format("{} {} {}", time, comparison_, format_sql_time(*operand_time));
      add_case(is_temporal, time_comparison);
      add_case(fmt::format("({}) != ({})", time_comparison, format_byte_comparison()), "NULL");
      if (parse_timestamp(text_))
        add_case(fmt::format("{0} IS NOT NULL AND {1}[5] = '-' AND {1} NOT LIKE '% UTC'", time, value_),
                 time_comparison);
    }
    if (is_sortable_date(text_)) add_sortable_date_case();
    if (!is_ordering()) add_date_equality_cases();
  }

  void add_sortable_date_case() {
    const bool accepts_longer_date = comparison_ == "<" || comparison_ == ">=";
    add_case(fmt::format("regexp_full_match({}, {})", value_, format_sql_text(get_sortable_date_pattern())),
             fmt::format(R"(CASE WHEN regexp_extract({0}[5:], '^\D*') = {2} AND ({0} = {1}
        OR if(starts_with({0}, {1}), {3}, NOT starts_with({1}, {0}))) THEN {4} END)",
                         value_, operand_, format_sql_text(get_year_separator(text_)), accepts_longer_date,
                         format_byte_comparison()));
  }

  void add_date_equality_cases() {
    const std::string other_result = fmt::to_string(comparison_ == "!=");
    add_case(fmt::format("{} = {}", value_, operand_), fmt::to_string(comparison_ == "="));
    add_case(
        format_date_match(value_),
        fmt::format("CASE WHEN {} = {}\n        AND {} != {} THEN {} END", fmt::format(kDateNotationFormat, value_),
                    fmt::format(kDateNotationFormat, operand_), fmt::format(kDateContentFormat, value_),
                    fmt::format(kDateContentFormat, operand_), other_result));
    add_case(fmt::format(R"(regexp_matches({0}, '\d{{5}}|(^|\D)(19|20)\d\d'))", value_), "NULL");
    if (parse_timestamp(text_) || is_sortable_date(text_))
      add_case(fmt::format("isfinite(TRY_CAST({0} AS DOUBLE)) OR lower({0}) IN ('true', 'false')", value_), "NULL");
    add_final_case(other_result);
  }

  const FilterCondition& condition_;
  const SqlColumnAdders& columns_;
  const bool is_truncated_;
  const CellRules rules_;
  const std::string_view comparison_ =
      condition_.comparison == Comparison::kEqual ? "=" : get_name(condition_.comparison);
  const std::string cell_ = "source." + quote_sql_identifier(condition_.column);
  const std::string text_ = rules_.normalize_category(condition_.text);
  const std::string operand_ = fmt::format(R"(({} COLLATE "binary"))", "(" + format_sql_text(text_) + ")");
  std::string value_;
  std::string cases_;
  std::string lost_nanoseconds_;
  std::string unsupported_type_test_;
  std::string plain_operand_;
};

struct ConditionTests {
  std::vector<std::string> tests;     // The condition is their disjunction.
  std::string error_cases;            // Of a CASE that raises the error of the first test that is NULL.
  std::string unsupported_type_test;  // If it is true, one test is NULL, and so is the condition.
};

ConditionTests build_tests(const Settings& settings, const FilterCondition& condition, const SqlColumnAdders& columns,
                           const SqlSource& source) {
  ConditionTests result;
  const auto add_test = [&result](const std::string& test, const ConditionBuilder& builder) {
    result.tests.push_back(test);
    result.error_cases += fmt::format("\n    WHEN {} IS NULL THEN {}", test, builder.format_error());
  };
  std::optional<ConditionBuilder> plain_builder;
  std::vector<std::string> plain_operands;
  for (const FilterCondition& comparison : condition.list_comparisons()) {
    const ConditionBuilder builder(settings, comparison, columns, source);
    if (result.unsupported_type_test.empty()) result.unsupported_type_test = builder.get_unsupported_type_test();
    if (condition.comparison != Comparison::kIn || builder.get_plain_operand().empty()) {
      add_test(builder.format_test(), builder);
      continue;
    }
    plain_operands.push_back(builder.get_plain_operand());
    plain_builder.emplace(builder);
  }
  if (plain_builder) add_test(plain_builder->format_list_test(plain_operands), *plain_builder);
  return result;
}

}  // namespace

std::string format_sql_filter(const Settings& settings, const SqlColumnAdders& columns, const SqlSource& source) {
  if (settings.filter.empty()) return "true";
  std::vector<std::string> tests;
  std::string errors;
  for (const FilterCondition& condition : settings.filter) {
    const ConditionTests condition_tests = build_tests(settings, condition, columns, source);
    tests.push_back(fmt::format("({})", fmt::join(condition_tests.tests, "\n    OR ")));
    if (condition_tests.tests.size() > 1 && !condition_tests.unsupported_type_test.empty())
      tests.back() = fmt::format("if({}, NULL, {})", condition_tests.unsupported_type_test, tests.back());
    errors += condition_tests.error_cases;
  }
  // The conjunction is NULL only if no test is false.
  return fmt::format("coalesce({}, CASE{} END)", fmt::join(tests, "\n    AND "), errors);
}

}  // namespace exactsplit
