#pragma once

#include "common/error.h"
#include "histogram/histogram_view.h"
#include "search/class_counts.h"

namespace exactsplit {

// Throws kInternal unless the bins of each class sum to `node_counts`.
template <typename Count>
void check_conservation(HistogramView<const Count> histogram, CountSpan node_counts) {
  for (uint32_t index = 0; index < node_counts.size(); ++index) {
    const auto counts = histogram.get_class_counts(index);
    const uint64_t sum = std::accumulate(counts.begin(), counts.end(), uint64_t{0});
    if (sum != node_counts[index]) {
      throw_internal("cannot score histogram: class_index={} has row_count={}, expected {}", index, sum,
                     node_counts[index]);
    }
  }
}

}  // namespace exactsplit
