#pragma once

#include <cstdint>
#include <string_view>

namespace exactsplit {

// Returns the nearest float64 of unscaled / 10^scale, with ties to even.
double convert_decimal(int64_t unscaled, int32_t scale);

// The same for a big-endian two's complement integer of any length.
double convert_decimal(std::string_view unscaled_bytes, int32_t scale);

}  // namespace exactsplit
