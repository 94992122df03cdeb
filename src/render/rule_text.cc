#include "render/rule_text.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <locale>

#include "common/canonical_json.h"

namespace exactsplit {

std::string format_name(std::string_view name) {
  const auto is_plain = [](char character) {
    return std::isalnum(character, std::locale::classic()) || character == '_' || character == '.' || character == '-';
  };
  return !name.empty() && std::ranges::all_of(name, is_plain) ? std::string(name) : fmt::format("{:?}", name);
}

std::string describe_branch(const PolicySplit& split, bool is_left) {
  const std::string feature = format_name(split.feature);
  const char* suffix = split.missing_goes_left == is_left ? " or missing" : "";
  if (split.category) return fmt::format("{} {} {:?}{}", feature, is_left ? "==" : "!=", *split.category, suffix);
  if (split.threshold == HUGE_VAL && !split.missing_goes_left) {
    return feature + (is_left ? " is not missing" : " is missing");
  }
  return fmt::format("{} {} {}{}", feature, is_left ? "<=" : ">", format_number(split.threshold), suffix);
}

std::vector<std::string> describe_path(const Policy& policy, uint32_t node_id) {
  std::vector<std::string> conditions;
  for (uint32_t id = node_id; id > 1; id /= 2) {
    conditions.push_back(describe_branch(policy.find_node(id / 2)->split.value(), id % 2 == 0));
  }
  std::ranges::reverse(conditions);
  return conditions;
}

std::string describe_selection(const CutoffSettings& settings, const PolicyCutoff& cutoff) {
  if (cutoff.status != CutoffStatus::kSelected) return fmt::format("no rows ({})", get_name(cutoff.status));
  if (!cutoff.threshold) return format_name(settings.score) + " is not missing";
  return fmt::format("{} {} {}", format_name(settings.score),
                     settings.select == Selection::kAbove ? ">" : "<=", format_number(*cutoff.threshold));
}

std::string describe_filter(const std::vector<FilterCondition>& filter) {
  std::vector<std::string> comparisons;
  comparisons.reserve(filter.size());
  for (const FilterCondition& condition : filter) {
    comparisons.push_back(
        fmt::format("{} {} {}", format_name(condition.column), get_name(condition.comparison),
                    condition.is_numeric ? format_number(condition.number) : fmt::format("{:?}", condition.text)));
  }
  return fmt::to_string(fmt::join(comparisons, " and "));
}

}  // namespace exactsplit
