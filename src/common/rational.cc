#include "common/rational.h"

#include <mpfr.h>

#include <algorithm>
#include <cstdlib>

namespace exactsplit {
namespace {

constexpr size_t kMaxTextLength = 1000;
constexpr size_t kMaxExponentDigits = 4;

// Removes the first character of `text` if it is one of `characters`.
bool consume_character(std::string_view& text, std::string_view characters) {
  if (text.find_first_of(characters) != 0) return false;
  text.remove_prefix(1);
  return true;
}

int consume_sign(std::string_view& text) {
  const int sign = text.starts_with('-') ? -1 : 1;
  consume_character(text, "+-");
  return sign;
}

std::string consume_digits(std::string_view& text) {
  std::string digits(text.substr(0, text.find_first_not_of("0123456789")));
  text.remove_prefix(digits.size());
  return digits;
}

Rational convert_digits(const std::string& digits) { return {mpz_class(digits, 10)}; }

std::optional<Rational> parse_denominator(const std::string& numerator, std::string_view text) {
  const std::string denominator = consume_digits(text);
  if (numerator.empty() || !text.empty() || denominator.find_first_not_of('0') == std::string::npos) {
    return std::nullopt;
  }
  return convert_digits(numerator) / convert_digits(denominator);
}

std::optional<Rational> parse_decimal_suffix(const std::string& integer_part, std::string_view text) {
  const std::string fraction_part = consume_character(text, ".") ? consume_digits(text) : "";
  int exponent = -static_cast<int>(fraction_part.size());
  if (consume_character(text, "eE")) {
    const int sign = consume_sign(text);
    const std::string digits = consume_digits(text);
    if (digits.empty() || digits.size() > kMaxExponentDigits) return std::nullopt;
    exponent += sign * std::stoi(digits);
  }
  if (!text.empty() || (integer_part.empty() && fraction_part.empty())) return std::nullopt;
  const Rational significand = convert_digits(integer_part + fraction_part);
  mpz_class scale;
  mpz_ui_pow_ui(scale.get_mpz_t(), 10, std::abs(exponent));
  return exponent < 0 ? Rational(significand / scale) : Rational(significand * scale);
}

}  // namespace

std::optional<Rational> parse_rational(std::string_view text) {
  if (text.size() > kMaxTextLength) return std::nullopt;
  const int sign = consume_sign(text);
  const std::string digits = consume_digits(text);
  auto value = consume_character(text, "/") ? parse_denominator(digits, text) : parse_decimal_suffix(digits, text);
  if (value) *value *= sign;
  return value;
}

std::string format_rational(const Rational& value) { return value.get_str(); }

double round_to_double(const Rational& value) {
  // Rounding to odd at a higher precision first makes the second rounding exact, for subnormal results too.
  constexpr mpfr_prec_t kPrecision = 64;
  MPFR_DECL_INIT(rounded, kPrecision);
  const bool is_inexact = mpfr_set_q(rounded, value.get_mpq_t(), MPFR_RNDZ) != 0;
  if (is_inexact && mpfr_min_prec(rounded) < kPrecision) mpfr_set_q(rounded, value.get_mpq_t(), MPFR_RNDA);
  return mpfr_get_d(rounded, MPFR_RNDN);
}

}  // namespace exactsplit
