#include "cli/feature_selection.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>

#include "common/canonical_json.h"
#include "common/error.h"
#include "render/rule_text.h"

namespace exactsplit {
namespace {

// Far enough below the limit of a job, 65,534, for the error of the estimated count.
constexpr uint64_t kMaxCategoryCount = 32768;
// With fewer distinct values, a column such as region_id holds categories.
constexpr uint64_t kMinIdentifierCount = 256;
// Unique integers that fill this much of their range are serial numbers.
constexpr double kMinSerialDensity = 0.25;
constexpr double kMinHashMagnitude = 1e15;

bool has_identifier_name(const std::string& name) {
  static const std::regex pattern("((^|[^A-Za-z])(id|ID|key|Key|KEY)|(^|[^A-Z])(Id|ID))$");
  return std::regex_search(name, pattern);
}

// One column of the result of a "profile" job.
struct ColumnStatistics {
  std::string name;
  uint64_t number_count = 0;
  uint64_t fraction_count = 0;
  uint64_t text_count = 0;
  uint64_t invalid_text_count = 0;
  uint64_t distinct_count = 0;
  bool appears_unique = false;
  std::string minimum;
  std::string maximum;

  [[nodiscard]] bool has_only_integers() const { return text_count == 0 && fraction_count == 0; }

  [[nodiscard]] bool is_integer_identifier() const {
    if (!has_only_integers()) return false;
    if (has_identifier_name(name)) return appears_unique || distinct_count >= kMinIdentifierCount;
    const double range = parse_formatted_number(maximum) - parse_formatted_number(minimum);
    return parse_formatted_number(maximum) >= kMinHashMagnitude ||
           (appears_unique && number_count > 1 && number_count >= kMinSerialDensity * range);
  }

  // Returns the empty string for a usable column.
  [[nodiscard]] std::string find_skip_reason(uint64_t row_count, bool is_categorical) const {
    const uint64_t value_count = number_count + text_count;
    if (value_count == 0) return "every value is missing";
    if (invalid_text_count > 0) return "its text is not UTF-8";
    if (distinct_count == 1 && value_count == row_count) return "it is constant";
    if (is_integer_identifier()) return "it resembles an identifier";
    const bool has_too_many_categories =
        distinct_count > kMaxCategoryCount ||
        distinct_count > std::max(value_count / 2, std::min(row_count / 2, kMinIdentifierCount));
    if (!is_categorical || !has_too_many_categories) return "";
    if (text_count > 0 && text_count < number_count) {
      return fmt::format("{} of its {} values are not numbers", text_count, value_count);
    }
    return fmt::format("it resembles an identifier, with about {} distinct values", distinct_count);
  }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ColumnStatistics, name, number_count, fraction_count, text_count, invalid_text_count,
                                   distinct_count, appears_unique, minimum, maximum)

}  // namespace

FeatureSelection::FeatureSelection(const nlohmann::json& description, const std::set<std::string>& reserved,
                                   const std::vector<std::string>& excluded,
                                   const std::vector<std::string>& categorical)
    : requested_categorical_(categorical.begin(), categorical.end()) {
  std::set<std::string> absent_names = requested_categorical_;
  absent_names.insert(excluded.begin(), excluded.end());
  for (const nlohmann::json& column : description.at("columns")) {
    const std::string name = column.at("name");
    absent_names.erase(name);
    if (reserved.contains(name)) continue;
    if (std::ranges::count(excluded, name) > 0) {
      skip_reasons_[name] = "--exclude or an equality in the filter names it";
    } else if (name.empty()) {
      skip_reasons_[name] = "it has no name";
    } else if (column.at("type") == "unsupported") {
      skip_reasons_[name] = "its type is unsupported";
    } else if (column.at("file_count") != description.at("file_count")) {
      skip_reasons_[name] = "a file lacks it or has it twice";
    } else {
      candidates_.push_back(name);
      if (column.at("type") == "text") text_columns_.insert(name);
    }
  }
  if (!absent_names.empty())
    throw_refused("the input has no column {}; names are case-sensitive", quote_text(*absent_names.begin()));
}

void FeatureSelection::add_features(const nlohmann::json& profile, nlohmann::ordered_json& job) {
  for (const ColumnStatistics& column : profile.at("columns").get<std::vector<ColumnStatistics>>()) {
    const bool is_requested = requested_categorical_.contains(column.name);
    const bool has_codes = column.has_only_integers() && column.distinct_count < kMinIdentifierCount &&
                           (text_columns_.contains(column.name) || has_identifier_name(column.name));
    const bool is_categorical = is_requested || has_codes || column.text_count > 0;
    const std::string reason = is_requested ? "" : column.find_skip_reason(profile.at("row_count"), is_categorical);
    if (!reason.empty()) {
      skip_reasons_[column.name] = reason;
      continue;
    }
    job["features"].push_back(column.name);
    if (is_categorical) job["categorical"].push_back(column.name);
  }
}

std::string FeatureSelection::describe_skipped_columns() const {
  std::string text;
  for (const auto& [name, reason] : skip_reasons_) text += fmt::format("skipped {}: {}\n", format_name(name), reason);
  return text;
}

}  // namespace exactsplit
