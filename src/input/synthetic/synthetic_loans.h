#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "input/synthetic/synthetic_kernels.h"

namespace exactsplit {

inline constexpr std::string_view kSyntheticScheme = "synthetic://";

// The parameters of synthetic://loans?rows=N&features=F&treatments=T&seed=S. `rows` and `features` are required.
struct SyntheticParameters {
  uint64_t row_count = 0;
  uint32_t feature_count = 0;
  uint32_t treatment_count = 8;
  uint64_t seed = 1;
};

// Throws kRefused unless there are at most 2^53 - 1 rows, 1 to 100,000 features and 2 to 64 treatments.
void validate_synthetic_parameters(const SyntheticParameters& parameters);

// Throws kRefused for another data set name, or an unknown, repeated, absent or out-of-range parameter.
SyntheticParameters parse_synthetic_uri(std::string_view uri);

// Returns the canonical URI, with all four parameters. It identifies the rows permanently.
std::string format_synthetic_uri(const SyntheticParameters& parameters);

// Generates the rows of synthetic://loans. Each value is a pure integer function of the parameters, the row and the
// column, so it is the same on every CPU, and it is permanent. Thread-safe.
//
// The columns are the features "f0000", "f0001", ..., then "risk_score", "uplift_score", the label "accepted" and the
// treatment "offer". Features and scores are float32, with NaN for a missing value and no -0. The label is the integer
// 0 or 1. The treatment is text: generate_column yields its index in get_treatment_names().
class SyntheticLoans {
 public:
  // Throws kRefused if a parameter is out of range.
  explicit SyntheticLoans(const SyntheticParameters& parameters);

  [[nodiscard]] const SyntheticParameters& get_parameters() const { return parameters_; }
  [[nodiscard]] const std::vector<std::string>& get_column_names() const { return column_names_; }
  // Returns "control", "offer_1", "offer_2", ...
  [[nodiscard]] const std::vector<std::string>& get_treatment_names() const { return treatment_names_; }
  [[nodiscard]] uint32_t get_risk_score_column() const { return parameters_.feature_count; }
  [[nodiscard]] uint32_t get_uplift_score_column() const { return parameters_.feature_count + 1; }
  [[nodiscard]] uint32_t get_label_column() const { return parameters_.feature_count + 2; }
  [[nodiscard]] uint32_t get_treatment_column() const { return parameters_.feature_count + 3; }
  [[nodiscard]] bool has_missing_values(uint32_t column_index) const {
    return column_index < features_.size() && features_[column_index].has_missing;
  }

  // Sets values[i] to the value of row first_row + i. Needs no alignment or padding. At most 2^32 values.
  void generate_column(uint32_t column_index, uint64_t first_row, std::span<float> values) const;

  // Sets values[i] to the value of row base_row + row_offsets[i]. The offsets may have any order.
  void gather_column(uint32_t column_index, uint64_t base_row, std::span<const uint32_t> row_offsets,
                     std::span<float> values) const;

 private:
  void generate_rows(uint32_t column_index, const synthetic::RowBatch& rows) const;

  SyntheticParameters parameters_;
  std::vector<std::string> column_names_;
  std::vector<std::string> treatment_names_;
  std::vector<synthetic::Distribution> features_;
  synthetic::OutcomeModel outcome_model_;
};

}  // namespace exactsplit
