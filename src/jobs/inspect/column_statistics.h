#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "jobs/inspect/repetition_sample.h"

namespace exactsplit {

// One column of the result of a "profile" job, and what its name and values suggest.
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
  // Returns whether the texts match resembles_timestamp although has_dates is false. They may also be identifiers.
  [[nodiscard]] bool may_have_timestamps() const;
  // Returns whether the largest number is like 20250106 or 20250106093000.
  [[nodiscard]] bool may_have_numeric_timestamps() const;
  // Returns whether the name is that of an identifier or a serial number.
  [[nodiscard]] bool is_named_identifier() const;
  // Returns whether fractions or the name rule out an identifier.
  [[nodiscard]] bool is_quantity() const;
  // Returns whether the column may hold the terms of the offer, whose values share their treatment by design.
  [[nodiscard]] bool may_record_offer() const;
  // `has_height` tells whether another column has_height_name.
  [[nodiscard]] bool resembles_row_weight(bool has_height) const;
  [[nodiscard]] bool has_height_name() const;
  // Returns whether the name is that of a person's or an account's identifier, and the profile tells its values apart.
  [[nodiscard]] bool is_named_unit_identifier() const;

  [[nodiscard]] bool nearly_determines_label() const;
  // Returns whether the column holds dates or a protected attribute, and does not resemble a record of the outcome.
  [[nodiscard]] bool may_confound() const;

  // Returns whether the column has enough values for units of randomization, and holds no dates.
  [[nodiscard]] bool may_identify_units() const;
  // Returns whether the rows that pass the filter have integer identifiers that may follow the order of assignment.
  [[nodiscard]] bool has_serial_numbers() const;
  // If they have such numbers within texts, as in "L-0042-01", returns their index for find_digit_run.
  [[nodiscard]] std::optional<int> find_serial_run_index() const;
  // Returns that index of a number that ends every text, apart from a short suffix or a year.
  [[nodiscard]] std::optional<int> find_trailing_run_index() const;
  // Returns whether the column has integers beyond 2^53 that are too close together to be ordered as float64.
  [[nodiscard]] bool has_close_large_integers() const;
  // Returns whether the name rules out an effect of the treatment: a time of assignment, or an attribute such as age.
  [[nodiscard]] bool precedes_treatment() const;
  // Returns whether the name also rules out that the column records the treatment, as `wave` or `contact_date` may.
  [[nodiscard]] bool is_independent_of_treatment() const;
  // Returns whether the column holds dates, and its name also rules out that only some treatments have a real one.
  [[nodiscard]] bool has_assignment_dates() const;
  // The condition of has_assignment_dates on the name.
  [[nodiscard]] bool has_assignment_date_name() const;

  // Returns why the column cannot be a feature, or the empty string.
  [[nodiscard]] std::string find_defect(uint64_t row_count) const;
  // Returns why the column should probably not be a feature, or the empty string.
  [[nodiscard]] std::string find_exclusion_reason(uint64_t row_count) const;

 private:
  [[nodiscard]] bool has_row_identifiers() const;
  [[nodiscard]] bool is_integer_identifier() const;
  [[nodiscard]] bool has_dense_numbers() const;
  [[nodiscard]] bool has_text_identifiers() const;
  [[nodiscard]] bool has_dense_text_numbers(int run_index) const;
  [[nodiscard]] bool has_day_numbers() const;
  [[nodiscard]] bool has_unix_times() const;
};

std::vector<ColumnStatistics> parse_column_statistics(const nlohmann::json& profile);

}  // namespace exactsplit
