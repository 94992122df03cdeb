#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "quantile/quantile_histogram.h"
#include "quantile/value_reader.h"

namespace exactsplit {

// With kOmit the cumulative counts are unspecified, which saves one increment for each value.
enum class ValueCounts { kCompute, kOmit };

// Returns one bucket for each distinct value in ascending order, or nothing if there are more than `max_count`.
// NaN is ignored, and -0 equals 0. Thread-safe.
std::optional<std::vector<KeyHistogram::Bucket>> find_distinct_values(const ValueReader& read_values, size_t max_count,
                                                                      ValueCounts value_counts);

}  // namespace exactsplit
