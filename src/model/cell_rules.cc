#include "model/cell_rules.h"

#include <fast_float/fast_float.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "model/settings.h"
#include "model/text.h"

namespace exactsplit {
std::optional<double> parse_spelled_number(std::string_view text) {
  constexpr auto kFormat = fast_float::chars_format::general | fast_float::chars_format::allow_leading_plus;
  double number = NAN;
  const char* begin = text.data();
  const char* end = begin + text.size();
  // An overflow or underflow sets an error code, but also the nearest value.
  if (fast_float::from_chars(begin, end, number, kFormat).ptr != end || std::isnan(number)) return std::nullopt;
  return number;
}

std::string CellRules::normalize_category(std::string_view text) const {
  return normalizes_categories ? normalize_class_text(text) : std::string(text);
}

bool CellRules::is_missing_text(std::string_view text) const {
  return !missing_texts.empty() && std::ranges::binary_search(missing_texts, normalize_class_text(text));
}

bool CellRules::is_respelled_missing_number(std::string_view text) const {
  if (missing_numbers.empty() || text.find('.') == std::string_view::npos || is_missing_text(text)) return false;
  const std::optional<double> number = parse_spelled_number(text);
  return number && std::ranges::binary_search(missing_numbers, *number) &&
         std::ranges::any_of(missing_texts,
                             [&](const std::string& entry) { return parse_spelled_number(entry) == number; });
}

bool CellRules::is_respelled_missing_interval(std::string_view text) const {
  if (non_numeric_missing_texts.empty() || !is_interval(text) || is_missing_text(text)) return false;
  return std::ranges::count(non_numeric_missing_texts, shorten_interval_bounds(text), shorten_interval_bounds) > 0;
}

std::span<const std::string> CellRules::get_texts_to_match() const {
  return non_numeric_missing_texts.empty() ? std::span<const std::string>() : missing_texts;
}

CellRules create_cell_rules(const Settings& settings, std::string_view column_name) {
  const ColumnType& type = settings.get_type(column_name);
  CellRules rules{
      .type = type,
      .normalizes_categories = settings.format >= 2 && (type.kind != TypeKind::kText || type.is_added_to_policy),
      .missing_texts = settings.get_missing_values(column_name)};
  std::set<double> numbers;
  for (const std::string& text : rules.missing_texts) {
    if (const std::optional<double> number = parse_spelled_number(text)) {
      numbers.insert(*number);
      if (const auto float32 = static_cast<float>(*number); std::isfinite(float32)) numbers.insert(float32);
    } else {
      rules.non_numeric_missing_texts.push_back(text);
    }
  }
  rules.missing_numbers.assign(numbers.begin(), numbers.end());
  return rules;
}

}  // namespace exactsplit
