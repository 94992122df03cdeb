#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "jobs/inspect/repetition_sample.h"

namespace exactsplit {

// One column of the result of a "profile" job, and what its name and values suggest to `init`. No check of a job
// depends on that.
struct ColumnStatistics {
  std::string name;
  uint64_t number_count = 0;
  uint64_t fraction_count = 0;
  uint64_t text_count = 0;
  uint64_t invalid_text_count = 0;
  uint64_t distinct_count = 0;
  bool appears_unique = false;
  bool appears_nearly_unique = false;
  bool has_leading_zeros = false;
  bool may_be_rounded = false;  // Whether distinct integers may have been stored as one float.
  std::string minimum;
  std::string maximum;
  std::vector<std::string> text_examples;
  uint32_t label_accuracy_percent = 0;
  RepetitionStatistics repetition;
  bool has_date_type = false;  // From the "describe" job.

  // Ignores the texts whose normalized form is among `missing_values`.
  void remove_missing_values(const std::vector<std::string>& missing_values);

  // Returns the examples that are numbers under some input.csv option, such as "13.5%".
  [[nodiscard]] std::vector<std::string> list_formatted_numbers() const;

  // Returns the unit that many examples, and all of them, add to a number, as in "17 months" or "R12.50". Else it is
  // empty.
  [[nodiscard]] std::string find_unit() const;

  // If not, the column is a quantity, even if it has texts.
  [[nodiscard]] bool is_categorical() const;

  [[nodiscard]] bool has_dates() const;
  // Returns whether fractions or the name rule out an identifier.
  [[nodiscard]] bool is_quantity() const;
  // `has_height` tells whether another column has_height_name.
  [[nodiscard]] bool resembles_row_weight(uint64_t row_count, bool has_height) const;
  // Returns whether all rows have integers that are not negative, and not all equal.
  [[nodiscard]] bool may_count_rows(uint64_t row_count) const;
  [[nodiscard]] bool has_height_name() const;
  // Returns whether the name is that of a person's or an account's identifier, and the profile tells its values apart.
  [[nodiscard]] bool is_named_unit_identifier() const;

  [[nodiscard]] bool nearly_determines_label() const;

  // Returns why the column cannot be a feature, or the empty string.
  [[nodiscard]] std::string find_defect(uint64_t row_count) const;
  // Returns why the column should probably not be a feature, or the empty string.
  [[nodiscard]] std::string find_exclusion_reason(uint64_t row_count) const;

 private:
  [[nodiscard]] bool is_integer_identifier() const;
  [[nodiscard]] bool has_dense_numbers() const;
  [[nodiscard]] bool has_day_numbers() const;
  [[nodiscard]] bool has_unix_times() const;
};

std::vector<ColumnStatistics> parse_column_statistics(const nlohmann::json& profile);

}  // namespace exactsplit
