#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "common/hash.h"
#include "input/cells/column_values.h"
#include "jobs/inspect/cell_keys.h"

namespace exactsplit {

// Without the complement, 0 would have the hash 0 and be in every sample.
inline uint64_t hash_number(double number) { return mix_bits(~std::bit_cast<uint64_t>(number)); }

// What the checks of a column need of up to kMaxBatchRows numbers.
struct ScannedNumbers {
  static constexpr int kBucketBitCount = 6;
  static constexpr uint16_t kMissingBucket = 1 << kBucketBitCount;
  static constexpr size_t kCapacity = kMaxBatchRows + 64;  // Stores write whole vectors.

  // For each evaluated row: its key, its code, and the highest bits of its hash or kMissingBucket.
  size_t evaluated_count = 0;
  std::array<CellKey, kCapacity> keys;
  std::array<uint16_t, kCapacity> codes;
  std::array<uint16_t, kCapacity> buckets;
  // Of the evaluated rows. The integers exclude 0.
  uint64_t integer_count = 0;
  uint64_t fraction_count = 0;
  // For each of those fractions: the key of the magnitude of its fractional part, and its code.
  std::array<CellKey, kCapacity> fraction_keys;
  std::array<uint16_t, kCapacity> fraction_codes;

  // Of the rows that are not skipped.
  double max_magnitude = 0;
  // The indices of those of them whose number is below kMinRoundedInteger in magnitude, and may be in a sample.
  size_t sampled_count = 0;
  std::array<uint16_t, kCapacity> sampled_rows;
};

struct NumberScanLimits {
  uint16_t evaluated_code_count = 0;
  uint16_t skipped_code = 0;
  uint64_t max_value_hash = 0;  // As in RepetitionSample.
};

// Overwrites `result`. `codes` has one element for each of `numbers`. Thread-safe.
void scan_numbers(NumericBatch numbers, std::span<const uint16_t> codes, NumberScanLimits limits,
                  ScannedNumbers& result);

}  // namespace exactsplit
