#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <unordered_map>
#include <utility>
#include <vector>

#include "common/error.h"
#include "input/cells/column_values.h"
#include "model/cell_rules.h"

namespace exactsplit {

class BinSink;

// A cell that a sink cannot convert. The Dataset adds the file, row and column to the message.
class InvalidValueError : public Error {
 public:
  InvalidValueError(uint64_t row_offset, const std::string& reason)
      : Error(ErrorKind::kRefused, reason), row_offset_(row_offset) {}
  // Returns the number of rows that the sink received before the cell.
  [[nodiscard]] uint64_t get_row_offset() const { return row_offset_; }

 private:
  uint64_t row_offset_;
};

// Receives one column's cells in row order, as the file stores them, and converts them to numbers or to texts.
// Not thread-safe.
class ColumnSink {
 public:
  virtual ~ColumnSink() = default;

  // Returns whether only each cell's number matters. If not, a text, a boolean or an integer beyond 2^53 must be
  // appended as text.
  [[nodiscard]] virtual bool is_numeric() const = 0;

  // Returns whether CSV cells must be appended as text regardless of is_numeric.
  [[nodiscard]] virtual bool needs_csv_texts() const { return false; }

  // Returns normalized texts in byte order. If there are any, the cells become numbers, and a source that parses text
  // may do so regardless of is_numeric if it appends NaN for these.
  [[nodiscard]] virtual std::span<const std::string> get_missing_texts() const { return {}; }

  // Returns whether dates, times and timestamps may be appended, as integers in the unit of their ValueType, and
  // decimals of the scale 0 must not be rounded.
  [[nodiscard]] virtual bool needs_stored_integers() const { return false; }

  // Returns whether a partition directory's value must be appended as spelled, whatever the other directories are.
  [[nodiscard]] virtual bool needs_directory_spelling() const { return false; }

  // Returns whether a decimal that float64 may round must be appended as the text of format_decimal_text.
  [[nodiscard]] virtual bool needs_decimal_texts() const { return false; }

  // Returns whether dates and timestamps may be appended through append_timestamps.
  [[nodiscard]] virtual bool accepts_timestamps() const { return false; }
  virtual void append_timestamps(std::span<const std::optional<Timestamp>> /*values*/) {}

  // Returns this sink if the source may append bins instead of numbers, and otherwise null.
  [[nodiscard]] virtual BinSink* get_bin_sink() { return nullptr; }

  // `values` may have any size. NaN is a missing value, and there is no -0.
  virtual void append_numbers(NumericBatch values) = 0;

  // Sets the texts that append_indices refers to. They must stay valid until its last call. Only used texts are
  // converted, each of them once.
  virtual void set_dictionary(std::span<const std::string_view> texts, char decimal_separator) = 0;

  // Each index must be less than the dictionary's size. Throws InvalidValueError.
  virtual void append_indices(std::span<const uint32_t> indices) = 0;
};

// Appends each of `values` as the text that `format_time` gives it, and the others as missing.
void append_formatted_times(std::span<const std::optional<Timestamp>> values,
                            const std::function<std::string(Timestamp)>& format_time, ColumnSink& sink);

class NumberSink final : public ColumnSink {
 public:
  // `consume` must outlive the sink.
  explicit NumberSink(const NumericConsumer& consume, CellRules rules = {}, RowPredicate is_ignored = {});

  [[nodiscard]] bool is_numeric() const override { return !needs_texts_; }
  [[nodiscard]] std::span<const std::string> get_missing_texts() const override { return rules_.get_texts_to_match(); }
  void append_numbers(NumericBatch values) override;
  void set_dictionary(std::span<const std::string_view> texts, char decimal_separator) override;
  void append_indices(std::span<const uint32_t> indices) override;

  // Passes `values` to `consume` in batches from `offset` on, with NaN for those in missing_values. Appends nothing.
  void mask_batches(NumericBatch values, uint64_t offset, const NumericConsumer& consume) const;

  // Counts rows that bypass the sink, and returns the offset of the first.
  uint64_t skip_rows(size_t row_count) { return std::exchange(row_count_, row_count_ + row_count); }

 private:
  // Returns nothing for invalid text in an ignored row.
  [[nodiscard]] std::optional<double> convert_text(std::string_view text, uint64_t row_offset) const;

  const NumericConsumer& consume_;
  CellRules rules_;
  RowPredicate is_ignored_;
  bool needs_texts_;  // Whether a source could convert a missing text to a number that is not missing.
  uint64_t row_count_ = 0;
  std::span<const std::string_view> dictionary_;
  char decimal_separator_ = '.';
  std::vector<std::optional<double>> dictionary_numbers_;
  std::vector<double> batch_;
};

class TextSink final : public ColumnSink {
 public:
  explicit TextSink(size_t expected_row_count, CellRules rules = {}, RowPredicate is_ignored = {});

  // Returns the rows that were appended since the previous call.
  [[nodiscard]] TextColumn take_column();
  // Returns the approximate memory of their distinct texts.
  [[nodiscard]] uint64_t get_text_bytes() const { return text_bytes_; }

  [[nodiscard]] bool is_numeric() const override { return false; }
  [[nodiscard]] bool needs_decimal_texts() const override { return rules_.keeps_decimal_digits; }
  void append_numbers(NumericBatch values) override;
  void set_dictionary(std::span<const std::string_view> texts, char /*decimal_separator*/) override;
  void append_indices(std::span<const uint32_t> indices) override;

 private:
  static constexpr uint32_t kNoCode = UINT32_MAX;

  // Both return kNoCode for an invalid text.
  uint32_t intern_text(std::string_view text);
  uint32_t intern_number(double value);
  // Returns the code of a missing value if the row at `index` in `codes_` is ignored. Otherwise throws.
  uint32_t handle_invalid_text(std::string_view text, size_t index);

  CellRules rules_;
  RowPredicate is_ignored_;
  uint64_t taken_row_count_ = 0;
  uint64_t text_bytes_ = 0;
  std::vector<uint32_t> codes_;
  std::unordered_map<std::string, uint32_t> codes_by_text_;
  std::unordered_map<uint64_t, uint32_t> codes_by_number_bits_;
  // A direct-mapped cache of codes_by_number_bits_, which grows with it. Its size is a power of two.
  std::vector<std::pair<uint64_t, uint32_t>> recent_numbers_;
  std::span<const std::string_view> dictionary_;
  std::vector<uint32_t> dictionary_codes_;
};

}  // namespace exactsplit
