#pragma once

#include <string>
#include <vector>

#include "input/cells/column_rules.h"
#include "input/cells/column_sink.h"

namespace exactsplit {

// Returns whether `directory_text` is the shortest decimal of a float32, and the job decides alike for both numbers:
// widened edges keep them on one side, and no condition on the column separates them.
bool is_float32_equivalent(const DirectoryCheck& check, const std::string& directory_text);

// Throws InvalidValueError for a cell whose value differs from that of a partition directory with the column's name.
// A job reads the cell, but DuckDB and Spark read the directory, so such a file is ambiguous. Not thread-safe.
class PartitionCheckSink final : public ColumnSink {
 public:
  // `directory_text` is PartitionColumn::text. If `accepts_float32`, a cell may be its nearest float32.
  PartitionCheckSink(std::string directory_text, bool accepts_float32);

  [[nodiscard]] bool is_numeric() const override { return false; }
  [[nodiscard]] bool accepts_timestamps() const override { return true; }
  void append_timestamps(std::span<const std::optional<Timestamp>> values) override;
  void append_numbers(NumericBatch values) override;
  void set_dictionary(std::span<const std::string_view> texts, char decimal_separator) override;
  void append_indices(std::span<const uint32_t> indices) override;

 private:
  [[nodiscard]] bool matches_number(double value) const;
  [[nodiscard]] bool matches_text(std::string_view text) const;
  void check_cell(bool is_match);

  std::string directory_text_;
  std::optional<double> directory_number_;  // NaN if the directory means a missing value.
  std::optional<Timestamp> directory_timestamp_;
  bool accepts_float32_;
  std::span<const std::string_view> dictionary_;
  char decimal_separator_ = '.';
  std::vector<bool> matched_indices_;
  uint64_t row_count_ = 0;
};

}  // namespace exactsplit
