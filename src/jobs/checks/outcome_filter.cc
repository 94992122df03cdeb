#include "jobs/checks/outcome_filter.h"

#include "common/canonical_json.h"
#include "common/error.h"
#include "model/text.h"
#include "scoring/class_counts.h"

namespace exactsplit {

void check_outcome_filter(const Settings& settings, CountSpan counts, std::string_view option) {
  const bool has_both_labels = count_positives(counts) > 0 && count_positives(counts) < count_rows(counts);
  if (!settings.has_outcome() && has_both_labels) return;
  for (const FilterCondition& condition : settings.filter) {
    // The names in a CSV header are trimmed.
    if (trim_text(condition.column) != trim_text(settings.label.column)) continue;
    throw_invalid_input(
        "cannot estimate uplift: the filter selects rows by their {} in column {}, so they are not randomized; remove "
        "that condition{} ({} skips this check)",
        settings.has_outcome() ? "outcome" : "label", quote_text(condition.column),
        settings.has_outcome() ? ", and instead replace missing amounts or cap extreme ones in the input" : "", option);
  }
}

}  // namespace exactsplit
