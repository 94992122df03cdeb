#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/bytes.h"
#include "counting/row_segments.h"

namespace exactsplit {

// Counts one column of one shard in row order. Its counters have 8 bits, so that those of 32 nodes stay near the L2
// cache, and each overflow is logged. It uses thread-local memory of at most 10 bytes for each selected row, so a
// thread has at most one at a time.
class ColumnCounter {
 public:
  // `segments` must outlive the counter, and was built for a stride that holds `bin_count` bins.
  ColumnCounter(const RowSegments& segments, uint32_t bin_count);

  // Counts the bins of the next selected rows.
  void add_bins(std::span<const uint16_t> bins);

  // Appends the encoded histograms (histogram_encoding.h). Throws kInternal unless every selected row was added.
  void append_histograms(Bytes& output);

 private:
  struct Scratch;
  static Scratch& get_thread_scratch();

  void append_listed_segment(std::span<const uint16_t> bins, Bytes& output);

  const RowSegments& segments_;
  uint32_t stride_;
  Scratch& scratch_;
  std::span<uint8_t> counters_;    // By table_index, then bin.
  std::span<uint32_t> overflows_;  // The counter index of each of overflow_count_ overflows.
  size_t overflow_count_ = 0;
  std::span<uint16_t> listed_bins_;
  std::span<const RowSegments::ListedRow> remaining_listed_rows_;
  size_t position_ = 0;
};

}  // namespace exactsplit
