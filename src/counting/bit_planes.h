#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/bytes.h"
#include "common/range_set.h"
#include "counting/bin_column.h"

// A bit plane has one bit for each row of a shard: that of row i is bit i % 64 of word i / 64. It is padded to whole
// chunks. All functions are thread-safe.
namespace exactsplit {

inline constexpr size_t kPlaneWordBits = 64;
inline constexpr size_t kChunkWordCount = kChunkRowCount / kPlaneWordBits;

constexpr size_t count_plane_words(size_t row_count) {
  return (row_count + kChunkRowCount - 1) / kChunkRowCount * kChunkWordCount;
}

// Sets each row's bit in `plane` to bit `bit_index` of its value, and the padding to 1.
void extract_plane(std::span<const uint8_t> values, uint32_t bit_index, std::span<uint64_t> plane);

// Writes a byte for each row of `words`, whose bit i is from planes[i], or 0 if that is null. There are at most 8.
void combine_planes(std::span<const uint64_t* const> planes, Range words, uint8_t* values);

// Returns the bits of `plane` that `mask` selects, in row order.
Bytes compress_plane(std::span<const uint64_t> plane, std::span<const uint64_t> mask);

// Replaces the bits of `plane` that `mask` selects with a result of compress_plane. Throws kInternal, and changes
// nothing, if `bits` has the wrong size.
void expand_plane(ByteView bits, std::span<const uint64_t> mask, std::span<uint64_t> plane);

// Appends `plane`. A chunk whose bits are all equal takes one byte. The rows in `ignored_rows`, which may be empty,
// decode to any value.
void encode_plane(std::span<const uint64_t> plane, std::span<const uint64_t> ignored_rows, ByteWriter& writer);

// Reads a result of encode_plane. Throws kInternal if it is malformed, or not of the size of `plane`.
void decode_plane(ByteReader& reader, std::span<uint64_t> plane);

}  // namespace exactsplit
