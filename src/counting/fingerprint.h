#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "counting/bin_column.h"
#include "model/sums.h"

// The data fingerprint, as docs/fingerprint.md defines it. Both versions are permanent. All functions are thread-safe.
namespace exactsplit {

// A sum of hashes modulo 2^128.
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
// starts as zeros. Each column is added once, in any order. Several columns a call save memory traffic.
void add_fingerprint_columns(std::span<const FingerprintColumn> columns, size_t first_row,
                             std::span<uint64_t> row_sums);

// Returns the version 1 fingerprint of rows whose `row_sums` cover all columns. A row whose class is not below
// `class_count` is filtered.
Fingerprint finish_fingerprint(std::span<const uint64_t> row_sums, std::span<const uint8_t> row_classes,
                               uint32_t class_count);

// The remaining functions are those of version 2.

// The anchor of a filtered row, which adds nothing to a column sum.
inline constexpr uint16_t kFilteredAnchor = 0;

// Returns the anchor of a counted row, whose `row_sum` covers the anchor columns.
uint16_t compute_anchor(uint64_t row_sum, uint32_t class_index, uint32_t stratum_index);

// A row's base anchor is the one that it would have in group 0, so it depends on neither the label nor the filter.
// These convert `anchors` in place, and set those of the rows whose class is not below 128 to kFilteredAnchor. The
// first returns false if another row has that as its base anchor.
[[nodiscard]] bool convert_from_base_anchors(std::span<uint16_t> anchors, const uint8_t* classes,
                                             const uint8_t* strata);
void convert_to_base_anchors(std::span<uint16_t> anchors, const uint8_t* classes, const uint8_t* strata);

// Returns the column sum of the rows with `bins` and as many `anchors`. Sums of disjoint rows add up, modulo 2^64.
uint64_t sum_cell_hashes(std::span<const uint16_t> bins, const uint16_t* anchors);

// Return the terms of the fingerprint, given the sum over all rows.
Fingerprint hash_column_sum(std::string_view column_name, uint64_t column_sum);
Fingerprint hash_class_count(uint32_t class_index, uint32_t stratum_index, uint64_t row_count);

// In a job with sums, these return the first term of a row's `row_sum`, and a stratum's terms of the fingerprint.
uint64_t hash_row_amount(int64_t weight, int64_t amount);
Fingerprint hash_stratum_sums(uint32_t stratum_index, SumSpan sums);

}  // namespace exactsplit
