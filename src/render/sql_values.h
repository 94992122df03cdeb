#pragma once

#include <string>
#include <string_view>

#include "model/cell_rules.h"
#include "model/column.h"

// Names, literals and value conversions in DuckDB's SQL dialect. Thread-safe.
namespace exactsplit {

// Throws kRefused if `name` is empty or has a NUL byte, which SQL cannot express.
std::string quote_sql_identifier(std::string_view name);

// Returns a constant expression with exactly this value.
std::string format_sql_text(std::string_view text);
std::string format_sql_number(double value);

// Returns an expression that reads source.`column`, of any supported type, as a job does: as a DOUBLE for kNumeric,
// and as its category's text, which compares as bytes, for kCategorical. A missing value is NULL.
std::string format_sql_conversion(std::string_view column, ColumnKind kind, const CellRules& rules);

// The same for kNumeric, but NaN for a text that is no number, and the error that the former raises for it.
std::string format_sql_number_or_nan(std::string_view column, const CellRules& rules);
std::string format_sql_number_error(std::string_view column);

// For a column of the type date: its time (sql_dates.h), which is `invalid_value` for a cell that the type does not
// allow, and the error that its category raises for that cell.
std::string format_sql_date_conversion(std::string_view column, const CellRules& rules, std::string_view invalid_value);
std::string format_sql_type_error(std::string_view column, const ColumnType& type);

// Returns the text of shorten_interval_bounds, if `text` is an interval.
std::string format_sql_shortened_interval(std::string_view text);

// Return expressions for the members of CategorySpelling. An alias that equals `folded_text` may be NULL.
std::string format_sql_folded_spelling(std::string_view text, TypeKind type);
std::string format_sql_spelling_alias(std::string_view folded_text, TypeKind type);

}  // namespace exactsplit
