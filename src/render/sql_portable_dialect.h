#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

#include "render/sql_dialect.h"

namespace exactsplit {

enum class SqlType : uint8_t { kFloat32, kFloat64, kDecimal, kInteger, kBoolean, kText, kDate, kNaiveTime, kZonedTime };

// The names and functions in which the engines of PortableSqlDialect differ.
struct SqlEngine {
  SqlSyntax syntax;
  char identifier_quote = '"';
  size_t max_identifier_size = SIZE_MAX;  // In bytes.
  bool stores_nul = true;                 // In a text.
  std::string_view variable_prefix;       // Begins a variable that the engine substitutes even within quotes.
  std::string_view type_test_format;      // Of a cell, and type_names joined by type_separator.
  std::string_view type_separator;
  std::array<std::string_view, 9> type_names;  // By SqlType.
  std::string_view text_format;                // Compares as bytes. A number's text converts back to that number.
  std::string_view iso_text_format;            // The same, with dates in ISO 8601 under any setting.
  std::string_view float32_format;             // Widens a cell. Must compile for a text or a boolean too.
  std::string_view float64_format;             // The same for a float64 or an integer.
  std::string_view match_format;  // Of a text, and a pattern without backslashes that must match all of it.
  std::string_view folded_case_format;
  std::string_view spelling_key_format;        // Of a folded text. Equal for canonically equivalent texts.
  std::string_view utc_microseconds_format;    // Of the ISO text of a date, or of a timestamp without a zone.
  std::string_view zoned_microseconds_format;  // Of a cell.
};

// For engines that check the types in every branch of a CASE. So it converts most cells through their text, by the
// cell's type. It covers fewer types and filters than DuckDB's dialect, as docs/cli.md lists. See
// journal/sql-dialects.md.
class PortableSqlDialect final : public SqlDialect {
 public:
  explicit PortableSqlDialect(const SqlEngine& engine) : SqlDialect(engine.syntax), engine_(engine) {}

  [[nodiscard]] std::string quote_identifier(std::string_view name) const override;
  [[nodiscard]] std::string name_derived_column(std::string_view description) const override;
  [[nodiscard]] std::string format_text(std::string_view text) const override;
  [[nodiscard]] std::string format_number(double value) const override;
  [[nodiscard]] std::string format_conversion(std::string_view column, ColumnKind kind,
                                              const CellRules& rules) const override;
  [[nodiscard]] std::string format_filter(const Settings& settings, const SqlColumnAdders& columns,
                                          const SqlSource& source) const override;
  [[nodiscard]] std::string format_shortened_interval(std::string_view text) const override;
  [[nodiscard]] std::string format_folded_spelling(std::string_view text, TypeKind type) const override;
  // Returns the number that `folded_text` spells, or NULL.
  [[nodiscard]] std::string format_spelling_alias(std::string_view folded_text, TypeKind type) const override;
  [[nodiscard]] std::string format_variant_test(std::string_view folded_text, std::string_view alias,
                                                const SqlCategory& category, TypeKind type) const override;

 private:
  // Expressions over one column of the table `source`.
  struct Cell {
    std::string name;  // A constant.
    std::string value;
    std::string raw_text;
    std::string text;  // Trimmed.
  };
  // One comparison of a filter. It is NULL if `is_invalid` is true.
  struct FilterOperands {
    std::string value;
    std::string is_invalid;
    std::string operand;
    // Only for a numeric operand that shares its float64 with other integers: the cell as an exact integer, or NULL.
    std::string integer;
    std::string is_float;  // With `integer`.
  };

  [[nodiscard]] Cell create_cell(std::string_view column) const;
  [[nodiscard]] std::string format_type_test(const Cell& cell, std::initializer_list<SqlType> types) const;
  [[nodiscard]] std::string format_match(std::string_view text, std::string_view pattern) const;
  [[nodiscard]] std::string format_cell_error(const Cell& cell, std::string_view problem, std::string_view type) const;
  [[nodiscard]] std::string format_normalized_text(std::string_view text) const;
  [[nodiscard]] std::string format_spelled_number(std::string_view text) const;
  [[nodiscard]] std::string format_numbers(const std::vector<double>& numbers) const;

  [[nodiscard]] std::string format_number_conversion(const Cell& cell, const CellRules& rules,
                                                     std::string_view invalid_value) const;
  [[nodiscard]] std::string format_number_category(const Cell& cell, const CellRules& rules) const;
  [[nodiscard]] std::string format_undeclared_category(const Cell& cell, const CellRules& rules) const;
  [[nodiscard]] std::string format_time(const Cell& cell, bool accepts_texts) const;
  void check_date_rules(std::string_view column, const CellRules& rules) const;

  [[nodiscard]] FilterOperands build_number_operands(const FilterCondition& condition, const CellRules& rules,
                                                     const SqlColumnAdders& columns) const;
  [[nodiscard]] FilterOperands build_text_operands(const FilterCondition& condition, const CellRules& rules,
                                                   const SqlColumnAdders& columns) const;

  [[nodiscard]] std::string format_condition(const FilterCondition& condition, const CellRules& rules,
                                             const SqlColumnAdders& columns) const;

  const SqlEngine engine_;
};

}  // namespace exactsplit
