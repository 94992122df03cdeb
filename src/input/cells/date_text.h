#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "input/cells/column_values.h"

namespace exactsplit {

// Parses an ISO 8601 date, which means its midnight, or a timestamp. One with a time zone offset is converted to UTC.
std::optional<Timestamp> parse_timestamp(std::string_view text);

// As parse_timestamp, but the zone may also follow a space, and then be UTC, as databases export it.
std::optional<Timestamp> parse_exported_timestamp(std::string_view text);

// Returns whether the date format `format` reads some texts of ISO 8601 as other dates.
inline bool contradicts_iso_order(std::string_view format) { return format.starts_with("%Y-%d"); }

// Parses an operand or a missing value of a column of the type date: by its format, or else as
// parse_exported_timestamp does. Without `reads_exported_dates`, that is parse_timestamp.
std::optional<Timestamp> parse_declared_date(std::string_view text, const ColumnType& type,
                                             bool reads_exported_dates = true);

// Returns whether `text` is a month, a date or a timestamp in a common notation, such as 7/1/2023 or Dec-2015.
bool resembles_date(std::string_view text);

// Returns whether `text` is a month or a date that begins with the year and is padded with zeros, such as 2023/07/01.
// Byte order is chronological among those with one separator.
bool is_sortable_date(std::string_view text);

// The regular expressions of resembles_date, which ignores case, and of is_sortable_date. RE2 accepts them too.
std::string get_date_pattern();
std::string get_sortable_date_pattern();

// Returns "/" for "2023/07/01", and "-Q" for "2023-Q3".
std::string_view get_year_separator(std::string_view sortable_date);

// As parse_timestamp, but also for "2023/07/01" and BigQuery's "2023-07-01 14:30:00 UTC".
std::optional<Timestamp> parse_sortable_timestamp(std::string_view text);

// fastparquet stores NumPy's NaT as the least int64 of any unit, if the column is not nullable.
bool is_not_a_time(Timestamp value);

// Returns whether `text` is a valid YYYYMMDD.
bool is_compact_date(std::string_view text);

// Matches YYYY, YYYYMM and YYYYMMDD.
bool resembles_compact_date(std::string_view text);

}  // namespace exactsplit
