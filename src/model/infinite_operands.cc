#include "model/infinite_operands.h"

#include "model/cell_rules.h"
#include "model/settings.h"
#include "model/text.h"

namespace exactsplit {

std::optional<double> parse_infinity(std::string_view text) {
  // A number such as 1e999 has digits.
  if (text.find_first_of("0123456789") != std::string_view::npos) return std::nullopt;
  return parse_spelled_number(trim_text(text));
}

void convert_infinite_bounds(Settings& settings) {
  for (FilterCondition& condition : settings.filter) {
    const std::optional<double> infinity = parse_infinity(condition.text);
    if (!infinity || condition.comparison == Comparison::kEqual || condition.comparison == Comparison::kNotEqual ||
        settings.get_type(condition.column).kind != TypeKind::kUndeclared)
      continue;
    condition = {.column = condition.column, .comparison = condition.comparison, .number = *infinity};
  }
}

}  // namespace exactsplit
