#pragma once

#include <compare>
#include <optional>
#include <string>

namespace exactsplit {

// Orders two numeric intervals by their lower bounds, their upper bounds, and then their texts without ".0". Returns
// nothing unless both texts are such intervals.
std::optional<std::partial_ordering> compare_intervals(std::string_view first, std::string_view second);

// Detects cells whose byte order relative to a filter's operand may not be the order that the user means. Thread-safe.
class TextOrderCheck {
 public:
  explicit TextOrderCheck(std::string operand);

  // Returns true if the operand is a formatted number such as "9%" or "1,000", or if both texts differ only in
  // integers whose numeric order is not their byte order, such as "9 months" and "10 months".
  [[nodiscard]] bool is_misleading(const std::string& cell) const;
  // Returns true if `cell` is a number, and the operand is no interval and has a digit before any letter, as "10k" and
  // "1_000" do.
  [[nodiscard]] bool has_other_notation(const std::string& cell) const;
  [[nodiscard]] bool is_formatted_number() const { return is_formatted_number_; }

 private:
  std::string operand_;
  std::string operand_pattern_;
  bool is_formatted_number_;
  bool resembles_number_;
};

}  // namespace exactsplit
