#pragma once

#include <cstdint>
#include <span>
#include <utility>

#include "common/hash.h"

// Pseudorandom numbers as pure functions of a key and an index. Any change to their values breaks stored jobs.
namespace exactsplit::synthetic {

constexpr uint64_t draw_bits(uint64_t key, uint64_t index) {
  return mix_bits(key + (index + 1) * 0x9E3779B97F4A7C15ULL);
}

constexpr uint64_t derive_hash_key(uint64_t seed, uint64_t stream) { return draw_bits(mix_bits(seed), stream); }

// Unlike std::shuffle, gives the same order with every standard library.
template <typename Value>
void shuffle_values(uint64_t key, std::span<Value> values) {
  for (size_t size = values.size(); size > 1; --size) std::swap(values[size - 1], values[draw_bits(key, size) % size]);
}

// The standard deviation of normal variates. Their magnitude is below 3.7 * kNormalScale.
inline constexpr int32_t kNormalScale = 1 << 12;
// Blocks of rows begin at the multiples of this number.
inline constexpr size_t kBlockRowCount = 256;

// Returns the normal variates of the stream `key`, from `first_row` to the end of its block. They are consecutive
// entries of a shuffled table of 4,096 quantiles, from an offset that is random for each key and block. So the streams
// are independent in each row, and a weighted sum of several streams is continuous.
const int16_t* get_normal_variates(uint64_t key, uint64_t first_row);

}  // namespace exactsplit::synthetic
