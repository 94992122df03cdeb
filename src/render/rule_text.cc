#include "render/rule_text.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <locale>
#include <ranges>

#include "common/canonical_json.h"

namespace exactsplit {
namespace {

constexpr const char* kMissingSuffix = " or missing";

// The zero-width joiner, U+1F000 to U+1FFFF and the tags of flags. fmt escapes some of these.
bool is_emoji_component(std::string_view character) {
  return character == "\u200d" ||
         (character.size() == 4 && (character.starts_with("\xF0\x9F") || character.starts_with("\xF3\xA0\x81")));
}

std::string quote_for_display(std::string_view text) {
  std::string content;
  for (size_t begin = 0, end = 0; begin < text.size(); begin = end) {
    end = begin + 1;
    while (end < text.size() && (text[end] & 0xC0) == 0x80) ++end;
    const std::string_view character = text.substr(begin, end - begin);
    if (character == "\"" || character == "\\" || is_emoji_component(character)) {
      content += character;
    } else {
      const std::string quoted = fmt::format("{:?}", character);
      content.append(quoted, 1, quoted.size() - 2);
    }
  }
  return text.find('"') == std::string_view::npos ? "\"" + content + "\"" : "\u201c" + content + "\u201d";
}

struct Branch {
  const PolicySplit* split;
  bool is_left;

  [[nodiscard]] bool implies_branch(const Branch& other) const {
    if (split->feature != other.split->feature) return false;
    if (split->missing_goes_left == is_left && other.split->missing_goes_left != other.is_left) return false;
    if (split->category) return is_left && other.is_left == (split->category == other.split->category);
    return is_left == other.is_left &&
           (is_left ? split->threshold <= other.split->threshold : split->threshold >= other.split->threshold);
  }
};

}  // namespace

std::string format_name(std::string_view name) {
  const auto is_plain = [](char character) {
    return std::isalnum(character, std::locale::classic()) || character == '_' || character == '.' || character == '-';
  };
  return !name.empty() && std::ranges::all_of(name, is_plain) ? std::string(name) : quote_for_display(name);
}

std::string describe_branch(const PolicySplit& split, bool is_left) {
  const std::string feature = format_name(split.feature);
  const char* suffix = split.missing_goes_left == is_left ? kMissingSuffix : "";
  if (split.category)
    return fmt::format("{} {} {}{}", feature, is_left ? "==" : "!=", quote_for_display(*split.category), suffix);
  if (split.threshold == HUGE_VAL && !split.missing_goes_left) {
    return feature + (is_left ? " is not missing" : " is missing");
  }
  return fmt::format("{} {} {}{}", feature, is_left ? "<=" : ">", format_number(split.threshold), suffix);
}

std::string format_node_id(uint32_t id, const std::optional<std::string>& stratum) {
  return stratum ? fmt::format("{}/{}", format_name(*stratum), id) : std::to_string(id);
}

std::string describe_stratum(const Settings& settings, const std::optional<std::string>& stratum) {
  if (!stratum) return "all rows";
  return format_name(settings.treatment.strata.value()) +
         (stratum->empty() ? " is missing" : " == " + quote_for_display(*stratum));
}

const PolicyNode* find_parent(const Policy& policy, const PolicyNode& node) {
  return policy.find_node(node.id / 2, node.stratum);
}

std::string describe_rule(const Policy& policy, const PolicyNode& node, const std::string& last_condition) {
  std::vector<Branch> branches;
  for (const PolicyNode* child = &node; const PolicyNode* parent = find_parent(policy, *child); child = parent) {
    const Branch branch{&parent->split.value(), child->id % 2 == 0};
    const auto implies_branch = [&](const Branch& later) { return later.implies_branch(branch); };
    if (std::ranges::none_of(branches, implies_branch)) branches.push_back(branch);
  }
  std::string text = node.stratum ? describe_stratum(policy.settings, node.stratum) : "";
  const bool is_conjunction = node.stratum || branches.size() > 1 || !last_condition.empty();
  for (const auto& [split, is_left] : std::views::reverse(branches)) {
    const std::string condition = describe_branch(*split, is_left);
    if (!text.empty()) text += " and ";
    text += is_conjunction && condition.ends_with(kMissingSuffix) ? "(" + condition + ")" : condition;
  }
  if (!last_condition.empty()) text += (text.empty() ? "" : " and ") + last_condition;
  return text.empty() ? "all rows" : text;
}

std::string describe_selection(const CutoffSettings& settings, const PolicyCutoff& cutoff) {
  if (cutoff.status != CutoffStatus::kSelected) return fmt::format("no rows ({})", get_name(cutoff.status));
  if (!cutoff.threshold) return format_name(settings.score) + " is not missing";
  return fmt::format("{} {} {}", format_name(settings.score),
                     settings.select == Selection::kAbove ? ">" : "<=", format_number(*cutoff.threshold));
}

std::string describe_rejection(CutoffSettings settings, const PolicyCutoff& cutoff) {
  settings.select = settings.select == Selection::kAbove ? Selection::kAtOrBelow : Selection::kAbove;
  return (cutoff.status == CutoffStatus::kSelected ? "" : "the cutoff selects ") + describe_selection(settings, cutoff);
}

std::string describe_filter(const std::vector<FilterCondition>& filter) {
  std::vector<std::string> comparisons;
  comparisons.reserve(filter.size());
  for (const FilterCondition& condition : filter) {
    std::vector<std::string> operands;
    for (const FilterCondition& comparison : condition.list_comparisons())
      operands.push_back(condition.is_numeric ? comparison.format_operand() : quote_for_display(comparison.text));
    comparisons.push_back(fmt::format(
        "{} {} {}", format_name(condition.column), get_name(condition.comparison),
        condition.comparison == Comparison::kIn ? fmt::format("[{}]", fmt::join(operands, ", ")) : operands.front()));
  }
  return fmt::to_string(fmt::join(comparisons, " and "));
}

}  // namespace exactsplit
