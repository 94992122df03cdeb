#include "jobs/evaluate/disjoint_filters.h"

#include <algorithm>
#include <compare>

#include "input/date_text.h"
#include "model/text.h"

namespace exactsplit {
namespace {

// Returns whether `comparison` accepts a value that has this `order` relative to the operand.
bool accepts_order(Comparison comparison, std::partial_ordering order) {
  return FilterCondition{.comparison = comparison}.accepts_number(std::is_gt(order) - std::is_lt(order));
}

std::partial_ordering compare_operands(const std::string& first, const std::string& second) {
  const std::optional<Timestamp> first_time = parse_timestamp(first);
  const std::optional<Timestamp> second_time = parse_timestamp(second);
  if (first_time && second_time) return *first_time <=> *second_time;
  return normalize_class_text(first) <=> normalize_class_text(second);
}

bool are_conditions_disjoint(const FilterCondition& first, const FilterCondition& second) {
  if (first.column != second.column || first.is_numeric != second.is_numeric) return false;
  using Order = std::partial_ordering;
  const Order order = first.is_numeric ? first.number <=> second.number : compare_operands(first.text, second.text);
  if (std::is_gt(order)) return are_conditions_disjoint(second, first);
  const auto accept_value = [&](Order first_order, Order second_order) {
    return accepts_order(first.comparison, first_order) && accepts_order(second.comparison, second_order);
  };
  if (accept_value(Order::less, Order::less) || accept_value(Order::greater, Order::greater)) return false;
  if (std::is_eq(order)) return !accept_value(order, order);
  return !accept_value(Order::equivalent, Order::less) && !accept_value(Order::greater, Order::less) &&
         !accept_value(Order::greater, Order::equivalent);
}

}  // namespace

bool are_filters_disjoint(std::span<const FilterCondition> first, std::span<const FilterCondition> second) {
  return std::ranges::find_first_of(first, second, are_conditions_disjoint) != first.end();
}

}  // namespace exactsplit
