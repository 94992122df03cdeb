#include "counting/bin_column_view.h"

#include <hwy/base.h>

#include <algorithm>

#include "encoding/bit_packing.h"

namespace exactsplit {
namespace {

const uint16_t* get_words(const BinColumnView& column) { return reinterpret_cast<const uint16_t*>(column.data); }

uint16_t read_packed_bin(const uint16_t* words, uint32_t bit_width, uint32_t position) {
  constexpr uint32_t kWordBits = 16;
  constexpr uint32_t kLaneCount = kStripeSize / sizeof(uint16_t);
  // A block fills whole words, so each lane is one bit stream through all blocks.
  const uint16_t* lane = words + position % kLaneCount;
  const uint32_t first_bit = position / kLaneCount * bit_width;
  const uint32_t low_word = lane[first_bit / kWordBits * kLaneCount];
  const uint32_t high_word = lane[(first_bit + bit_width - 1) / kWordBits * kLaneCount];
  return ((low_word | high_word << kWordBits) >> (first_bit % kWordBits)) & ((1U << bit_width) - 1);
}

}  // namespace

Chunk read_chunk(const BinColumnView& column, Range positions, std::span<uint16_t> buffer) {
  positions.end = std::min(positions.end, (positions.begin | (buffer.size() - 1)) + 1);
  const Prefetcher prefetcher{column.data + (positions.begin + buffer.size()) * column.bit_width / 8,
                              kUnrollFactor * column.bit_width / 8};
  if (column.bit_width == BinColumnView::kUnpackedBitWidth) {
    return {{get_words(column) + positions.begin, positions.size()}, prefetcher};
  }
  const size_t first_position = hwy::RoundDownTo(positions.begin, kBlockValueCount);
  const auto bins = buffer.first(hwy::RoundUpTo(positions.end, kBlockValueCount) - first_position);
  unpack_bin_blocks(column.data + get_packed_size(first_position, column.bit_width), column.bit_width, bins);
  return {bins.subspan(positions.begin - first_position, positions.size()), prefetcher};
}

void gather_bins(const BinColumnView& column, std::span<const uint32_t> positions, std::span<uint16_t> bins) {
  const uint16_t* words = get_words(column);
  const uint32_t bit_width = column.bit_width;
  std::ranges::transform(positions, bins.begin(), [=](uint32_t position) {
    return bit_width == BinColumnView::kUnpackedBitWidth ? words[position]
                                                         : read_packed_bin(words, bit_width, position);
  });
}

void gather_ascending_bins(const BinColumnView& column, std::span<const uint32_t> positions, std::span<uint16_t> bins) {
  if (positions.empty()) return;
  const uint64_t end_position = positions.back() + 1;
  if (is_sparse({positions.front(), end_position}, positions.size())) return gather_bins(column, positions, bins);
  ChunkBuffer buffer;
  while (!positions.empty()) {
    const size_t first_position = positions.front();
    Chunk chunk = read_chunk(column, {first_position, end_position}, buffer.bins);
    const auto candidates = positions.first(std::min(positions.size(), chunk.bins.size()));
    const size_t count = std::ranges::lower_bound(candidates, first_position + chunk.bins.size()) - candidates.begin();
    run_unrolled(
        count, chunk.prefetcher, [=](size_t index) { return chunk.bins[positions[index] - first_position]; },
        [=](size_t index, size_t bin) { bins[index] = bin; });
    positions = positions.subspan(count);
    bins = bins.subspan(count);
  }
}

}  // namespace exactsplit
