#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "histogram/row_order.h"

namespace exactsplit {

// The bins of one column of a shard, by position, in memory that the caller owns.
struct BinColumnView {
  const std::byte* data = nullptr;
  size_t position_count = 0;
  uint32_t bin_count = 0;  // Every bin is below it.
  uint32_t bit_width = 0;
};

// Returns the size in bytes of a packed column. Its bytes hold no pointers, so they can be spilled as they are.
size_t get_bin_column_size(size_t position_count, uint32_t bin_count);

// Permutes `row_bins` (one for each row of the shard, in input order) into position order and packs them into `output`,
// which has get_bin_column_size(order.get_position_count(), bin_count) bytes and is 2-byte aligned.
void pack_bin_column(std::span<const uint16_t> row_bins, const RowOrder& order, uint32_t bin_count,
                     std::span<std::byte> output);

// The same for bins that are already in position order, such as those of values generated for order.get_rows().
void pack_bin_column(std::span<const uint16_t> position_bins, uint32_t bin_count, std::span<std::byte> output);

// Returns a view of what pack_bin_column wrote. Throws kInternal if `bytes` has another size.
BinColumnView view_packed_bins(std::span<const std::byte> bytes, size_t position_count, uint32_t bin_count);

// Returns a view of unpacked bins.
inline BinColumnView view_unpacked_bins(std::span<const uint16_t> bins, uint32_t bin_count) {
  return {std::as_bytes(bins).data(), bins.size(), bin_count, 16};
}

// Writes the bins of the bins.size() positions from `first_position`.
void unpack_bins(const BinColumnView& column, size_t first_position, std::span<uint16_t> bins);

// Writes the bin at positions[i] to bins[i].
void gather_bins(const BinColumnView& column, std::span<const uint32_t> positions, std::span<uint16_t> bins);

}  // namespace exactsplit
