#include "jobs/inspect/column_statistics.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <regex>

#include "common/canonical_json.h"
#include "common/error.h"
#include "input/cells/date_text.h"
#include "input/cells/formatted_number.h"
#include "jobs/inspect/column_profile.h"
#include "model/text.h"

namespace exactsplit {
namespace {

// Far enough below the limit of a job, 65,534, for the error of the estimated count.
constexpr uint64_t kMaxCategoryCount = 32768;
// With fewer distinct values, a column such as region_id holds categories.
constexpr uint64_t kMinIdentifierCount = 256;
// Unique integers that fill this much of their range are serial numbers.
constexpr double kMinSerialDensity = 0.25;
constexpr double kMinHashMagnitude = 1e15;
// With this many distinct values for each distinct text, the texts are markers such as "never", however frequent.
constexpr uint64_t kMinValuesPerMarker = 8;
// Fewer numbers with a unit, such as "36 months" and "60 months", split as well when they are categories.
constexpr size_t kMinUnitExampleCount = 8;
// Spreadsheets number the days of 1990 to 2039 in this range.
constexpr double kFirstDayNumber = 32874;
constexpr double kLastDayNumber = 51135;
constexpr uint64_t kMinDayNumberCount = 6;
// A quantity hardly ever stays within ten years of day numbers, which is 4% on either side of its midpoint.
constexpr double kMaxUnnamedDayRange = 3653;
constexpr uint32_t kMinLeakageAccuracyPercent = 95;

// Matches the words of a column name: "applicantAge_2" is " applicant Age 2 ".
class NamePattern {
 public:
  explicit NamePattern(const char* pattern) : pattern_(pattern, std::regex::icase) {}

  [[nodiscard]] bool matches_name(const std::string& name) const {
    constexpr size_t kMaxNameBytes = 256;  // Bounds the recursion of std::regex.
    static const std::regex word("[A-Z]+(?![a-z])|[A-Z]?[a-z]+|[0-9]+");
    const std::string words =
        std::regex_replace(name.substr(0, kMaxNameBytes), word, "$& ", std::regex_constants::format_no_copy);
    return std::regex_search(" " + words, pattern_);
  }

