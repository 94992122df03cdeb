#pragma once

#include <span>
#include <string_view>

#include "jobs/inspect/cell_key_histogram.h"
#include "scoring/randomization/advice.h"

namespace exactsplit {

// Returns the advice for a column that failed the confounding check. It names the range of the column's times or
// numbers with constant treatment shares that has the most rows to compare, if there is one. `bins` are in key order,
// and their counters are class counts. Thread-safe.
RangeAdvice find_constant_allocation(std::string_view column_name, std::span<const KeyBin> bins);

}  // namespace exactsplit
