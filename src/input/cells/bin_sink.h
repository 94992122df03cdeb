#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "binning/numeric_binner.h"
#include "input/cells/column_sink.h"

namespace exactsplit {

// Receives the bins of 1 to kMaxBatchRows consecutive rows, which are valid only during the call. `offset` is the index
// of the first among the requested rows.
using BinBatchConsumer = std::function<void(uint64_t offset, std::span<const uint16_t> bins)>;

// Converts cells to the bins of the numbers that a NumberSink would give. A source may instead call bin_values for a
// dictionary, or for the values that are not null, and then append the rows' bins.
class BinSink final : public ColumnSink {
 public:
  // `binner` and `consume` must outlive the sink.
  BinSink(const NumericBinner& binner, const BinBatchConsumer& consume, CellRules rules, RowPredicate is_ignored);
  BinSink(const BinSink&) = delete;
  BinSink& operator=(const BinSink&) = delete;

  [[nodiscard]] bool is_numeric() const override { return numbers_.is_numeric(); }
  [[nodiscard]] std::span<const std::string> get_missing_texts() const override { return numbers_.get_missing_texts(); }
  [[nodiscard]] BinSink* get_bin_sink() override { return is_numeric() ? this : nullptr; }
  void append_numbers(NumericBatch values) override { numbers_.append_numbers(values); }
  void append_indices(std::span<const uint32_t> indices) override { numbers_.append_indices(indices); }
  void set_dictionary(std::span<const std::string_view> texts, char decimal_separator) override {
    numbers_.set_dictionary(texts, decimal_separator);
  }

  [[nodiscard]] uint16_t get_missing_bin() const { return binner_.get_missing_bin(); }

  // Writes one bin for each of `values`, which may be empty and may contain -0. Appends nothing.
  void bin_values(NumericBatch values, uint16_t* bins) const;

  // `bins` has at most kMaxBatchRows elements.
  void append_bins(std::span<const uint16_t> bins);

 private:
  void consume_numbers(uint64_t offset, NumericBatch values) const;

  const NumericBinner& binner_;
  const BinBatchConsumer& consume_;
  const NumericConsumer consume_numbers_;
  NumberSink numbers_;
};

}  // namespace exactsplit
