#include "render/sql_dialect.h"

#include <fmt/format.h>

#include "common/error.h"
#include "model/policy.h"
#include "render/sql_portable_dialect.h"
#include "render/sql_values.h"

namespace exactsplit {
namespace {

class DuckDbDialect final : public SqlDialect {
 public:
  DuckDbDialect() : SqlDialect({}) {}

  [[nodiscard]] std::string quote_identifier(std::string_view name) const override {
    return quote_sql_identifier(name);
  }
  [[nodiscard]] std::string name_derived_column(std::string_view description) const override {
    return quote_sql_identifier(description);
  }
  [[nodiscard]] std::string format_text(std::string_view text) const override { return format_sql_text(text); }
  [[nodiscard]] std::string format_number(double value) const override { return format_sql_number(value); }
  [[nodiscard]] std::string format_conversion(std::string_view column, ColumnKind kind,
                                              const CellRules& rules) const override {
    return format_sql_conversion(column, kind, rules);
  }
  [[nodiscard]] std::string format_filter(const Settings& settings, const SqlColumnAdders& columns,
                                          const SqlSource& source) const override {
    return format_sql_filter(settings, columns, source);
  }
  [[nodiscard]] std::string format_shortened_interval(std::string_view text) const override {
    return format_sql_shortened_interval(text);
  }
  [[nodiscard]] std::string format_folded_spelling(std::string_view text, TypeKind type) const override {
    return format_sql_folded_spelling(text, type);
  }
  [[nodiscard]] std::string format_spelling_alias(std::string_view folded_text, TypeKind type) const override {
    return format_sql_spelling_alias(folded_text, type);
  }
  [[nodiscard]] std::string format_variant_test(std::string_view folded_text, std::string_view alias,
                                                const SqlCategory& category, TypeKind /*type*/) const override {
    return fmt::format("{0} IN ({1}, {2}) OR {3} = {1}", folded_text, category.folded_category, category.category_alias,
                       alias);
  }
};

// PostgreSQL has no function that raises an error, so a failed cast shows the message. It has no EXCLUDE either.
constexpr SqlEngine kPostgresql{
    .syntax = {.name = "postgresql",
               .text_type = "TEXT",
               .number_type = "FLOAT8",
               .null_number = "CAST(NULL AS FLOAT8)",
               .error_format = "CAST(CAST(concat({0}) AS INTEGER) AS {1})",
               .if_format = "CASE WHEN {} THEN {} ELSE {} END",
               .array_format = "ARRAY[{}]",
               .range_format = "generate_series(0, {} - 1)",
               .select_all = "SELECT * ",
               .fence = " OFFSET 0",
               .row_column = "coalesce(source.*) AS exactsplit_row, ",
               .own_columns_format = "(r.exactsplit_row).*",
               .session_check = R"(CASE WHEN CAST(current_setting('extra_float_digits') AS INTEGER) > 0 THEN true
  ELSE CAST(CAST(concat('extra_float_digits=', current_setting('extra_float_digits'),
    ' rounds floats; expected at least 1') AS INTEGER) AS BOOLEAN) END)",
               .has_group_by_all = false,
               .nested_level_count = kMaxTreeDepth,
               .refuses_unknown_strata = true},
    .identifier_quote = '"',
    .max_identifier_size = 63,
    .stores_nul = false,
    .type_test_format = "pg_typeof({}) = ANY (CAST('{{{}}}' AS regtype[]))",
    .type_separator = ",",
    .type_names = {"real", "double precision", "numeric", "smallint,integer,bigint", "boolean",
                   "text,character varying,character", "date", "timestamp", "timestamptz"},
    .text_format = R"((CAST({} AS TEXT) COLLATE "C"))",
    .iso_text_format = R"(((to_json({}) #>> '{{}}') COLLATE "C"))",
    .float32_format = "CAST(CAST(CAST({} AS TEXT) AS REAL) AS FLOAT8)",
    .float64_format = "CAST(CAST({} AS TEXT) AS FLOAT8)",
    .match_format = "{} ~ '^({})$'",
    .folded_case_format = R"(CASE WHEN octet_length({0}) = length({0}) THEN lower({0} COLLATE "C")
      WHEN lower(chr(220)) = chr(252) THEN lower(upper(lower(normalize({0}) COLLATE "C") COLLATE "default")) COLLATE "C"
      ELSE CAST(CAST(concat('the locale of the database cannot fold the case of "', {0},
        '"; export with --distinct-spellings') AS INTEGER) AS TEXT) END)",
    .spelling_key_format = "{}",
    .utc_microseconds_format = "1000000 * extract(epoch FROM CAST({} AS TIMESTAMP))",
    .zoned_microseconds_format = "1000000 * extract(epoch FROM CAST(to_json({}) #>> '{{}}' AS TIMESTAMPTZ))"};

