#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace exactsplit {

// Returns the nearest float64 of unscaled / 10^scale, with ties to even.
double convert_decimal(int64_t unscaled, int32_t scale);

// The same for a big-endian two's complement integer of any length.
double convert_decimal(std::string_view unscaled_bytes, int32_t scale);

// Writes convert_decimal of each of `unscaled` to `output`. Integer is int32_t or int64_t.
template <typename Integer>
void convert_decimals(std::span<const Integer> unscaled, int32_t scale, double* output);
void convert_decimals(std::span<const std::string_view> unscaled_bytes, int32_t scale, double* output);

// Returns the decimal digits of a big-endian two's complement integer.
std::string format_unscaled_decimal(std::string_view unscaled_bytes);

// Returns format_decimal_text of unscaled / 10^scale, given the decimal digits of `unscaled`. `scale` is not negative.
std::string format_scaled_decimal(std::string unscaled, int32_t scale);

}  // namespace exactsplit