 private:
  std::regex pattern_;
};

bool has_identifier_name(const std::string& name) {
  static const NamePattern pattern(" (id|key) $");
  return pattern.matches_name(name);
}

bool has_unit_identifier_name(const std::string& name) {
  static const NamePattern pattern(
      " (customer|cust|client|consumer|user|member|subscriber|visitor|person|patient|applicant|borrower|household"
      "|account|acct|loan) ?(id|key|no|nr|nbr|num|number|uuid|guid|hash) $|^ (id|uid|uuid|customer|user|email) $");
  return pattern.matches_name(name);
}

bool has_weight_name(const std::string& name) {
  static const NamePattern pattern(
      "(^| (samp|sample|sampling|survey|design|case|row|obs|observation|instance|class|freq|frequency|final|fnl"
      "|propensity|probability|importance|ipw)) ?(weights?|wt|wgt|wght) $|^ (ipw|iptw|[pf]weight) $");
  return pattern.matches_name(name);
}

// The names that pandas, Dask, Polars and R give to a row index.
bool has_index_name(const std::string& name) {
  static const NamePattern pattern(
      R"(^ (index|index level \d+|level 0|unnamed 0( \d+)?|null dask index|row ?(nr|num|number|names?|index)) $)");
  return pattern.matches_name(name);
}

bool has_code_name(const std::string& name) {
  static const NamePattern pattern(R"( (zip|zipcode|postcode|postal|post code|fips|naics|mcc)( code| cd| \d)? $)");
  return pattern.matches_name(name);
}

bool has_quantity_name(const std::string& name) {
  static const NamePattern pattern(
      " (amount|amt|balance|bal|income|salary|wages?|earnings|price|cost|limit|payment|principal|debt|revenue|total|"
      "count|cnt|quantity"
      R"(|qty|score|days|months|years|cents|usd|eur|gbp)( \d+)? $)");
  return pattern.matches_name(name);
}

bool has_date_name(const std::string& name) {
  static const NamePattern pattern(" (date|datetime|timestamp|(created|updated) at) $");
  static const NamePattern quantity_pattern(" (to|since|from|until|has|on|by) ");
  return pattern.matches_name(name) && !quantity_pattern.matches_name(name);
}

bool has_protected_name(const std::string& name) {
  static const NamePattern pattern(
      " (race|racial|ethnic|ethnicity|hispanic|latino|skin colou?r|sex|sexual|gender|female|male|religion|religious"
      "|nationality|national origin|country of origin|citizen|citizenship|foreign worker|marital|married|marriage"
      "|familial|pregnant|pregnancy|disability|disabled|veteran|public assistance|birth|birth(date|day|year|place)"
      "|dob|yob) ");
  static const NamePattern age_pattern(" age ");
  static const NamePattern object_pattern(
      " (account|acct|loan|credit|file|trade|tradeline|vehicle|car|property|building|business|device|email) ");
  return pattern.matches_name(name) || (age_pattern.matches_name(name) && !object_pattern.matches_name(name));
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ColumnStatistics, name, number_count, fraction_count, text_count, invalid_text_count,
                                   distinct_count, appears_unique, appears_nearly_unique, has_leading_zeros,
                                   may_be_rounded, minimum, maximum, text_examples, label_accuracy_percent, repetition)

std::vector<ColumnStatistics> parse_column_statistics(const nlohmann::json& profile) { return profile.at("columns"); }

void ColumnStatistics::remove_missing_values(const std::vector<std::string>& missing_values) {
  const bool has_all_texts = text_examples.size() < ColumnProfile::kMaxExampleCount;
  distinct_count -= std::erase_if(text_examples, [&](const std::string& text) {
    return std::ranges::count(missing_values, normalize_class_text(text)) > 0;
  });
  if (has_all_texts && text_examples.empty()) text_count = invalid_text_count;
}

std::vector<std::string> ColumnStatistics::list_formatted_numbers() const {
  std::vector<std::string> texts = text_examples;
  std::erase_if(texts, [](const std::string& text) { return !suggest_number_format({&text, 1}); });
  return texts;
}

std::string ColumnStatistics::find_unit() const {
  // Without the two decimals, a text such as "A12" is a code.
  static const std::regex currency_pattern(R"(-?([^\d\s.,'+-]+) *-?\d[\d .,]*[.,]\d\d)");
  static const std::regex suffix_pattern(R"([-+]?(?:0|[1-9]\d*)(?:\.\d+)? *([^\d\s.,+-]+))");
  if (text_examples.size() < kMinUnitExampleCount) return "";
  std::string unit;
  for (const std::string& text : text_examples) {
    std::smatch match;
    const bool has_unit =
        std::regex_match(text, match, suffix_pattern) || std::regex_match(text, match, currency_pattern);
    if (!has_unit || (!unit.empty() && match[1] != unit)) return "";
    unit = match[1];
  }
  return unit;
}

bool ColumnStatistics::is_categorical() const {
  const bool has_padded_codes = has_leading_zeros && !has_quantity_name(name);
  if (fraction_count == 0 && (has_padded_codes || has_identifier_name(name) || has_code_name(name))) return true;
  if (text_count < number_count) return false;
  if (invalid_text_count > 0) return true;
  const auto is_placeholder = [](const std::string& text) {
    return text.find_first_not_of("-*#_") == std::string::npos;
  };
  if (!find_unit().empty() || (number_count > 0 && std::ranges::all_of(text_examples, is_placeholder))) return false;
  const size_t other_text_count = text_examples.size() - list_formatted_numbers().size();
  if (2 * other_text_count < text_examples.size()) return false;
  return text_examples.size() == ColumnProfile::kMaxExampleCount ||
         distinct_count < kMinValuesPerMarker * other_text_count;
}

bool ColumnStatistics::is_integer_identifier() const {
  if (fraction_count > 0 || text_count >= number_count) return false;
  // Tested first, because such integers may differ only in digits that a float64 lacks.
  if (parse_formatted_number(maximum) >= kMinHashMagnitude) return true;
  if (has_identifier_name(name)) return appears_unique || distinct_count >= kMinIdentifierCount;
  return appears_unique && has_dense_numbers();
}

bool ColumnStatistics::has_dense_numbers() const {
  const double range = parse_formatted_number(maximum) - parse_formatted_number(minimum);
  return number_count > 1 && number_count >= kMinSerialDensity * range;
}

bool ColumnStatistics::has_dates() const {
  if (has_date_type) return true;
  if (text_count >= number_count)
    return std::cmp_greater(2 * std::ranges::count_if(text_examples, resembles_date), text_examples.size());
  static const std::regex compact_date(R"((19|20)\d\d(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])?)");
  if (has_date_name(name)) return true;
  if (is_categorical()) return false;
  if (std::regex_match(minimum, compact_date) && std::regex_match(maximum, compact_date))
    return minimum.size() > std::string_view("YYYYMM").size() || !has_quantity_name(name);
  return has_day_numbers() || has_unix_times();
}

// Seconds and milliseconds are too small to tell from quantities, so they become features and are checked as such.
bool ColumnStatistics::has_unix_times() const {
  constexpr double kUnixEpochDayNumber = 25569;
  constexpr double kMicrosecondsPerDay = 86400e6;
  return std::ranges::any_of(std::array{kMicrosecondsPerDay, 1000 * kMicrosecondsPerDay}, [this](double units_per_day) {
    return kUnixEpochDayNumber + parse_formatted_number(minimum) / units_per_day >= kFirstDayNumber &&
           kUnixEpochDayNumber + parse_formatted_number(maximum) / units_per_day <= kLastDayNumber;
  });
}

bool ColumnStatistics::is_quantity() const {
  // An identifier such as "190569044.1700144596" is read as a fraction.
  if (has_identifier_name(name) || has_unit_identifier_name(name)) return false;
  return fraction_count > 0 || has_quantity_name(name);
}

bool ColumnStatistics::has_day_numbers() const {
  static const NamePattern event_pattern(" (date|day|dt|time|start|end|at|on|[a-z]{3,}ed) $|^ (date|dt) ");
  const double first_day = parse_formatted_number(minimum);
  const double last_day = parse_formatted_number(maximum);
  if (distinct_count < kMinDayNumberCount || first_day < kFirstDayNumber || last_day > kLastDayNumber) return false;
  return !has_quantity_name(name) && (last_day - first_day <= kMaxUnnamedDayRange || event_pattern.matches_name(name));
}

bool ColumnStatistics::resembles_row_weight(uint64_t row_count, bool has_height) const {
  if (is_categorical() || parse_formatted_number(minimum) < 0) return false;
  // Rows that were sampled by their label have a few weights, and aggregated rows have counts. Both determine it.
  constexpr uint64_t kMaxClassWeightCount = 64;
  if (nearly_determines_label() && (distinct_count <= kMaxClassWeightCount || fraction_count == 0) &&
      number_count == row_count && parse_formatted_number(minimum) > 0)
    return true;
  if (!has_weight_name(name)) return false;
  // Adults in kilograms or pounds. Sampling weights have few values, or lie near 1, or span a wider range.
  constexpr double kMinBodyWeight = 25;
  constexpr double kMaxBodyWeight = 700;
  constexpr uint64_t kMinBodyWeightCount = 16;
  static const NamePattern unqualified_pattern("^ (weight|wt) $");
  const bool has_body_range =
      parse_formatted_number(minimum) >= kMinBodyWeight && parse_formatted_number(maximum) <= kMaxBodyWeight;
  const bool is_body_weight =
      unqualified_pattern.matches_name(name) && distinct_count >= kMinBodyWeightCount && (has_body_range || has_height);
  return !is_body_weight;
}

bool ColumnStatistics::may_count_rows(uint64_t row_count) const {
  return number_count == row_count && fraction_count == 0 && distinct_count > 1 && parse_formatted_number(minimum) >= 0;
}

bool ColumnStatistics::has_height_name() const {
  static const NamePattern pattern("^ (height|ht|bmi) ");
  return pattern.matches_name(name);
}

bool ColumnStatistics::is_named_unit_identifier() const { return has_unit_identifier_name(name) && !may_be_rounded; }

bool ColumnStatistics::nearly_determines_label() const { return label_accuracy_percent >= kMinLeakageAccuracyPercent; }

std::string ColumnStatistics::find_defect(uint64_t row_count) const {
  const uint64_t value_count = number_count + text_count;
  if (value_count == 0) return "every value is missing";
  return distinct_count == 1 && value_count == row_count && !is_integer_identifier() ? "it is constant" : "";
}

std::string ColumnStatistics::find_exclusion_reason(uint64_t row_count) const {
  if (has_protected_name(name)) return "its name suggests a protected attribute";
  if (has_index_name(name) && fraction_count == 0) return "it resembles a row index";
  if (has_dates()) return "it holds dates, which later rows will not repeat";
  if (is_integer_identifier()) return "it resembles an identifier";
  const uint64_t max_category_count =
      std::max((number_count + text_count) / 2, std::min(row_count / 2, kMinIdentifierCount));
  if (distinct_count > std::min(max_category_count, kMaxCategoryCount) && is_categorical())
    return fmt::format("it resembles an identifier, with about {} distinct values", distinct_count);
  if (!nearly_determines_label()) return "";
  return fmt::format(
      "it nearly determines the label (balanced accuracy {}%), so it may record the outcome; --after declares that",
      label_accuracy_percent);
}

}  // namespace exactsplit