// Spark has no Unicode normalization, but its collation UNICODE equates canonically equivalent texts. Java's $ also
// matches before a final line break.
constexpr SqlEngine kSpark{
    .syntax = {.name = "spark",
               .text_type = "STRING",
               .null_number = "CAST(NULL AS DOUBLE)",
               .error_format = "raise_error(concat_ws('', {0}))",
               .array_format = "array({})",
               .element_format = "element_at({}, {})",
               .shift_format = "shiftright({}, {})",  // The parser of Spark 4.1 rejects >> in this query.
               .range_format = "explode(sequence(0, {} - 1))",
               .select_all = "SELECT * ",
               .materialized = "",
               .own_columns_format = "r.* EXCEPT ({})",
               .eager_format = "CASE WHEN xxhash64({0}) % 2 < 2 THEN {1} END",
               .nested_level_count = kMaxTreeDepth,
               .refuses_unknown_strata = true},
    .identifier_quote = '`',
    .variable_prefix = "${",
    .type_test_format = "typeof({}) RLIKE '^({})([( ].*)?$'",
    .type_separator = "|",
    .type_names = {"float", "double", "decimal", "tinyint|smallint|int|bigint", "boolean", "string|varchar|char",
                   "date", "timestamp_ntz", "timestamp"},
    .text_format = "collate(CAST({} AS STRING), 'UTF8_BINARY')",
    .iso_text_format = "collate(CAST({} AS STRING), 'UTF8_BINARY')",
    .float32_format = "CAST({} AS DOUBLE)",
    .float64_format = "CAST({} AS DOUBLE)",
    .match_format = "{} RLIKE '(?s)^({})(?!.)'",
    .folded_case_format = "lower(replace(upper({}), ' ', '+'))",  // The optimizer removes an adjacent upper.
    .spelling_key_format = "collate({}, 'UNICODE')",
    .utc_microseconds_format =
        "unix_micros(CAST(concat({0}, if(length({0}) = 10, ' 00:00:00Z', 'Z')) AS TIMESTAMP_LTZ))",
    .zoned_microseconds_format = "unix_micros(CAST({} AS TIMESTAMP_LTZ))"};

}  // namespace

std::string SqlDialect::format_error(std::string_view parts, std::string_view type) const {
  return fmt::format(fmt::runtime(syntax.error_format), parts, type);
}

std::string SqlDialect::format_if(std::string_view condition, std::string_view value,
                                  std::string_view other_value) const {
  return fmt::format(fmt::runtime(syntax.if_format), condition, value, other_value);
}

const SqlDialect& get_sql_dialect(std::string_view name) {
  static const DuckDbDialect duckdb;
  static const PortableSqlDialect postgresql(kPostgresql);
  static const PortableSqlDialect spark(kSpark);
  for (const SqlDialect* dialect : std::initializer_list<const SqlDialect*>{&duckdb, &postgresql, &spark}) {
    if (dialect->syntax.name == name) return *dialect;
  }
  throw_refused("cannot export SQL: --dialect={:?}, expected duckdb, postgresql or spark", name);
}

}  // namespace exactsplit
