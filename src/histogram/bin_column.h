#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "histogram/bin_column_view.h"
#include "histogram/row_order.h"

// A packed column stores each bin in as many bits as its greatest bin needs. Its bytes hold no pointers, so they can be
// spilled as they are. They must be 2-byte aligned. All functions are thread-safe.
namespace exactsplit {

// Returns the greatest size in bytes of a packed column.
size_t get_bin_column_size(size_t position_count, uint32_t bin_count);

// Permutes `row_bins` (one for each row of the shard, in input order) into position order and packs them into `output`,
// which has get_bin_column_size(order.get_position_count(), bin_count) bytes. Returns the size to which `output` may be
// truncated. Keeps 2 bytes of thread-local scratch memory for each position.
size_t pack_bin_column(std::span<const uint16_t> row_bins, const RowOrder& order, uint32_t bin_count,
                       std::span<std::byte> output);

// The same for bins that are already in position order, such as those of values generated for order.get_rows().
size_t pack_bin_column(std::span<const uint16_t> position_bins, uint32_t bin_count, std::span<std::byte> output);

// Returns a view of what pack_bin_column wrote. Throws kInternal if the header or the size of `bytes` is invalid.
// The bins are not validated: the caller verifies the checksum of bytes that were spilled.
BinColumnView view_packed_bins(std::span<const std::byte> bytes, size_t position_count, uint32_t bin_count);

}  // namespace exactsplit
