#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "common/range_set.h"
#include "counting/indexed_access.h"

// Read access to bin columns. All functions are thread-safe.
namespace exactsplit {

// The bins of one column of a shard, by position, in memory that the caller owns.
struct BinColumnView {
  static constexpr uint32_t kUnpackedBitWidth = 16;

  const std::byte* data = nullptr;  // An array of uint16_t at kUnpackedBitWidth, else whole blocks (bit_packing.h).
  size_t position_count = 0;
  uint32_t bin_count = 0;  // Every bin is below it.
  uint32_t bit_width = 0;
};

inline BinColumnView view_unpacked_bins(std::span<const uint16_t> bins, uint32_t bin_count) {
  return {std::as_bytes(bins).data(), bins.size(), bin_count, BinColumnView::kUnpackedBitWidth};
}

// Columns are processed in chunks that fit in the L1 cache. Chunk i starts at position i * kChunkPositionCount.
inline constexpr size_t kChunkPositionCount = 8192;

struct alignas(64) ChunkBuffer {
  std::array<uint16_t, kChunkPositionCount> bins;
};

// Returns whether random access to `selected_count` of `positions` is faster than unpacking their chunks.
inline bool is_sparse(Range positions, size_t selected_count) { return positions.size() > 64 * selected_count; }

struct Chunk {
  std::span<const uint16_t> bins;
  Prefetcher prefetcher;  // For a loop over all of `bins`.
};

// Returns the bins of the non-empty `positions`, up to the next multiple of buffer.size(), which is a power of two and
// at least 512. The result refers to `buffer` or to the column.
Chunk read_chunk(const BinColumnView& column, Range positions, std::span<uint16_t> buffer);

// Calls `visit` with each Chunk of `positions`, in order.
template <typename Visit>
void visit_chunks(const BinColumnView& column, Range positions, ChunkBuffer& buffer, Visit visit) {
  while (!positions.empty()) {
    const Chunk chunk = read_chunk(column, positions, buffer.bins);
    visit(chunk);
    positions.begin += chunk.bins.size();
  }
}

// Writes the bin at positions[i] to bins[i].
void gather_bins(const BinColumnView& column, std::span<const uint32_t> positions, std::span<uint16_t> bins);

// The same for ascending positions. Faster if they are dense.
void gather_ascending_bins(const BinColumnView& column, std::span<const uint32_t> positions, std::span<uint16_t> bins);

}  // namespace exactsplit
