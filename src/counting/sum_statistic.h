#pragma once

#include <cstdint>

#include "counting/statistic.h"

namespace exactsplit {

// Returns the statistic that adds the sums of docs/amounts.md to `counts`, the count statistic of the same classes.
// An encoded histogram is that of `counts`, with its length prefix, and then the chunks of encoding/sum_encoding.h.
StatisticPointer create_sum_statistic(StatisticPointer counts, uint32_t treatment_count, bool has_weights);

}  // namespace exactsplit
