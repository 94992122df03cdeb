#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <span>
#include <string>
#include <vector>

#include "jobs/checks/column_check.h"

namespace exactsplit {

// What the checks of a job found in one column.
struct ColumnFindings {
  // Positive if the column is confounded. The next three members then describe the first stratum in which it is.
  double excess = 0;
  uint32_t stratum_index = 0;
  bool has_times = false;  // With `range`, a RangeAdvice.
  std::string range;

  // Positive if the evaluated rows of a value share their treatment and have correlated outcomes.
  double rows_per_unit = 0;
  // Whether those rows nearly always share their treatment. The groupings that separate single values then only find
  // the same again, so they are skipped.
  bool is_randomization_unit = false;
  bool has_training_units = false;  // The same as rows_per_unit > 0, for the evaluated and the training rows together.
  bool has_fractions = false;

  uint32_t checked_byte_count = 0;      // The byte positions that the byte step checks. 0 if the column needs none.
  bool has_large_numbers = false;       // CellForms::has_large_numbers.
  std::vector<std::string> text_edges;  // Of the ranges that the byte step checks. Not UTF-8, and so not in the JSON.

  [[nodiscard]] bool is_confounded() const { return excess > 0; }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ColumnFindings, excess, stratum_index, has_times, range, rows_per_unit,
                                   is_randomization_unit, has_training_units, has_fractions, checked_byte_count,
                                   has_large_numbers)

// Throws one kRefused error that names all confounded columns and, unless `has_independent_rows`, all that show
// dependent rows. `findings` are like check.column_names, of which the first `required_count` cannot be excluded.
void check_column_findings(const ColumnCheck& check, size_t required_count, std::span<const ColumnFindings> findings,
                           bool has_independent_rows);

// The same for dependent rows alone.
void check_dependent_rows(const ColumnCheck& check, size_t required_count, std::span<const ColumnFindings> findings);

// The same for the treatment.check_columns of a training job.
void check_dependent_training_rows(const ColumnCheck& check, std::span<const ColumnFindings> findings);

}  // namespace exactsplit
