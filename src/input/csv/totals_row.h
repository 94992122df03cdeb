#pragma once

#include <string_view>

#include "common/range_set.h"
#include "input/csv/csv_content.h"
#include "input/inventory/input_file.h"

namespace exactsplit {

// Returns whether `text` begins or ends with "total", in any case.
bool is_totals_label(std::string_view text);

// Throws kRefused if the last row, which occupies `row_bytes` of the content, holds the sums of the rows above it,
// or if one of the final rows with a totals label does. Unless a row has a totals label, reads only until each column's
// sum exceeds its last value.
void check_no_totals_row(const CsvContent& content, const CsvLayout& layout, Range row_bytes);

}  // namespace exactsplit
