#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

namespace exactsplit {

// Returns the RFC 8785 encoding of `document`, without a newline. Object keys are in UTF-8 byte order. Numbers must be
// integers: other numbers are written as strings, with format_number. Throws kInternal for a floating-point number or
// invalid UTF-8.
std::string encode_canonical_json(const nlohmann::json& document);

// Prints `value` as ECMAScript's Number::toString does: "0" for -0, "1e-7", "1e+21", "Infinity", "NaN".
std::string format_number(double value);

// The inverse of format_number. Throws kRefused for "NaN" and for any text that format_number does not print.
double parse_formatted_number(std::string_view text);

// Returns `text` as a JSON string literal, for messages. Invalid UTF-8 becomes U+FFFD.
std::string quote_text(std::string_view text);

}  // namespace exactsplit
