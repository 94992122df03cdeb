#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace exactsplit {

// The number of elements past its end that expand_values may read or write in each array.
inline constexpr size_t kExpansionPadding = 16;

// Decodes `row_count` definition levels of bit width 1 from Parquet's RLE/bit-packed hybrid encoding into a bitmap,
// least significant bit first. The bitmap is padded with unspecified bits. Returns false if `encoded` is too short or
// has an invalid run.
[[nodiscard]] bool decode_validity(std::span<const uint8_t> encoded, size_t row_count, std::vector<uint8_t>& bitmap);

// Returns whether the first run of such levels marks at least `row_count` rows as not null.
bool begins_with_valid_run(std::span<const uint8_t> encoded, size_t row_count);

// Returns the number of set bits among the first `row_count` bits of a padded `bitmap`.
size_t count_valid_rows(const uint8_t* bitmap, size_t row_count);

// Sets output[i] to the next value of `dense` if bit i of `bitmap` is set, and otherwise to `null_value`. -0 becomes 0.
// A null `bitmap` has all bits set.
void expand_values(const float* dense, const uint8_t* bitmap, float null_value, std::span<float> output);
void expand_values(const double* dense, const uint8_t* bitmap, double null_value, std::span<double> output);
void expand_values(const uint32_t* dense, const uint8_t* bitmap, uint32_t null_value, std::span<uint32_t> output);
void expand_values(const uint16_t* dense, const uint8_t* bitmap, uint16_t null_value, std::span<uint16_t> output);

}  // namespace exactsplit
