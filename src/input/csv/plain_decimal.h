#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace exactsplit {

// One column's fields in consecutive records.
struct CsvFields {
  std::string_view text;
  const uint32_t* offsets = nullptr;  // Field i is [offsets[i * stride], offsets[i * stride + 1] - 1) of the text.
  size_t stride = 0;
  size_t count = 0;

  [[nodiscard]] std::string_view get_field(size_t index) const {
    return {text.data() + offsets[index * stride], text.data() + (offsets[index * stride + 1] - 1)};
  }
};

// Converts fields of the usual form, [-]DIGITS[.DIGITS] with at most 19 significant digits and 24 characters, one in
// each SIMD lane. Sets each of the fields.count `numbers` to the result of parse_number, or else to NaN, and then the
// caller must parse that field.
void parse_plain_decimals(const CsvFields& fields, char decimal_separator, std::span<double> numbers);

}  // namespace exactsplit
