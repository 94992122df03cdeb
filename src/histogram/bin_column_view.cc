#include "histogram/bin_column_view.h"

#include <hwy/base.h>

#include <algorithm>

#include "histogram/bit_packing.h"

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

std::span<const uint16_t> read_chunk(const BinColumnView& column, Range positions, ChunkBuffer& buffer) {
  positions.end = std::min<size_t>(positions.end, hwy::RoundUpTo(positions.begin + 1, kChunkPositionCount));
  if (column.bit_width == BinColumnView::kUnpackedBitWidth)
    return {get_words(column) + positions.begin, positions.size()};
  const size_t first_position = hwy::RoundDownTo(positions.begin, kBlockValueCount);
  const auto bins = std::span(buffer.bins).first(hwy::RoundUpTo(positions.end, kBlockValueCount) - first_position);
  unpack_bin_blocks(column.data + get_packed_size(first_position, column.bit_width), column.bit_width, bins);
  return bins.subspan(positions.begin - first_position, positions.size());
}

void unpack_bins(const BinColumnView& column, size_t first_position, std::span<uint16_t> bins) {
  auto next = bins.begin();
  visit_chunks(column, {first_position, first_position + bins.size()},
               [&](std::span<const uint16_t> chunk) { next = std::ranges::copy(chunk, next).out; });
}

void gather_bins(const BinColumnView& column, std::span<const uint32_t> positions, std::span<uint16_t> bins) {
  const uint16_t* words = get_words(column);
  const uint32_t bit_width = column.bit_width;
  std::ranges::transform(positions, bins.begin(), [=](uint32_t position) {
    return bit_width == BinColumnView::kUnpackedBitWidth ? words[position]
                                                         : read_packed_bin(words, bit_width, position);
  });
}

}  // namespace exactsplit
