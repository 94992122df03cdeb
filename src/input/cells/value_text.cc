#include "input/cells/value_text.h"

#include <fast_float/fast_float.h>

#include <algorithm>
#include <cctype>
#include <limits>

#include "common/canonical_json.h"
#include "model/cell_rules.h"
#include "model/text.h"

namespace exactsplit {
namespace {

constexpr double kMissing = std::numeric_limits<double>::quiet_NaN();

[[gnu::noinline]] bool parse_keyword(std::string_view text, double& number) {
  constexpr size_t kMaxKeywordBytes = std::ranges::max(kMissingNumberTexts, {}, &std::string_view::size).size();
  number = kMissing;
  if (text.size() > kMaxKeywordBytes) return false;
  std::string keyword(text);
  for (char& character : keyword) character = static_cast<char>(std::tolower(static_cast<unsigned char>(character)));
  const bool is_boolean = keyword == "true" || keyword == "false";
  number = is_boolean ? static_cast<double>(keyword == "true") : kMissing;
  const bool is_letter_code = keyword.size() == 2 && keyword[0] == '.' && keyword[1] >= 'a' && keyword[1] <= 'z';
  return is_boolean || is_letter_code || std::ranges::find(kMissingNumberTexts, keyword) != kMissingNumberTexts.end();
}

}  // namespace

std::optional<double> parse_number(std::string_view text, char decimal_separator) {
  double number = 0;
  return parse_number_into(text, decimal_separator, number) ? std::optional(number) : std::nullopt;
}

// Flattening turns fast_float's options into constants.
[[gnu::flatten]] bool parse_number_into(std::string_view text, char decimal_separator, double& number) {
  text = trim_text(text);
  number = kMissing;
  if (text.empty()) return true;
  const fast_float::parse_options options(
      fast_float::chars_format::general | fast_float::chars_format::allow_leading_plus, decimal_separator);
  const char* begin = text.data();
  const char* end = begin + text.size();
  // An overflow or underflow sets an error code, but also the nearest value. "-nan" and "nan(1)" are not numeric text.
  const bool is_complete = fast_float::from_chars_advanced(begin, end, number, options).ptr == end;
  number += 0.0;
  return (is_complete && !std::isnan(number)) || parse_keyword(text, number);
}

std::string format_decimal_text(std::string digits) {
  if (digits.find('.') != std::string::npos) digits.erase(digits.find_last_not_of('0') + 1);
  if (digits.ends_with('.')) digits.pop_back();
  const size_t first_index = std::min(digits.find_first_of("123456789"), digits.size());
  const size_t digit_count = digits.size() - first_index - (digits.find('.', first_index) != std::string::npos);
  return digit_count > std::numeric_limits<double>::digits10 ? digits : format_number(parse_number(digits).value());
}

std::string quote_excerpt(std::string_view text) {
  constexpr size_t kMaxExcerptBytes = 100;
  return quote_text(text.substr(0, kMaxExcerptBytes)) + (text.size() > kMaxExcerptBytes ? "..." : "");
}

}  // namespace exactsplit
