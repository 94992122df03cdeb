#pragma once

#include <bit>
#include <cstdint>

// Order-preserving 64-bit keys of numbers. A key is 2^63 plus or minus the bits of the magnitude, so -0 equals 0, and
// the key keeps the trailing zero bits of the value: at least 29 for a float32, which encodings then omit.
namespace exactsplit {

inline constexpr uint64_t kZeroKey = uint64_t{1} << 63;
// The key of no number.
inline constexpr uint64_t kInvalidKey = ~uint64_t{0};

// `value` is not NaN.
constexpr uint64_t convert_to_key(double value) {
  const auto bits = std::bit_cast<uint64_t>(value);
  const uint64_t sign_mask = 0 - (bits >> 63);
  return (bits ^ (sign_mask | kZeroKey)) - sign_mask;
}

constexpr double convert_from_key(uint64_t key) {
  return std::bit_cast<double>(key >= kZeroKey ? key - kZeroKey : 0 - key);
}

// The number of trailing zero bits in the key of every float32.
inline constexpr int kFloat32KeyShift = 29;

// Includes both keys.
struct KeyInterval {
  uint64_t first_key = 0;
  uint64_t last_key = kInvalidKey - 1;
};

}  // namespace exactsplit
