#include "model/category_spelling.h"

#include <algorithm>
#include <cmath>

#include "common/canonical_json.h"
#include "model/cell_rules.h"
#include "model/text.h"

namespace exactsplit {
namespace {

std::string fold_text(std::string text) {
  constexpr double kMinLongInteger = 1e15;
  if (text == "true" || text == "yes") return "true";
  if (text == "false" || text == "no") return "false";
  const double number = parse_spelled_number(text).value_or(NAN);
  if (!std::isfinite(number)) {
    std::ranges::replace(text, ' ', '+');  // Iceberg encodes a space in a directory name as '+'.
    return text;
  }
  if (number == 1 || number == 0) return number == 1 ? "true" : "false";
  const bool is_long_integer =
      std::abs(number) >= kMinLongInteger && text.find_first_not_of("-0123456789") == std::string::npos;
  return is_long_integer ? text.erase(0, text.find_first_not_of('0')) : format_number(number);
}

std::string find_alias(const std::string& text) {
  if (text == "t" || text == "y" || text == "on") return "true";
  if (text == "f" || text == "n" || text == "off") return "false";
  const double number = parse_spelled_number(text).value_or(NAN);
  if (!std::isfinite(number)) return text;
  return format_number(number == std::trunc(number) ? number : static_cast<float>(number));
}

}  // namespace

CategorySpelling::CategorySpelling(std::string_view text)
    : folded_text(fold_text(convert_to_lower_case(text))), alias(find_alias(folded_text)) {}

}  // namespace exactsplit
