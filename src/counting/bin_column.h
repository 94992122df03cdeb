#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "counting/bin_column_view.h"

// A packed column stores each bin in as many bits as its greatest bin needs. Its bytes hold no pointers, so they can be
// spilled as they are. They must be 2-byte aligned. All functions are thread-safe.
namespace exactsplit {

// Returns the greatest size in bytes of a packed column.
size_t get_bin_column_size(size_t position_count, uint32_t bin_count);

// Packs `position_bins` into `output`, which has get_bin_column_size(position_bins.size(), bin_count) bytes. Returns
// the size to which `output` may be truncated.
size_t pack_bin_column(std::span<const uint16_t> position_bins, uint32_t bin_count, std::span<std::byte> output);

// Returns a view of what pack_bin_column wrote. Throws kInternal if the header or the size of `bytes` is invalid.
// The bins are not validated: the caller verifies the checksum of bytes that were spilled.
BinColumnView view_packed_bins(std::span<const std::byte> bytes, size_t position_count, uint32_t bin_count);

}  // namespace exactsplit
