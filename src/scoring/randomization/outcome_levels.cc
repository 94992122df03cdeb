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
    totals.sums[index / values.size()] += sum_rows(index, level_counts[index], level_counts[index]);
  }
  return totals;
}

TreatmentSums OutcomeLevels::sum_rows(size_t index, Int128 weight, Int128 squared_weight) const {
  const Int128 value = values[index % values.size()];
  return {weight, squared_weight, weight * value, squared_weight * value, squared_weight * value * value};
}

}  // namespace exactsplit
