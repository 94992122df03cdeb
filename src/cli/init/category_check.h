#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/column_type.h"

namespace exactsplit {

class ClusterClient;

// What the categories of a job's columns show about the declarations that it needs.
struct CategoryFindings {
  // By column. `evaluate` and `apply` would stop at these, unless missing_values lists them.
  std::map<std::string, std::vector<std::string>> null_tokens;
  // The undeclared columns with both a fraction such as 1.1 and a text such as 1.2.1. A batch without such a text may
  // be stored as floats, in which 1.10 is 1.1, and only the type text refuses that. Omits those whose rows or
  // categories the type would change.
  std::vector<std::string> text_columns;
};

// Throws kRefused, with `alternative` as a remedy, if two of `values` may be spellings of one value.
void check_distinct_spellings(std::span<const std::string> values, std::string_view column_description,
                              std::string_view alternative, TypeKind type = TypeKind::kUndeclared);

// Reads the strata and the categorical features of `job` as `run` would. Throws kRefused if `run` would refuse them,
// or, if `checks_spellings`, for two spellings of a category, at which `evaluate` and `apply` would stop.
CategoryFindings check_categories(ClusterClient& client, nlohmann::json job, bool checks_spellings);

}  // namespace exactsplit
