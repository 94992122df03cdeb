#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/column_type.h"

namespace exactsplit {

struct NumberFormat;
struct Settings;

// The lower-case texts that are missing in any numeric column, besides SAS's and Stata's ".a" to ".z".
inline constexpr auto kMissingNumberTexts =
    std::to_array<std::string_view>({"", "na", "nan", "null", "n/a", ".", "\\n", "none", "<na>", "?", "._", "#n/a",
                                     "#div/0!", "#name?", "#null!", "#num!", "#ref!", "#value!"});

// How the result format, missing_values and types affect the cells of one column. The defaults are the rules of
// format 1.
struct CellRules {
  ColumnType type;
  bool normalizes_categories = false;
  bool keeps_decimal_digits = false;            // Whether a Parquet decimal becomes text as in format_decimal_text.
  bool checks_missing_spellings = false;        // Whether a category with an ambiguous number is refused.
  bool reads_exported_dates = false;            // Whether reader_rules::kExportedDates applies.
  const NumberFormat* number_format = nullptr;  // If set, a category in this format is missing by its value.
  std::span<const std::string> missing_texts;   // Normalized, in byte order.
  // The float64 of each of missing_texts that spells a number, and its nearest float32 if finite. Strictly ascending.
  std::vector<double> missing_numbers;
  std::vector<std::string_view> non_numeric_missing_texts;  // The other missing_texts.

  // Returns the category of the trimmed `text`, without regard to missing_texts.
  [[nodiscard]] std::string normalize_category(std::string_view text) const;
  [[nodiscard]] bool is_missing_text(std::string_view text) const;
  // Returns whether `text` is not a missing text, but has a fraction and equals a missing number, as 9.90 does 9.9.
  [[nodiscard]] bool is_respelled_missing_number(std::string_view text) const;
  // Returns whether `text` is not a missing text, but spells the interval of one, as (0.0, 5.0] does (0, 5].
  [[nodiscard]] bool is_respelled_missing_interval(std::string_view text) const;
  // Returns missing_texts, or nothing if missing_numbers suffice for a numeric column.
  [[nodiscard]] std::span<const std::string> get_texts_to_match() const;
};

// Returns the nearest float64 of numeric text. Booleans, NaN and the empty text spell no number.
std::optional<double> parse_spelled_number(std::string_view text);

// `settings` must outlive the result.
CellRules create_cell_rules(const Settings& settings, std::string_view column_name);

}  // namespace exactsplit
