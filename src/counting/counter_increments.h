#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <variant>

#include "counting/row_segments.h"

// The inner loop of counting (journal/prepared-counting.md).
namespace exactsplit {

inline constexpr uint32_t kNoFrequentBin = UINT32_MAX;
// An increment waits for the previous one of its counter, so a table with few bins has this many copies of them.
inline constexpr uint32_t kCounterCopyCount = 8;

// The counters of one column, and the progress of counting one shard into them.
struct CounterTables {
  std::variant<uint8_t*, uint32_t*> counters;  // By table index, then bin.
  uint32_t stride = 0;                         // Between tables.
  uint32_t copy_stride = 0;                    // Between the copies within a table, or 0 if it has only one.
  uint32_t skipped_bin = kNoFrequentBin;       // Its rows are not counted.
  uint32_t* overflow_end = nullptr;            // Receives the index of each 8-bit counter that wraps to 0.
  uint64_t increment_count = 0;
  const TableRun* run = nullptr;  // That of `position`, or an earlier one.
  size_t position = 0;
};

// Counts `bins`, which are those of the next positions, except for listed rows. The runs must cover the positions.
void increment_counters(std::span<const uint16_t> bins, CounterTables& tables);

}  // namespace exactsplit
