#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "model/policy.h"

// A null token is a text that databases, R, pandas or spreadsheets write for a null. It is an ordinary category unless
// missing_values lists it, so a change of the writer can move rows across a categorical split. Thread-safe.
namespace exactsplit {

inline constexpr auto kNullTokens =
    std::to_array<std::string_view>({"\\N", "NULL", "null", "NA", "N/A", "n/a", "<NA>", "#N/A", "NaN", "nan", "None"});

// The cells that go right at a categorical split, but would go left if their null were written in another way.
struct AmbiguousNulls {
  bool includes_missing_cells = false;
  bool includes_null_tokens = false;  // Those of list_unknown_null_tokens.
};

AmbiguousNulls find_ambiguous_nulls(const PolicySplit& split);

// Returns the null tokens that are the category of no split on `feature`. Takes O(nodes) time.
std::vector<std::string_view> list_unknown_null_tokens(const Policy& policy, std::string_view feature);

}  // namespace exactsplit
