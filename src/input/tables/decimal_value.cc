#include "input/tables/decimal_value.h"

#include <arrow/util/decimal.h>

#include <algorithm>

#include "input/cells/decimal.h"

namespace exactsplit {

std::optional<TableValue> parse_decimal(const std::string& text, int32_t scale) {
  if (scale > arrow::Decimal128::kMaxScale) return std::nullopt;
  // Bounds the exponent, which Arrow uses as an index.
  const size_t exponent_index = text.find_first_of("eE");
  if (exponent_index != std::string::npos && text.size() - exponent_index > 4) return std::nullopt;
  arrow::Decimal256 value;
  int32_t precision = 0;
  int32_t text_scale = 0;
  if (!arrow::Decimal256::FromString(text, &value, &precision, &text_scale).ok() ||
      std::max(precision, text_scale) > arrow::Decimal128::kMaxPrecision)
    return std::nullopt;
  const arrow::Result<arrow::Decimal256> rescaled = value.Rescale(text_scale, scale);
  if (!rescaled.ok()) return std::nullopt;
  return format_scaled_decimal(rescaled->ToIntegerString(), scale);
}

}  // namespace exactsplit
