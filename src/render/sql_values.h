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

// Returns an expression that reads the expression `cell` of any supported type as a job does: as a DOUBLE for kNumeric,
// and as its category's text for kCategorical. A missing value is NULL.
std::string format_sql_conversion(std::string_view cell, ColumnKind kind, const CellRules& rules);

// Returns an expression that is equal for two values of `text` if they differ only in ASCII case or number notation.
std::string format_sql_folded_spelling(std::string_view text);

// Returns an expression for the microseconds since 1970 of `value`, which is a date, a timestamp or their ISO 8601
// text. A value without a time zone is in UTC, whatever the session's time zone is.
std::string format_sql_timestamp(std::string_view value);

}  // namespace exactsplit
