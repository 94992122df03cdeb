#pragma once

#include <cstdint>
#include <string_view>

#include "common/range_set.h"

namespace exactsplit {

inline constexpr size_t kDelimiterSearchPadding = 16;

// Writes the position after each `delimiter` in the part `line` of `text` to `starts`, and returns their number.
// `starts` needs room for kDelimiterSearchPadding more.
size_t find_field_starts(std::string_view text, Range line, char delimiter, uint32_t* starts);

}  // namespace exactsplit
