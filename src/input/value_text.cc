#include "input/value_text.h"

#include <arrow/util/string.h>
#include <arrow/util/utf8.h>
#include <fast_float/fast_float.h>

#include <limits>

#include "common/canonical_json.h"
#include "model/text.h"

namespace exactsplit {
namespace {

constexpr double kMissing = std::numeric_limits<double>::quiet_NaN();

std::optional<double> parse_keyword(std::string_view text) {
  const std::string keyword = arrow::internal::AsciiToLower(text);
  if (keyword == "na" || keyword == "n/a" || keyword == "#n/a" || keyword == "nan" || keyword == "null")
    return kMissing;
  if (keyword == "true") return 1.0;
  if (keyword == "false") return 0.0;
  return std::nullopt;
}

}  // namespace

std::optional<double> parse_number(std::string_view text, char decimal_separator) {
  text = trim_text(text);
  if (text.empty()) return kMissing;
  const fast_float::parse_options options(
      fast_float::chars_format::general | fast_float::chars_format::allow_leading_plus, decimal_separator);
  const char* end = text.data() + text.size();
  double value = 0;
  // An overflow or underflow sets an error code, but also the nearest value. "-nan" and "nan(1)" are not numeric text.
  if (fast_float::from_chars_advanced(text.data(), end, value, options).ptr == end && !std::isnan(value))
    return value + 0.0;
  return parse_keyword(text);
}

bool is_valid_utf8(std::string_view text) {
  arrow::util::InitializeUTF8();
  return arrow::util::ValidateUTF8(text);
}

std::string quote_excerpt(std::string_view text) {
  constexpr size_t kMaxExcerptBytes = 100;
  return quote_text(text.substr(0, kMaxExcerptBytes)) + (text.size() > kMaxExcerptBytes ? "..." : "");
}

}  // namespace exactsplit
