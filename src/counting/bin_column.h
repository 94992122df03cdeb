#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

// A packed column stores the bin of each row of a shard, in row order. Its bytes hold no pointers, so they can be
// spilled as they are. They must be 2-byte aligned.
namespace exactsplit {

// Changes with the layout of the bytes, so that stored columns of another layout are not found.
inline constexpr uint32_t kBinColumnFormat = 1;

// Columns are written and read in chunks of this many rows.
inline constexpr size_t kChunkRowCount = 1024;

using BinChunk = std::array<uint16_t, kChunkRowCount>;

// Returns the greatest size in bytes of a packed column.
size_t get_bin_column_size(size_t row_count, uint32_t bin_count);

// Packs a column. A column without missing values may take one bit less for each row. Not thread-safe.
class BinColumnWriter {
 public:
  // `output` has get_bin_column_size bytes. Without `may_omit_bit`, it saves the search for missing values.
  BinColumnWriter(uint32_t bin_count, std::span<std::byte> output, bool may_omit_bit = true);

  void append_bins(std::span<const uint16_t> bins);

  // Returns the size to which `output` may be truncated.
  size_t finish_column();

 private:
  void write_chunk(std::span<const uint16_t> bins);

  alignas(64) BinChunk pending_bins_;
  size_t pending_count_ = 0;
  std::span<std::byte> output_;
  size_t chunk_count_ = 0;
  uint32_t max_bit_width_;
  uint32_t bit_width_;
};

// Reads a packed column in memory that the caller owns. Thread-safe.
class BinColumnView {
 public:
  // Throws kInternal if the header or the size of `bytes` is invalid. The bins are not validated: the caller verifies
  // the checksum of bytes that were spilled.
  BinColumnView(std::span<const std::byte> bytes, size_t row_count, uint32_t bin_count);

  // Unpacks the chunk at `first_row`, a multiple of kChunkRowCount, and returns the part of `bins` that has rows.
  std::span<const uint16_t> read_chunk(size_t first_row, BinChunk& bins) const;
  // The same, without prefetching later chunks.
  std::span<const uint16_t> unpack_chunk(size_t first_row, BinChunk& bins) const;
  // Returns the packed bytes of those chunks that begin in the rows from `first_row` to `end_row`, exclusive.
  [[nodiscard]] std::span<const std::byte> get_chunk_bytes(size_t first_row, size_t end_row) const;

  // Writes the bin of rows[i] to bins[i].
  void gather_bins(std::span<const uint32_t> rows, uint16_t* bins) const;

  // For loops that unpack bins themselves: the first stripe (bit_packing.h). The stripe before it is readable.
  [[nodiscard]] const uint16_t* get_words() const;
  [[nodiscard]] uint32_t get_bit_width() const { return bit_width_; }

 private:
  const std::byte* data_;
  size_t row_count_;
  uint32_t bit_width_;
};

}  // namespace exactsplit
