#include "scoring/randomization/outcome_levels.h"

namespace exactsplit {

ClassCounts OutcomeLevels::convert_to_classes(CountSpan level_counts) const {
  ClassCounts counts(count_classes(level_counts.size() / values.size()));
  for (size_t index = 0; index < level_counts.size(); ++index) {
    const size_t label = index % values.size() == 0 ? kNegativeLabel : kPositiveLabel;
    counts[get_class_index(index / values.size(), label)] += level_counts[index];
  }
  return counts;
}

Totals OutcomeLevels::convert_to_totals(CountSpan level_counts) const {
  Totals totals{convert_to_classes(level_counts), SumVector(level_counts.size() / values.size())};
  for (size_t index = 0; index < level_counts.size(); ++index) {
    const Int128 row_count = level_counts[index];
    const Int128 value = values[index % values.size()];
    totals.sums[index / values.size()] +=
        {row_count, row_count, row_count * value, row_count * value, row_count * value * value};
  }
  return totals;
}

}  // namespace exactsplit
