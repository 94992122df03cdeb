#include "model/null_tokens.h"

#include <algorithm>

namespace exactsplit {

AmbiguousNulls find_ambiguous_nulls(const PolicySplit& split) {
  const bool has_token_category = split.category && std::ranges::count(kNullTokens, *split.category) > 0;
  return {.includes_missing_cells = has_token_category && !split.missing_goes_left,
          .includes_null_tokens = has_token_category || split.missing_goes_left};
}

std::vector<std::string_view> list_unknown_null_tokens(const Policy& policy, std::string_view feature) {
  std::vector<std::string_view> tokens(kNullTokens.begin(), kNullTokens.end());
  for (const PolicyNode& node : policy.nodes) {
    if (node.split && node.split->category && node.split->feature == feature) std::erase(tokens, *node.split->category);
  }
  return tokens;
}

}  // namespace exactsplit
