#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "model/cell_rules.h"
#include "render/sql_filter.h"

// All that the generator of policy_sql.h knows about an SQL engine. Thread-safe.
namespace exactsplit {

// The defaults are DuckDB's. Members that end in _format are format strings.
struct SqlSyntax {
  std::string_view name = "duckdb";
  std::string_view text_type = "VARCHAR";
  std::string_view number_type = "DOUBLE";
  std::string_view null_number = "NULL";                 // In a column of VALUES.
  std::string_view error_format = "error(concat({0}))";  // Of the message's parts, and the expression's type.
  std::string_view if_format = "if({}, {}, {})";
  std::string_view array_format = "[{}]";
  std::string_view element_format = "{}[{}]";  // The first index is 1.
  std::string_view shift_format = "{} >> {}";
  std::string_view range_format = "range({})";
  std::string_view select_all;  // Precedes FROM.
  std::string_view materialized = "MATERIALIZED ";
  std::string_view fence;       // Ends a SELECT whose expressions the engine would otherwise inline.
  std::string_view row_column;  // Precedes source.*, if own_columns_format needs it.
  std::string_view own_columns_format = "r.* EXCLUDE ({})";  // Of the derived columns.
  std::string_view session_check;                            // Empty, or a condition that is true or raises an error.
  // Of the list of conversions and an expression: evaluates all of the former, if the engine would skip unneeded ones.
  std::string_view eager_format = "{1}";
  bool has_group_by_all = true;
  // Deeper levels are joins, because DuckDB evaluates a nested CASE on ever smaller vectors. See journal/sql-export.md.
  uint32_t nested_level_count = 8;
  bool refuses_unknown_strata = false;  // In a table.
};

// A split's category, and SQL expressions for it, its CategorySpelling and its AmbiguousNulls. The defaults are the
// columns of a joined level.
struct SqlCategory {
  std::string text;  // Empty in a joined level.
  std::string category = "s.category";
  std::string folded_category = "s.folded_category";
  std::string category_alias = "s.category_alias";
  std::string refuses_missing = "s.refuses_missing";
  std::string refuses_tokens = "s.refuses_tokens";
};

// The methods have the contracts of their counterparts in sql_values.h and sql_filter.h. They throw kRefused for what
// the engine cannot express exactly, and their expressions raise an error for a cell that it cannot read exactly.
class SqlDialect {
 public:
  explicit SqlDialect(const SqlSyntax& dialect_syntax) : syntax(dialect_syntax) {}
  virtual ~SqlDialect() = default;

  [[nodiscard]] virtual std::string quote_identifier(std::string_view name) const = 0;
  // Returns an identifier that is distinct for each `description`.
  [[nodiscard]] virtual std::string name_derived_column(std::string_view description) const = 0;
  [[nodiscard]] virtual std::string format_text(std::string_view text) const = 0;
  [[nodiscard]] virtual std::string format_number(double value) const = 0;

  [[nodiscard]] virtual std::string format_conversion(std::string_view column, ColumnKind kind,
                                                      const CellRules& rules) const = 0;
  [[nodiscard]] virtual std::string format_filter(const Settings& settings, const SqlColumnAdders& columns,
                                                  const SqlSource& source) const = 0;

  [[nodiscard]] virtual std::string format_shortened_interval(std::string_view text) const = 0;
  // These two return the operands of format_variant_test.
  [[nodiscard]] virtual std::string format_folded_spelling(std::string_view text, TypeKind type) const = 0;
  [[nodiscard]] virtual std::string format_spelling_alias(std::string_view folded_text, TypeKind type) const = 0;
  // Returns a condition that is true if CategorySpelling::is_variant_of is.
  [[nodiscard]] virtual std::string format_variant_test(std::string_view folded_text, std::string_view alias,
                                                        const SqlCategory& category, TypeKind type) const = 0;

  // Returns an expression of `type` that raises an error. `parts` is a list of expressions, not all constant.
  [[nodiscard]] std::string format_error(std::string_view parts, std::string_view type) const;
  [[nodiscard]] std::string format_if(std::string_view condition, std::string_view value,
                                      std::string_view other_value) const;
  // Returns the elements of an IN list.
  [[nodiscard]] std::string format_texts(const auto& texts) const {
    std::string list;
    for (const auto& text : texts) list += (list.empty() ? "" : ", ") + format_text(text);
    return list;
  }

  const SqlSyntax syntax;
};

// Throws kRefused unless `name` is "duckdb", "postgresql" or "spark".
const SqlDialect& get_sql_dialect(std::string_view name);

}  // namespace exactsplit
