#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "input/cells/column_sink.h"
#include "jobs/checks/weight_counters.h"

namespace exactsplit {

// The number of rows that have one value and one row code. In a tally with weights, a row code c has the
// kWeightCounterCount codes from c * kWeightCounterCount on, whose counts are its weight counters.
struct CodeCount {
  uint32_t code = 0;
  uint64_t row_count = 0;
};

// Receives a column's cells in any order, and a value any number of times. Its sums must depend on neither.
class TallyConsumer {
 public:
  virtual ~TallyConsumer() = default;

  // NaN is a missing cell.
  virtual void add_number(double number, std::span<const CodeCount> counts) = 0;
  // `text` is trimmed.
  virtual void add_text(std::string_view text, char decimal_separator, std::span<const CodeCount> counts) = 0;
  virtual void add_time(Timestamp time, std::span<const CodeCount> counts) = 0;
  // Takes up to kMaxBatchRows rows, of which those with `skipped_code` must be ignored. Calls add_number by default.
  virtual void add_numbers(NumericBatch numbers, std::span<const uint16_t> codes, uint16_t skipped_code);
};

// Counts a column's rows by value and row code, so that a consumer converts a frequent value once, and not for each
// row. Rare values pass through. Not thread-safe.
class CellTally final : public ColumnSink {
 public:
  struct Options {
    uint16_t code_count = 0;      // A row with this code is skipped, and no code is greater.
    size_t max_number_count = 0;  // Of the distinct numbers that are counted here.
    bool needs_digits = false;    // Whether a number that float64 may round must arrive as a text.
    bool has_weights = false;
  };

  // `consumer` must outlive the tally.
  CellTally(TallyConsumer& consumer, Options options);

  // Sets the codes and, if has_weights, the weights of the rows that are appended next. They must stay valid until
  // then.
  void set_rows(std::span<const uint16_t> codes, std::span<const uint32_t> weights = {}) {
    codes_ = codes;
    weights_ = weights;
    row_index_ = 0;
  }
  // Passes all counted rows to the consumer.
  void flush_counts();

  [[nodiscard]] bool is_numeric() const override { return !options_.needs_digits; }
  [[nodiscard]] bool needs_decimal_texts() const override { return options_.needs_digits; }
  [[nodiscard]] bool accepts_timestamps() const override { return true; }
  void append_timestamps(std::span<const std::optional<Timestamp>> values) override;
  void append_numbers(NumericBatch values) override;
  void set_dictionary(std::span<const std::string_view> texts, char decimal_separator) override;
  void append_indices(std::span<const uint32_t> indices) override;

 private:
  // The counters of each code of each entry, of which the last `skipped_count` are ignored. Entries are numbered
  // from 1.
  struct CountTable {
    size_t stride = 0;
    size_t skipped_count = 0;
    std::vector<uint64_t> row_counts;

    // Returns the counters of the new entry.
    uint64_t* add_entry();
    // Calls visit_entry(entry number, counts) for each entry with rows that are not skipped, and removes all entries.
    void drain_entries(const auto& visit_entry);
  };

  // These take the index of a row in codes_.
  void count_row(size_t row, uint64_t* counters) const;
  // The result is valid until the next call.
  std::span<const CodeCount> list_row_counts(size_t row);
  template <typename Number>
  void count_numbers(std::span<const Number> numbers, size_t first_row);
  // Returns the entry number, or 0 if the number is new and the table is full.
  uint16_t find_or_add_number(uint64_t bits);
  void count_new_text(uint32_t index, size_t row);
  void flush_texts();

  TallyConsumer& consumer_;
  Options options_;
  size_t code_width_;  // The counters of one row code.
  size_t max_entry_count_;
  std::span<const uint16_t> codes_;
  std::span<const uint32_t> weights_;
  size_t row_index_ = 0;  // Of the next appended row.
  std::array<CodeCount, kWeightCounterCount> row_counts_;

  bool counts_numbers_ = true;          // Until most rows of a batch find no entry.
  std::vector<uint16_t> number_slots_;  // A hash table of entry numbers. 0 is an empty slot.
  std::vector<uint64_t> number_bits_;   // By entry number.
  CountTable number_counts_;

  std::span<const std::string_view> dictionary_;
  char decimal_separator_ = '.';
  bool is_dictionary_new_ = false;
  std::vector<uint32_t> text_entries_;                   // By dictionary index: an entry number, or 0.
  std::vector<std::pair<uint32_t, std::string>> texts_;  // Each entry's dictionary index, and a copy of its text.
  size_t text_bytes_ = 0;
  CountTable text_counts_;
};

}  // namespace exactsplit
