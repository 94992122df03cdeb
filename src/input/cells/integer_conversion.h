#pragma once

#include <cstdint>
#include <span>

// Converts batches of integers to numbers with SIMD. Integer is a signed or unsigned integer of 32 or 64 bits, and each
// `output` has room for all of `values`. Thread-safe.
namespace exactsplit {

// Returns the least n for which all `values` are in [-2^n, 2^n).
template <typename Integer>
int find_magnitude_bit_width(std::span<const Integer> values);

// All `values` must be in [-2^24, 2^24].
template <typename Integer>
void convert_to_floats(std::span<const Integer> values, float* output);

// Writes the nearest float64 of each value, divided by `divisor`.
template <typename Integer>
void convert_to_doubles(std::span<const Integer> values, double divisor, double* output);

}  // namespace exactsplit
