#pragma once

#include <span>
#include <vector>

#include "common/bytes.h"
#include "quantile/quantile_histogram.h"
#include "quantile/search_state.h"

namespace exactsplit {

// Sums the partials of a round: first their count arrays, and then one histogram at a time. Not thread-safe.
class PartialMerger {
 public:
  // The one or more `partials` must outlive the merger.
  PartialMerger(const SearchState& state, std::span<const ByteView> partials);

  // Call one of these two first.
  std::vector<uint64_t> read_counts();
  void copy_counts(ByteWriter& writer);

  // The result is valid until the next call.
  const KeyHistogram& read_histogram();

 private:
  size_t count_array_size_;
  std::vector<ByteReader> readers_;
  std::vector<KeyHistogram> histograms_;
  KeyHistogram sum_;
};

}  // namespace exactsplit
