#pragma once

#include <string>
#include <vector>

#include "input/column_sink.h"

namespace exactsplit {

// Throws InvalidValueError for a cell whose value differs from that of a partition directory with the column's name.
// A job reads the cell, but DuckDB and Spark read the directory, so such a file is ambiguous. Not thread-safe.
class PartitionCheckSink final : public ColumnSink {
 public:
  // `directory_text` is PartitionColumn::text. If `is_category`, a cell may be its nearest float32, because the
  // exported SQL detects that spelling.
  PartitionCheckSink(std::string directory_text, bool is_category);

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
  bool is_category_;
  std::span<const std::string_view> dictionary_;
  char decimal_separator_ = '.';
  std::vector<bool> matched_indices_;
  uint64_t row_count_ = 0;
};

}  // namespace exactsplit
