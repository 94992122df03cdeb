#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "input/inventory/table_schema.h"

namespace exactsplit {

// Returns the value of `text`, which may have an exponent, in a decimal column of `scale`. Returns nothing if such a
// column cannot hold it.
std::optional<TableValue> parse_decimal(const std::string& text, int32_t scale);

}  // namespace exactsplit
