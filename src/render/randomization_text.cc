#include "render/randomization_text.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>

#include "render/rule_text.h"

namespace exactsplit {
namespace {

std::string format_column_names(const std::vector<std::string>& names) {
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
  if (result.contains("/roles/propensity_column"_json_pointer)) text += " with the logged propensities";
  text += ", which no check can prove.";
  if (result.contains("subject_column")) {
    text += fmt::format(" Rows with the same {} may be dependent, so every variance is multiplied by {}.",
                        format_name(result.value("subject_column", "")), result.at("design_effect").get<double>());
  }
  std::vector<std::string> names = result.at("checked_columns");
  // A reader expects the features to be checked, so the other columns are named first.
  std::ranges::stable_partition(
      names, [&](const std::string& name) { return !std::ranges::binary_search(settings.features, name); });
  if (!names.empty()) text += fmt::format(" No confounding was found in {}.", format_column_names(names));
  // A worker of release 0.5.0 or earlier omits this member, and checks other columns only in part.
  const auto excluded_names = result.value("excluded_columns", std::vector<std::string>());
  if (excluded_names.empty()) return text;
  return fmt::format("{} Declared as recorded after the treatment, and not checked: {}.", text,
                     format_column_names(excluded_names));
}

std::optional<std::string> describe_omitted_calibration(const nlohmann::json& document) {
  const auto count = document.value("uncalibrated_stratum_count", uint64_t{0});
  if (count == 0) return std::nullopt;
  return fmt::format(
      "The calibration test omitted propensities that imply more rows than the input has, as if a logged treatment had "
      "been removed (uncalibrated_stratum_count={}).",
      count);
}

std::optional<std::string> describe_omitted_checks(const nlohmann::json& result) {
  if (result.at("check_balance") == false) return "The rows were not checked for confounding.";
  std::optional<std::string> calibration = describe_omitted_calibration(result);
  if (result.at("unchecked_columns").empty()) return calibration;
  return fmt::format("A file lacks these columns, or has an unsupported type, so they were not checked: {}.{}",
                     format_column_names(result.at("unchecked_columns")), calibration ? " " + *calibration : "");
}

}  // namespace exactsplit
