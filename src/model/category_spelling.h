#pragma once

#include <string>
#include <string_view>

namespace exactsplit {

// Returns whether the name ends in a word such as "version". In such a column, 1.1 and 1.10 are two categories.
bool is_version_column(std::string_view column_name);

// The keys by which two spellings of one category are recognized, such as a conversion between file formats or tools
// produces. sql_values.h has the same keys in SQL.
struct CategorySpelling {
  // `is_version` is the result of is_version_column.
  explicit CategorySpelling(std::string_view text, bool is_version = false);

  // Equal aliases do not suffice, because "F" and "N", or two long integers, may be categories of one column.
  [[nodiscard]] bool is_variant_of(const CategorySpelling& other) const {
    return folded_text == other.folded_text || alias == other.folded_text || folded_text == other.alias;
  }

  // Equal for 02134 and 2134.0, North and NORTH in any script, (0, 5] and (0.0,5.0], or yes, 1 and true.
  std::string folded_text;
  // The folded_text after a conversion to another type: "true" for t, y and on, the nearest float32 of a fraction, and
  // the nearest float64 of a long integer. Otherwise equal to folded_text.
  std::string alias;
};

}  // namespace exactsplit
