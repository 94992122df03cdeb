#pragma once

#include <cstddef>

#include "common/error.h"
#include "encoding/histogram_view.h"

// The check that a histogram holds exactly the rows of its node. Both functions throw kInternal.
namespace exactsplit {

inline void check_class_count(const HistogramShape& shape, size_t expected_count) {
  if (shape.class_count == expected_count) return;
  throw_internal("cannot score histogram: class_count={}, expected {}", shape.class_count, expected_count);
}

// `row_count` is the sum of the bins of one class in floating point, which cannot wrap around.
inline void check_conservation(size_t class_index, double row_count, double expected_count) {
  if (row_count == expected_count) return;
  throw_internal("cannot score histogram: class_index={} has row_count={}, expected {}", class_index, row_count,
                 expected_count);
}

}  // namespace exactsplit
