#pragma once

#include <optional>
#include <string_view>

#include "input/column_values.h"

namespace exactsplit {

// Parses an ISO 8601 date, which means its midnight, or a timestamp. One with a time zone offset is converted to UTC.
std::optional<Timestamp> parse_timestamp(std::string_view text);

// Returns whether `text` is a month, a date or a timestamp in a common notation, such as 7/1/2023 or Dec-2015.
bool resembles_date(std::string_view text);

// Returns whether `text` is a month or a date that begins with the year and is padded with zeros, such as 2023/07/01.
// Byte order is chronological among those with one separator.
bool is_sortable_date(std::string_view text);

}  // namespace exactsplit
