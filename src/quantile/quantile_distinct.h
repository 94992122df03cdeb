#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "quantile/quantile_histogram.h"

namespace exactsplit {

// With kOmit every cumulative_count is 0, which saves one increment for each value.
enum class ValueCounts { kCompute, kOmit };

// Returns one bucket for each distinct value in ascending order, or nothing as soon as it finds more than `max_count`.
// Value is float or double. NaN is ignored, and -0 equals 0. Thread-safe.
template <typename Value>
std::optional<std::vector<KeyHistogram::Bucket>> find_distinct_values(std::span<const Value> values, size_t max_count,
                                                                      ValueCounts value_counts);

}  // namespace exactsplit
