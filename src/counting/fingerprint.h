#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "counting/bin_column.h"

// The data fingerprint, as docs/fingerprint.md defines it. The definition is permanent. All functions are thread-safe.
namespace exactsplit {

// A sum of row hashes modulo 2^128.
struct Fingerprint {
  uint64_t low = 0;
  uint64_t high = 0;

  Fingerprint& operator+=(const Fingerprint& other) {
    const uint64_t low_sum = low + other.low;
    high += other.high + (low_sum < low ? 1 : 0);
    low = low_sum;
    return *this;
  }
  bool operator==(const Fingerprint&) const = default;
  // Returns 32 lower-case hexadecimal digits, the most significant first.
  [[nodiscard]] std::string to_string() const;
};

struct FingerprintColumn {
  uint64_t key = 0;  // From compute_fingerprint_key.
  BinColumnView bins;
};

uint64_t compute_fingerprint_key(std::string_view column_name);

// Adds `columns` to `row_sums`, which has one element for each row from `first_row`, a multiple of kChunkRowCount, and
// starts as zeros. Each of the job's columns is added once, in any order. Several columns a call save memory traffic.
// Row sums over disjoint sets of columns may be added element by element, modulo 2^64.
void add_fingerprint_columns(std::span<const FingerprintColumn> columns, size_t first_row,
                             std::span<uint64_t> row_sums);

// Returns the fingerprint of a shard whose `row_sums` cover all columns. A row whose class is not below `class_count`
// is filtered.
Fingerprint finish_fingerprint(std::span<const uint64_t> row_sums, std::span<const uint8_t> row_classes,
                               uint32_t class_count);

}  // namespace exactsplit
