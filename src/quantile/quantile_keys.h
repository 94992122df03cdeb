#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <limits>
#include <type_traits>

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

// Returns the greatest float or double whose key is at most `key`, or NaN if there is none.
template <typename Value>
Value round_key_down(uint64_t key) {
  const double bound =
      convert_from_key(std::clamp<uint64_t>(key, 1, convert_to_key(std::numeric_limits<double>::infinity())));
  if constexpr (std::is_same_v<Value, double>) {
    return bound;
  } else {
    const auto nearest = static_cast<float>(bound);
    const auto bits = std::bit_cast<int32_t>(nearest);
    return nearest > bound ? std::bit_cast<float>(bits < 0 ? bits + 1 : bits - 1) : nearest;
  }
}

// The 2^bit_count keys that begin at `first_key`, which is a multiple of that number. bit_count is 0 to 64.
struct KeyInterval {
  uint64_t first_key = 0;
  int bit_count = 64;

  [[nodiscard]] constexpr uint64_t get_last_key() const {
    return bit_count == 0 ? first_key : first_key | (~uint64_t{0} >> (64 - bit_count));
  }
};

}  // namespace exactsplit
