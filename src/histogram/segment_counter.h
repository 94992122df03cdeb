#pragma once

#include "common/bytes.h"
#include "common/range_set.h"
#include "histogram/bin_column_view.h"

namespace exactsplit {

// Counts the bins of `column` at `positions` and appends them as one segment (segment_encoding.h). Repeated bins do not
// serialize the increments (journal/counting.md). Thread-safe.
void count_segment(const BinColumnView& column, Range positions, Bytes& output);

}  // namespace exactsplit
