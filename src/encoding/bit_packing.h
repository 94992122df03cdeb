#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "common/bytes.h"

// Vertical bit packing, whose layout does not depend on the vector width. A block is a sequence of 64-byte stripes of
// values. Lane i of the packed stripes holds the bits of lane i of the value stripes, least significant first.
// Packed bytes need no alignment. All functions are thread-safe.
namespace exactsplit {

inline constexpr size_t kStripeSize = 64;
inline constexpr size_t kBlockValueCount = 512;

// Returns the size in bytes of `value_count` packed values: whole blocks, or a part of one block.
constexpr size_t get_packed_size(size_t value_count, uint32_t bit_width) {
  return (value_count * bit_width + kBlockValueCount - 1) / kBlockValueCount * kStripeSize;
}

template <typename Count>
std::span<Count> get_block(std::span<Count> counts, size_t first_cell) {
  return counts.subspan(first_cell, std::min(kBlockValueCount, counts.size() - first_cell));
}

// Pack and unpack whole blocks of `bins`. `bit_width` is 1 to 16.
void pack_bin_blocks(std::span<const uint16_t> bins, uint32_t bit_width, std::byte* packed);
void unpack_bin_blocks(const std::byte* packed, uint32_t bit_width, std::span<uint16_t> bins);

// Packs counts[i] - base. `counts` is at most one block, and a multiple of 16 values. `bit_width` is 0 to 32.
void pack_count_block(std::span<const uint32_t> counts, uint32_t base, uint32_t bit_width, std::byte* packed);
// Adds `base` and the packed values to `counts`.
void add_count_block(const std::byte* packed, uint32_t base, uint32_t bit_width, std::span<uint32_t> counts);

// Appends the result of pack_count_block.
inline void append_packed_words(std::span<const uint32_t> words, uint32_t base, uint32_t bit_width, Bytes& output) {
  alignas(kStripeSize) std::array<std::byte, get_packed_size(kBlockValueCount, 32)> packed;
  pack_count_block(words, base, bit_width, packed.data());
  output.append(reinterpret_cast<const char*>(packed.data()), get_packed_size(words.size(), bit_width));
}

}  // namespace exactsplit
