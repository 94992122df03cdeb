#include "scoring/sums/sum_histogram.h"

#include <algorithm>

#include "common/error.h"
#include "scoring/class_counts.h"

namespace exactsplit {

uint64_t SumHistogram::add_bins(uint32_t begin, uint32_t end, Totals& totals) const {
  uint64_t row_count = 0;
  for (uint32_t treatment = 0; treatment < get_treatment_count(); ++treatment) {
    visit_treatment(treatment, [&](const auto* negatives, const auto* positives, const auto* cells) {
      for (uint32_t bin = begin; bin < end; ++bin) {
        const uint64_t cell_row_count = uint64_t{negatives[bin]} + positives[bin];
        totals.counts[get_class_index(treatment, kNegativeLabel)] += negatives[bin];
        totals.counts[get_class_index(treatment, kPositiveLabel)] += positives[bin];
        totals.sums[treatment] += expand_cell(cells[bin], cell_row_count);
        row_count += cell_row_count;
      }
    });
  }
  return row_count;
}

Totals SumHistogram::sum_bins(uint32_t begin, uint32_t end) const {
  Totals totals = create_empty_totals();
  add_bins(begin, end, totals);
  return totals;
}

void check_sum_conservation(TotalsView bins, TotalsView node) {
  if (std::ranges::equal(bins.counts, node.counts) && std::ranges::equal(bins.sums, node.sums)) return;
  throw_internal("cannot score histogram: the counts and sums of its {} rows differ from those of the node's {}",
                 count_rows(bins.counts), count_rows(node.counts));
}

}  // namespace exactsplit
