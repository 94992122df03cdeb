#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

// The arithmetic that BinLookupTable and ValueGrid share. The key of a float32 is its magnitude bits, negated if it is
// negative, so keys sort as values do.
namespace exactsplit {

// Returns the key of the greatest float32 that does not exceed `value`, which is not NaN.
inline int32_t round_down_to_float_key(double value) {
  const auto nearest = static_cast<float>(value);
  const auto magnitude = std::bit_cast<int32_t>(std::abs(nearest));
  return (nearest < 0 ? -magnitude : magnitude) - (nearest > value ? 1 : 0);
}

// Moves `key` toward zero by at most `zero_gap`.
inline int32_t subtract_zero_gap(int32_t key, int32_t zero_gap) {
  return key - std::min(std::max(key, -zero_gap), zero_gap);
}

inline constexpr int kCellIndexBits = 27;

// Returns the parameter with which find_cells maps a key to ((key >> shift) + offset) mod 2^kCellIndexBits.
inline uint32_t pack_cell_parameter(uint32_t shift, uint32_t offset) {
  return shift << kCellIndexBits | offset % (uint32_t{1} << kCellIndexBits);
}

}  // namespace exactsplit
