#include "render/randomization_text.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "render/rule_text.h"

namespace exactsplit {
namespace {

std::string format_columns(const std::vector<std::string>& names) {
  constexpr size_t kMaxListedNameCount = 8;
  const auto listed_names = names | std::views::take(kMaxListedNameCount) | std::views::transform(format_name);
  return fmt::format(
      "{}{}", fmt::join(listed_names, ", "),
      names.size() > kMaxListedNameCount ? fmt::format(" and {} more", names.size() - kMaxListedNameCount) : "");
}

}  // namespace

std::string describe_randomization(const nlohmann::json& result, const Settings& settings) {
  std::string text = "The estimates assume that treatments were assigned at random";
  if (settings.treatment.strata) text += " within each value of " + format_name(*settings.treatment.strata);
  text += ", which no check can prove.";
  std::vector<std::string> names = result.at("checked_columns");
  if (names.empty()) return text;
  // A reader expects the features to be checked, so the other columns are named first.
  std::ranges::stable_partition(
      names, [&](const std::string& name) { return !std::ranges::binary_search(settings.features, name); });
  return fmt::format(
      "{} No confounding was found in {}{}. Other columns were checked at most for repeated customers and ramp-ups.",
      text, format_columns(names), names.size() > 1 ? ", singly or together" : "");
}

std::optional<std::string> describe_omitted_checks(const nlohmann::json& result) {
  if (result.at("check_balance") == false) return "The rows were not checked for confounding.";
  if (result.at("unchecked_columns").empty()) return std::nullopt;
  return fmt::format("A file lacks these columns, or has an unsupported type, so they were not checked: {}.",
                     format_columns(result.at("unchecked_columns")));
}

}  // namespace exactsplit
