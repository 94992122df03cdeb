#pragma once

#include <vector>

#include "cli/command_line.h"
#include "model/settings.h"

namespace exactsplit {

// The flags --training-filter and --no-filter. A policy's filter may define who is eligible or only which rows trained
// it, so a command that makes decisions has no default.
struct TrainingFilterOptions {
  bool reuses_filter = false;
  bool omits_filter = false;

  void add_options(CommandLine command);
  // Throws kRefused if both flags are given, or if neither is and there are `training_conditions`.
  void check_choice(const std::vector<FilterCondition>& training_conditions) const;
};

}  // namespace exactsplit
