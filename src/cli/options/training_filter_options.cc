#include "cli/options/training_filter_options.h"

#include "render/rule_text.h"

namespace exactsplit {

void TrainingFilterOptions::add_options(CommandLine command) {
  command.add_flag("--training-filter", reuses_filter, "Omit the rows that fail the filter of the policy's job");
  command.add_flag("--no-filter", omits_filter, "Keep those rows");
}

void TrainingFilterOptions::check_choice(const std::vector<FilterCondition>& training_conditions) const {
  if (reuses_filter && omits_filter) throw_refused("expected at most one of --training-filter and --no-filter");
  if (reuses_filter || omits_filter || training_conditions.empty()) return;
  throw_refused(
      "cannot determine which rows to decide: the policy was trained on rows with {}; pass --no-filter to decide the "
      "other rows too, or --training-filter to omit them",
      describe_filter(training_conditions));
}

}  // namespace exactsplit
