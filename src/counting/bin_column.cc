#include "counting/bin_column.h"

#include <hwy/base.h>

#include <algorithm>
#include <array>
#include <bit>

#include "common/error.h"
#include "encoding/bit_packing.h"

namespace exactsplit {
namespace {

// The header is one byte with the bit width, padded to keep the stripes aligned.
constexpr size_t kHeaderSize = kStripeSize;

size_t get_size_at_width(size_t position_count, uint32_t bit_width) {
  return kHeaderSize + get_packed_size(hwy::RoundUpTo(position_count, kBlockValueCount), bit_width);
}

uint32_t get_max_bit_width(uint32_t bin_count) { return std::bit_width(bin_count - 1); }

uint32_t find_bit_width(std::span<const uint16_t> bins, uint32_t max_bit_width) {
  uint16_t used_bits = 1;
  for (size_t first = 0; first < bins.size() && used_bits >> (max_bit_width - 1) == 0; first += kChunkPositionCount) {
    for (const uint16_t bin : bins.subspan(first, std::min(kChunkPositionCount, bins.size() - first))) used_bits |= bin;
  }
  return std::bit_width(used_bits);
}

}  // namespace

size_t get_bin_column_size(size_t position_count, uint32_t bin_count) {
  return get_size_at_width(position_count, get_max_bit_width(bin_count));
}

size_t pack_bin_column(std::span<const uint16_t> position_bins, uint32_t bin_count, std::span<std::byte> output) {
  const uint32_t bit_width = find_bit_width(position_bins, get_max_bit_width(bin_count));
  std::ranges::fill(output.first(kHeaderSize), std::byte{0});
  output[0] = static_cast<std::byte>(bit_width);
  const size_t size = get_size_at_width(position_bins.size(), bit_width);
  const std::span<std::byte> packed = output.first(size).subspan(kHeaderSize);
  if (bit_width == BinColumnView::kUnpackedBitWidth) {
    std::fill(std::ranges::copy(std::as_bytes(position_bins), packed.begin()).out, packed.end(), std::byte{0});
    return size;
  }
  const size_t whole_count = hwy::RoundDownTo(position_bins.size(), kBlockValueCount);
  pack_bin_blocks(position_bins.first(whole_count), bit_width, packed.data());
  if (whole_count < position_bins.size()) {
    std::array<uint16_t, kBlockValueCount> last_block{};
    std::ranges::copy(position_bins.subspan(whole_count), last_block.begin());
    pack_bin_blocks(last_block, bit_width, &packed[get_packed_size(whole_count, bit_width)]);
  }
  return size;
}

BinColumnView view_packed_bins(std::span<const std::byte> bytes, size_t position_count, uint32_t bin_count) {
  const uint32_t bit_width = bytes.empty() ? 0 : static_cast<uint32_t>(bytes[0]);
  if (bit_width == 0 || bit_width > get_max_bit_width(bin_count)) {
    throw_internal("cannot read bin column: bit_width={}, expected 1 to {}", bit_width, get_max_bit_width(bin_count));
  }
  const size_t expected_size = get_size_at_width(position_count, bit_width);
  if (bytes.size() < expected_size) {
    throw_internal("cannot read bin column: size={}, expected at least {}", bytes.size(), expected_size);
  }
  return {bytes.data() + kHeaderSize, position_count, bin_count, bit_width};
}

}  // namespace exactsplit
