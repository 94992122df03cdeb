#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "encoding/histogram_view.h"
#include "model/column.h"
#include "scoring/filter/node_constants.h"
#include "scoring/split/split.h"

namespace exactsplit {

// A valid candidate that the filter could not discard.
struct FilteredCandidate {
  uint32_t bin = 0;
  std::optional<bool> missing_goes_left;  // Absent if the node has no missing value in the feature.
  CountSpan left_counts;                  // Valid during the call.
  bool may_have_zero_gain = true;         // False if the filter proved that the gain is positive.
};

struct ScanRequest {
  Criterion criterion = Criterion::kGini;  // One of list_searched_criteria.
  double threshold = 0;  // A lower bound on the node's best gain, in the unit of GainBounds. A scan overwrites it.
  std::function<double(const FilteredCandidate&)> add_candidate;  // Returns the new threshold.
};

// Discards candidates of one node with SIMD floating-point bounds (docs/scoring-filter.md). Thread-safe.
class SplitFilter {
 public:
  // `baseline` is the result of find_baseline.
  SplitFilter(const Settings& settings, CountSpan node_counts, uint32_t baseline);

  // Reports to each request at least the valid candidates whose gain is positive, the greatest of the feature, and not
  // below the threshold. `histogram` has the node's classes. Throws kInternal unless the bins of each class sum to the
  // node's count.
  void scan_feature(ColumnKind kind, HistogramView<const uint32_t> histogram, std::span<ScanRequest> requests) const;
  void scan_feature(ColumnKind kind, HistogramView<const uint64_t> histogram, std::span<ScanRequest> requests) const;

  // Returns float64 bounds for a valid candidate, which are identical on every instruction set.
  [[nodiscard]] GainBounds bound_gain(Criterion criterion, CountSpan left_counts) const;

  [[nodiscard]] uint32_t get_baseline() const { return double_constants_.baseline; }

 private:
  SplitFilter(const Settings& settings, CountSpan node_counts, uint32_t baseline, const PayoffTable<Estimate>& payoffs);

  NodeConstants<double> double_constants_;
  std::optional<NodeConstants<float>> float_constants_;  // Absent if float32 lacks the precision or the range.
};

}  // namespace exactsplit
