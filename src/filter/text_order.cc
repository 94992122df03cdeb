#include "filter/text_order.h"

#include <algorithm>

#include "input/cells/formatted_number.h"
#include "input/cells/value_text.h"
#include "model/text.h"

namespace exactsplit {
namespace {

bool is_digit(char character) { return character >= '0' && character <= '9'; }

bool is_letter(char character) {
  return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z');
}

// Replaces each run of digits with one zero.
std::string mask_integers(std::string text) {
  std::ranges::replace_if(text, is_digit, '0');
  const auto are_zeros = [](char first, char second) { return first == '0' && second == '0'; };
  text.erase(std::ranges::unique(text, are_zeros).begin(), text.end());
  return text;
}

std::optional<std::tuple<double, double, std::string>> parse_interval_key(std::string_view text) {
  const auto bounds = split_interval_bounds(text);
  if (!bounds) return std::nullopt;
  const auto [lower, upper] = *bounds;
  return std::tuple(parse_number(lower.empty() ? "-inf" : lower).value(),
                    parse_number(upper.empty() ? "inf" : upper).value(), shorten_interval_bounds(text));
}

}  // namespace

std::optional<std::partial_ordering> compare_intervals(std::string_view first, std::string_view second) {
  const auto first_key = parse_interval_key(first);
  const auto second_key = parse_interval_key(second);
  return first_key && second_key ? std::optional(*first_key <=> *second_key) : std::nullopt;
}

TextOrderCheck::TextOrderCheck(std::string operand)
    : operand_(std::move(operand)),
      operand_pattern_(mask_integers(operand_)),
      is_formatted_number_(std::ranges::any_of(operand_, is_digit) && suggest_number_format({&operand_, 1})),
      resembles_number_(std::ranges::find_if(operand_, is_digit) < std::ranges::find_if(operand_, is_letter) &&
                        !split_interval_bounds(operand_)) {}

bool TextOrderCheck::has_other_notation(const std::string& cell) const {
  return resembles_number_ && parse_number(cell);
}

bool TextOrderCheck::is_misleading(const std::string& cell) const {
  if (is_formatted_number_) return !cell.empty();
  const auto [cell_position, operand_position] = std::ranges::mismatch(cell, operand_);
  const auto cell_digit_count = std::find_if_not(cell_position, cell.end(), is_digit) - cell_position;
  const auto operand_digit_count = std::find_if_not(operand_position, operand_.end(), is_digit) - operand_position;
  if (cell_digit_count == operand_digit_count || (cell_digit_count < operand_digit_count) == (cell < operand_))
    return false;
  // The digits of a fraction are in byte order.
  const auto prefix_end = std::find_if_not(std::make_reverse_iterator(cell_position), cell.rend(), is_digit);
  return (prefix_end == cell.rend() || *prefix_end != '.') && mask_integers(cell) == operand_pattern_;
}

}  // namespace exactsplit
