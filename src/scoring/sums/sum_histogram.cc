#include "scoring/sums/sum_histogram.h"

#include <algorithm>
#include <numeric>

#include "common/error.h"
#include "scoring/class_counts.h"

namespace exactsplit {

uint64_t SumHistogram::add_bins(uint32_t begin, uint32_t end, Totals& totals) const {
  uint64_t row_count = 0;
  for (uint32_t treatment = 0; treatment < get_treatment_count(); ++treatment) {
    visit_treatment(treatment, [&]<typename Cell>(const auto* negatives, const auto* positives, const Cell* cells) {
      const uint64_t negative_count = std::accumulate(negatives + begin, negatives + end, uint64_t{0});
      const uint64_t positive_count = std::accumulate(positives + begin, positives + end, uint64_t{0});
      Cell sums;
      for (uint32_t bin = begin; bin < end; ++bin) sums += cells[bin];
      totals.counts[get_class_index(treatment, kNegativeLabel)] += negative_count;
      totals.counts[get_class_index(treatment, kPositiveLabel)] += positive_count;
      totals.sums[treatment] += expand_cell(sums, negative_count + positive_count);
      row_count += negative_count + positive_count;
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
