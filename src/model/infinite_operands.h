#pragma once

#include <optional>
#include <string_view>

// JSON has no infinite number, so a filter spells one as a string. Thread-safe.
namespace exactsplit {

struct Settings;

// Returns the value of a text that matches [+-]?(inf|infinity) in any case, after it is trimmed.
std::optional<double> parse_infinity(std::string_view text);

// Makes each ordering of an undeclared column by such a string numeric. An equality stays as it is, because a category
// may have that name.
void convert_infinite_bounds(Settings& settings);

}  // namespace exactsplit
