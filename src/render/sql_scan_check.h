#pragma once

#include <set>
#include <string>
#include <string_view>

namespace exactsplit {

// Returns an SQL condition that raises an error if `quoted_table` is a view that reads one of `column_names` from a
// Parquet decimal with a precision over 38, or from a partition directory with '+' for a space of the stored cell, and
// is true otherwise. `column_names` must not be empty.
std::string format_sql_scan_check(std::string_view quoted_table, const std::set<std::string>& column_names);

}  // namespace exactsplit
