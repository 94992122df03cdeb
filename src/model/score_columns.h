#pragma once

#include <set>
#include <string>

#include "model/constraint_settings.h"

namespace exactsplit {

// Returns the columns that the cutoffs and the constraints count. They may be features too.
inline std::set<std::string> list_score_columns(const Settings& settings) {
  std::set<std::string> names;
  for (const CutoffSettings& cutoff : settings.cutoffs) names.insert(cutoff.score);
  for (const std::optional<std::string>& name : {get_constraint_score(settings), get_rate_column(settings)}) {
    if (name) names.insert(*name);
  }
  return names;
}

}  // namespace exactsplit
