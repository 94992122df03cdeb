#include "search/cutoff_search.h"

#include "search/conservation.h"
#include "search/cutoff_objective.h"

namespace exactsplit {
namespace {

template <typename Count>
CutoffResult scan_selections(const Settings& settings, const CutoffSettings& cutoff, CountSpan scope_counts,
                             HistogramView<const Count> histogram) {
  check_conservation(histogram, scope_counts);
  ClassCounts counts(scope_counts.size());
  CutoffResult result{.counts = counts};
  if (meets_constraints(cutoff, scope_counts, counts)) result.status = CutoffStatus::kEmpty;
  Rational best_value = 0;
  const uint32_t edge_count = histogram.shape.bin_count - 2;
  const bool is_above = cutoff.select == Selection::kAbove;
  for (uint32_t step = 0; step <= edge_count; ++step) {
    const uint32_t bin = is_above ? edge_count - step : step;
    for (uint32_t index = 0; index < counts.size(); ++index) counts[index] += histogram.get_class_counts(index)[bin];
    if (!meets_constraints(cutoff, scope_counts, counts)) continue;
    const auto objective = compute_objective(settings, cutoff, scope_counts, counts);
    if (!objective || (result.status != CutoffStatus::kInfeasible && objective->value <= best_value)) continue;
    best_value = objective->value;
    result = {CutoffStatus::kSelected, std::nullopt, objective->treatment, counts, round_to_double(best_value)};
    if (step < edge_count) result.edge_index = is_above ? bin - 1 : bin;
  }
  return result;
}

}  // namespace

CutoffResult search_cutoff(const Settings& settings, const CutoffSettings& cutoff, CountSpan scope_counts,
                           HistogramView<const uint32_t> histogram) {
  return scan_selections(settings, cutoff, scope_counts, histogram);
}

CutoffResult search_cutoff(const Settings& settings, const CutoffSettings& cutoff, CountSpan scope_counts,
                           HistogramView<const uint64_t> histogram) {
  return scan_selections(settings, cutoff, scope_counts, histogram);
}

}  // namespace exactsplit
