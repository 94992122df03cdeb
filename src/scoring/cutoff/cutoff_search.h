#pragma once

#include <cstdint>
#include <optional>

#include "common/bytes.h"
#include "encoding/histogram_view.h"
#include "model/policy.h"
#include "scoring/class_counts.h"

// The search for one cutoff in one scope. All functions are thread-safe.
namespace exactsplit {

// The fields of a PolicyCutoff that depend on the counts.
struct CutoffResult {
  CutoffStatus status = CutoffStatus::kInfeasible;
  std::optional<uint32_t> edge_index;  // The threshold is this edge of the score. Absent: unbounded, or not kSelected.
  std::optional<uint32_t> treatment;
  ClassCounts counts;
  double value = 0;
  SumVector sums;

  bool operator==(const CutoffResult&) const = default;
};

// Returns the best feasible selection. `histogram` counts the score within the scope, which has fewer than 2^53 rows.
// Does not check the balance. Throws kInternal unless the bins of each class sum to `scope_counts`.
CutoffResult search_cutoff(const Settings& settings, const CutoffSettings& cutoff, CountSpan scope_counts,
                           HistogramView<const uint32_t> histogram);
CutoffResult search_cutoff(const Settings& settings, const CutoffSettings& cutoff, CountSpan scope_counts,
                           HistogramView<const uint64_t> histogram);

Bytes encode_cutoff_result(const CutoffResult& result);

// Throws kInternal for malformed bytes.
CutoffResult decode_cutoff_result(ByteView bytes);

}  // namespace exactsplit
