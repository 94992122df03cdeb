#pragma once

#include <gmpxx.h>

#include <optional>
#include <string>
#include <string_view>

namespace exactsplit {

// Always in canonical form: reduced, with a positive denominator.
using Rational = mpq_class;

// Parses an integer, a decimal ("-0.45", "3e-2") or a fraction ("3/100"). Returns nullopt for other text, a zero
// denominator, more than 1,000 characters or an exponent of more than four digits.
std::optional<Rational> parse_rational(std::string_view text);

// Returns "-9/20", or "300" if the denominator is 1.
std::string format_rational(const Rational& value);

// Returns the nearest float64, with ties to even.
double round_to_double(const Rational& value);

}  // namespace exactsplit
