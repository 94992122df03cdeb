#include "input/cells/formatted_number.h"

#include <algorithm>
#include <array>

#include "input/cells/value_text.h"
#include "model/text.h"

namespace exactsplit {
namespace {

constexpr std::array<std::string_view, 3> kSpaces = {" ", "\u00A0", "\u202F"};
constexpr auto kCommonSymbols = std::to_array<std::string_view>(
    {"%", "R$", "US$", "$", "€", "£", "¥", "₹", "₩", "kr", "zł", "USD", "EUR", "GBP", "CHF"});

bool remove_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

// Removes each of `affixes` at most once from each end.
template <typename Affixes>
void remove_affixes(std::string_view& text, const Affixes& affixes) {
  for (const std::string_view affix : affixes) {
    remove_prefix(text, affix);
    if (text.ends_with(affix)) text.remove_suffix(affix.size());
  }
}

void remove_symbols(std::string_view& text, const NumberFormat& format) {
  remove_affixes(text, format.symbols);
  remove_affixes(text, kSpaces);
  text = trim_text(text);
}

// Returns whether the sign is negative. Accounting formats put a negative number in parentheses, or the sign last.
bool remove_sign(std::string_view& text) {
  if (text.starts_with('(') && text.ends_with(')')) {
    text = text.substr(1, text.size() - 2);
    return true;
  }
  if (text.ends_with('-')) {
    text.remove_suffix(1);
    return true;
  }
  return !remove_prefix(text, "+") && (remove_prefix(text, "-") || remove_prefix(text, "\u2212"));
}

bool remove_thousands_separator(std::string_view& text, char separator) {
  if (separator != ' ') return remove_prefix(text, {&separator, 1});
  return std::ranges::any_of(kSpaces, [&](std::string_view space) { return remove_prefix(text, space); });
}

// Moves the leading digits of `text` to `destination`, and returns their number.
size_t move_digits(std::string_view& text, std::string& destination) {
  size_t count = 0;
  while (count < text.size() && text[count] >= '0' && text[count] <= '9') ++count;
  destination += text.substr(0, count);
  text.remove_prefix(count);
  return count;
}

// Returns whether the groups are valid. The last has 3 digits, and inner ones 3 or, as in India, 2.
bool move_digit_groups(std::string_view& text, std::optional<char> separator, std::string& destination) {
  const bool has_leading_zero = text.starts_with('0');
  size_t group_size = move_digits(text, destination);
  if (!separator || !remove_thousands_separator(text, *separator)) return true;
  if (group_size == 0 || group_size > 3 || has_leading_zero) return false;
  do {
    group_size = move_digits(text, destination);
  } while ((group_size == 2 || group_size == 3) && remove_thousands_separator(text, *separator));
  return group_size == 3;
}

}  // namespace

std::optional<std::string> remove_number_formatting(std::string_view text, const NumberFormat& format) {
  if (format.symbols.empty() && !format.thousands_separator) return std::nullopt;
  text = trim_text(text);
  remove_symbols(text, format);
  std::string number = remove_sign(text) ? "-" : "";
  remove_symbols(text, format);
  if (!move_digit_groups(text, format.thousands_separator, number)) return std::nullopt;
  if (remove_prefix(text, {&format.decimal_separator, 1})) {
    number += format.decimal_separator;
    if (move_digits(text, number) == 0) return std::nullopt;
  }
  if (!text.empty() || number.empty() || number == "-") return std::nullopt;
  return number;
}

bool is_accounting_zero(std::string_view text, const NumberFormat& format) {
  text = trim_text(text);
  const size_t formatted_size = text.size();
  remove_affixes(text, format.symbols);
  if (text.size() == formatted_size) return false;
  remove_symbols(text, {});
  return text == "-";
}

std::optional<double> parse_formatted_number(std::string_view text, const NumberFormat& format) {
  if (const std::optional<double> number = parse_number(text, format.decimal_separator)) return number;
  const std::optional<std::string> plain_text = remove_number_formatting(text, format);
  return plain_text ? parse_number(*plain_text, format.decimal_separator) : std::nullopt;
}

std::optional<Rational> parse_exact_number(std::string_view text, const NumberFormat& format) {
  const bool is_plain = parse_number(text) || parse_number(text, format.decimal_separator);
  std::string plain_text =
      remove_number_formatting(text, format).value_or(is_plain ? convert_to_lower_case(trim_text(text)) : "");
  if (plain_text == "true" || plain_text == "false") return Rational(plain_text == "true" ? 1 : 0);
  std::ranges::replace(plain_text, ',', '.');
  return plain_text.empty() ? std::nullopt : parse_rational(plain_text);
}

bool is_zero_padded_integer(std::string_view text) {
  // "000" is also how a quantity such as a score spells 0.
  return text.starts_with('0') && text.find_first_not_of('0') != std::string_view::npos &&
         text.find_first_not_of("0123456789") == std::string_view::npos;
}

std::optional<NumberFormat> suggest_number_format(std::span<const std::string> texts) {
  std::vector<std::string> symbols;
  for (const std::string_view symbol : kCommonSymbols) {
    if (std::ranges::any_of(texts, [&](const std::string& text) { return text.find(symbol) != std::string::npos; }))
      symbols.emplace_back(symbol);
  }
  for (NumberFormat format : {NumberFormat{'.'}, {'.', ','}, {','}, {',', '.'}, {',', ' '}, {'.', ' '}, {'.', '\''}}) {
    format.symbols = symbols;
    const auto is_number = [&](const std::string& text) {
      return parse_formatted_number(text, format) || is_accounting_zero(text, format);
    };
    if (std::ranges::all_of(texts, is_number)) return format;
  }
  return std::nullopt;
}

}  // namespace exactsplit
