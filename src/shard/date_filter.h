#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "input/column_sink.h"
#include "model/settings.h"

namespace exactsplit {

// Returns whether the value of `condition` is a date or a timestamp in any notation.
bool is_date_condition(const FilterCondition& condition);

// Applies a date condition to the cells of a column. Dates and timestamps of Parquet files are compared by time, and
// text in byte order. Not thread-safe.
class DateFilter final : public ColumnSink {
 public:
  // Sets the element of `classes` to kFilteredRowClass for each row that fails `condition`. If `checks_notation`,
  // throws InvalidValueError for a row that is not yet filtered, and whose byte order may differ from its order in
  // time.
  DateFilter(const FilterCondition& condition, CellRules rules, bool checks_notation, std::span<uint8_t> classes);

  [[nodiscard]] bool is_numeric() const override { return false; }
  [[nodiscard]] bool accepts_timestamps() const override { return true; }
  void append_timestamps(std::span<const std::optional<Timestamp>> values) override;
  void append_numbers(NumericBatch values) override;
  void set_dictionary(std::span<const std::string_view> texts, char decimal_separator) override;
  void append_indices(std::span<const uint32_t> indices) override;

 private:
  // Calls `is_accepted` only if the next row is not yet filtered.
  template <typename Predicate>
  void filter_next_row(Predicate is_accepted);
  [[nodiscard]] bool accepts_timestamp(Timestamp value) const;
  [[nodiscard]] bool accepts_text(std::string_view text) const;
  [[nodiscard]] bool is_byte_order_valid(std::string_view text) const;

  const FilterCondition& condition_;
  CellRules rules_;
  std::optional<Timestamp> operand_;
  bool is_operand_sortable_;
  bool checks_notation_;
  std::span<uint8_t> classes_;
  uint64_t row_count_ = 0;
  std::span<const std::string_view> dictionary_;
  std::vector<std::optional<bool>> dictionary_results_;
};

}  // namespace exactsplit
