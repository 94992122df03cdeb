#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "model/policy.h"
#include "render/sql_dialect.h"

namespace exactsplit {

// A missing category is refused only if sampling noise explains it with at most this probability.
inline constexpr double kMaxFalseRefusalProbability = 1e-4;

// Returns a scalar subquery that is true, or fails as check_category_matches (jobs/apply/drift_check.h) does. It reads
// the relation `rows`, with the column exactsplit_leaf and the expression `stratum`. `get_text_column` returns the
// column of `rows` with a feature's text. Returns the empty string if `policy` has no categorical split.
std::string format_sql_category_check(const SqlDialect& dialect, const Policy& policy, std::string_view rows,
                                      std::string_view stratum,
                                      const std::function<std::string(const std::string&)>& get_text_column);

}  // namespace exactsplit
