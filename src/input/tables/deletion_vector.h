#pragma once

#include <roaring/roaring64.h>

#include <cstdint>
#include <string_view>

#include "common/bytes.h"
#include "input/inventory/deleted_rows.h"
#include "input/tables/table_memory.h"

// The deletion vectors of Delta Lake and Iceberg, which have one format. The functions perform no I/O, and accept any
// bytes. Their refusals (kRefused, kInputContent) name `source`, the file that holds the vector.
namespace exactsplit {

// In a file, a vector is between its size and its CRC-32, both big-endian.
inline constexpr uint64_t kDeletionVectorFrameSize = 8;

// Returns the vector in `frame`. Throws unless the size and the checksum match.
ByteView unframe_deletion_vector(ByteView frame, std::string_view source);

// Returns the row positions in `vector`: a magic number and a 64-bit Roaring bitmap in the portable format. Throws
// unless it is valid and has `expected_count` positions. The caller checks that the positions are within the data file.
// Charges `memory` as convert_bitmap does.
DeletedRows decode_deletion_vector(ByteView vector, uint64_t expected_count, std::string_view source,
                                   TableMemory& memory);

// First charges `memory` for the result and for its copies in the inventory.
DeletedRows convert_bitmap(const roaring64_bitmap_t& positions, TableMemory& memory);

// Bounds the charge of convert_bitmap for `deleted_count` positions, of a bitmap with `bit_count` bits.
uint64_t estimate_max_deleted_memory(uint64_t deleted_count, uint64_t bit_count);

// Returns the memory of reading a vector of `size_bytes`, without its result.
inline uint64_t estimate_vector_memory(uint64_t size_bytes) { return 3 * size_bytes; }

}  // namespace exactsplit
