#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "counting/counter_increments.h"
#include "counting/packed_rows.h"
#include "counting/row_segments.h"

namespace exactsplit {

// The counters of one column, which sum one shard after the other.
struct ColumnCounters {
  uint32_t stride = 0;
  uint32_t counter_size = 1;              // In bytes.
  uint32_t copy_count = 1;                // Of each 32-bit counter.
  uint32_t skipped_bin = kNoFrequentBin;  // It has the rows that a table does not count.
  uint64_t increment_count = 0;           // The sum that the counters and overflows must have.
  uint8_t* counters = nullptr;            // By table index, then bin.
  std::vector<uint32_t> overflows;        // Counter indices. Each stands for rows_per_overflow rows.
  uint32_t rows_per_overflow = kRowsPerWrap;
  bool has_sampled_checks = false;  // See CounterTables::counters.

  [[nodiscard]] size_t get_table_bytes() const { return size_t{stride} * copy_count * counter_size; }
};

// Adds the selected bins of one shard, which `read_column` passes to its argument, to `column`. The tables with rows in
// `segments` must be initialized. Writes the bins of the listed rows to `listed_bins`. Throws kInternal unless it
// receives every selected row.
void count_shard_column(const RowSegments& segments, const std::function<void(const ColumnConsumer&)>& read_column,
                        ColumnCounters& column, uint16_t* listed_bins);

}  // namespace exactsplit
