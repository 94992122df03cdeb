#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>

#include "common/bytes.h"
#include "jobs/checks/cell_tally.h"
#include "jobs/checks/number_scan.h"
#include "jobs/checks/text_range_sample.h"
#include "jobs/inspect/cell_key_histogram.h"
#include "jobs/inspect/repetition_sample.h"

namespace exactsplit {

// The forms of a column's cells in the evaluated rows.
struct CellForms {
  uint64_t integer_count = 0;  // Without zeros.
  uint64_t fraction_count = 0;
  uint64_t max_text_bytes = 0;  // Of the texts that are not numbers.
  double max_magnitude = 0;     // Also of the training rows.

  // Returns whether float64 may have rounded distinct integers to one number.
  [[nodiscard]] bool has_large_numbers() const { return max_magnitude >= kMinRoundedInteger; }
};

// The mergeable sums and samples from which an evaluation checks one column. Not thread-safe.
struct ColumnSummary {
  CellKeyHistogram histogram;
  CellForms forms;
  // The evaluated rows with a number, by the highest bits of its hash. Each bounds the rows of one value.
  std::array<uint64_t, ScannedNumbers::kMissingBucket> bucket_row_counts{};
  RepetitionSample evaluated_sample;
  RepetitionSample holdout_sample;  // Links the training rows to the evaluated rows.
  TextRangeSample text_sample;      // Of the evaluated rows.
  // The evaluated rows whose number is not whole, by the fractional part of its magnitude. Training has none.
  std::optional<CellKeyHistogram> fraction_histogram;

  Bytes encode_summary();
  void add_encoded_summary(ByteView encoded);
};

// An evaluated row's code is the index of its stratum and class, which here is a treatment and an outcome level. The
// codes of the training rows follow, by class, and then the one of all other rows.
struct RowCodeLayout {
  uint16_t class_count = 0;
  uint16_t evaluated_code_count = 0;
  bool has_training_rows = false;

  [[nodiscard]] uint16_t get_skipped_code() const {
    return evaluated_code_count + (has_training_rows ? class_count : 0);
  }
};

// Adds cells to a ColumnSummary. Not thread-safe.
class ColumnSummarizer final : public TallyConsumer {
 public:
  enum class Cells : uint8_t {
    kAll,           // The samples lack the numbers of at least kMinRoundedInteger in magnitude.
    kLargeNumbers,  // Adds only those to the samples, by their digits.
  };

  // `summary` must outlive the summarizer. If `is_declared_text`, no text is sampled as a number.
  ColumnSummarizer(ColumnSummary& summary, RowCodeLayout layout, Cells cells, bool is_declared_text)
      : summary_(summary), layout_(layout), cells_(cells), is_declared_text_(is_declared_text) {}

  void add_number(double number, std::span<const CodeCount> counts) override;
  void add_text(std::string_view text, char decimal_separator, std::span<const CodeCount> counts) override;
  void add_time(Timestamp time, std::span<const CodeCount> counts) override;
  void add_numbers(NumericBatch numbers, std::span<const uint16_t> codes, uint16_t skipped_code) override;

 private:
  // Returns the number of evaluated rows.
  uint64_t count_key(CellKeyHistogram& histogram, CellKey key, std::span<const CodeCount> counts) const;
  // Adds a number to everything but the histogram of values.
  void describe_number(double number, uint64_t evaluated_row_count, std::span<const CodeCount> counts);
  [[nodiscard]] uint64_t get_max_value_hash() const;
  void sample_value(uint64_t hash, std::span<const CodeCount> counts);

  ColumnSummary& summary_;
  RowCodeLayout layout_;
  Cells cells_;
  bool is_declared_text_;
  std::unique_ptr<ScannedNumbers> scanned_;
};

}  // namespace exactsplit
