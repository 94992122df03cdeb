#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"

// Encodings of integer arrays whose size the reader knows. Malformed input throws kInternal. Thread-safe.
namespace exactsplit {

// A packed array stores, for each block of this many elements, the least one and the differences from it.
inline constexpr size_t kPackedBlockSize = 128;

void write_packed_array(std::span<const uint64_t> elements, ByteWriter& writer);
void read_packed_array(ByteReader& reader, std::span<uint64_t> elements);

// A count array is larger, and is summed with vector instructions. The sum of `counts` is less than 2^32.
void write_count_array(std::span<const uint32_t> counts, ByteWriter& writer);

// Reads a count array of `size` elements from each reader, and writes their sum.
void merge_count_arrays(std::span<ByteReader> readers, size_t size, ByteWriter& writer);

// Returns that sum instead. Count is uint64_t, or uint32_t if the sum of all counts fits in it.
template <typename Count>
std::vector<Count> sum_count_arrays(std::span<ByteReader> readers, size_t size);

}  // namespace exactsplit
