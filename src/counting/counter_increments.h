#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <variant>

#include "common/range_set.h"
#include "counting/bin_column.h"
#include "counting/row_segments.h"

// The inner loop of counting (journal/prepared-counting.md).
namespace exactsplit {

inline constexpr uint32_t kNoFrequentBin = UINT32_MAX;
// An increment waits for the previous one of its counter, so a table with few bins has this many copies of them.
inline constexpr uint32_t kCounterCopyCount = 8;
inline constexpr uint32_t kRowsPerWrap = 256;
inline constexpr uint32_t kRowsPerSampledOverflow = 128;

// The counters of one column, and the progress of counting one shard into them.
struct CounterTables {
  // By table index, then bin. An unsigned 8-bit counter overflows when it wraps to 0. Signed ones have sampled checks,
  // which are faster: every eighth increment tests for a negative counter, which overflows by kRowsPerSampledOverflow.
  // Such a counter may wrap unnoticed, so the caller must verify their sum (journal/prepared-pass.md).
  std::variant<uint8_t*, int8_t*, uint32_t*> counters;
  uint32_t stride = 0;                    // Between tables.
  uint32_t copy_stride = 0;               // Between the copies within a table, or 0 if it has only one.
  uint32_t skipped_bin = kNoFrequentBin;  // Its rows are not counted.
  uint32_t* overflow_end = nullptr;       // Receives the counter index of each overflow.
  uint64_t increment_count = 0;
  const TableRun* run = nullptr;  // That of `position`, or an earlier one.
  size_t position = 0;
};

// Counts `bins`, which are those of the next positions, except for listed rows. The runs must cover the positions.
void increment_counters(std::span<const uint16_t> bins, CounterTables& tables);
// The same for the bins of `rows` of `column`, which it unpacks between the increments (journal/prepared-pass.md).
void increment_counters(const BinColumnView& column, Range rows, CounterTables& tables);

}  // namespace exactsplit
