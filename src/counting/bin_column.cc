#include "counting/bin_column.h"

#include <hwy/base.h>
#include <hwy/cache_control.h>

#include <algorithm>
#include <bit>

#include "common/error.h"
#include "counting/pending_prefetch.h"
#include "encoding/bit_packing.h"

namespace exactsplit {
namespace {

// The header is one byte with the bit width, padded to keep the stripes aligned.
constexpr size_t kHeaderSize = kStripeSize;

size_t get_chunk_offset(size_t chunk_index, uint32_t bit_width) {
  return kHeaderSize + chunk_index * get_packed_size(kChunkRowCount, bit_width);
}

uint32_t compute_bit_width(uint32_t max_bin) { return std::bit_width(max_bin | 1); }

uint32_t find_bit_width(std::span<const uint16_t> bins) {
  uint16_t used_bits = 0;
  for (const uint16_t bin : bins) used_bits |= bin;
  return compute_bit_width(used_bits);
}

}  // namespace

size_t get_bin_column_size(size_t row_count, uint32_t bin_count) {
  return get_chunk_offset(hwy::DivCeil(row_count, kChunkRowCount), compute_bit_width(bin_count - 1));
}

BinColumnWriter::BinColumnWriter(uint32_t bin_count, std::span<std::byte> output, bool may_omit_bit)
    : output_(output),
      max_bit_width_(compute_bit_width(bin_count - 1)),
      bit_width_(may_omit_bit ? compute_bit_width(bin_count - 2) : max_bit_width_) {}

void BinColumnWriter::append_bins(std::span<const uint16_t> bins) {
  while (!bins.empty()) {
    const std::span<const uint16_t> part = bins.first(std::min(bins.size(), kChunkRowCount - pending_count_));
    bins = bins.subspan(part.size());
    if (part.size() == kChunkRowCount) {
      write_chunk(part);
      continue;
    }
    std::ranges::copy(part, &pending_bins_[pending_count_]);
    pending_count_ = (pending_count_ + part.size()) % kChunkRowCount;
    if (pending_count_ == 0) write_chunk(pending_bins_);
  }
}

void BinColumnWriter::write_chunk(std::span<const uint16_t> bins) {
  if (bit_width_ < max_bit_width_ && find_bit_width(bins) > bit_width_) {
    alignas(64) BinChunk earlier_bins;
    for (size_t index = chunk_count_; index-- > 0;) {
      unpack_bin_blocks(&output_[get_chunk_offset(index, bit_width_)], bit_width_, earlier_bins);
      pack_bin_blocks(earlier_bins, max_bit_width_, &output_[get_chunk_offset(index, max_bit_width_)]);
    }
    bit_width_ = max_bit_width_;
  }
  pack_bin_blocks(bins, bit_width_, &output_[get_chunk_offset(chunk_count_++, bit_width_)]);
}

size_t BinColumnWriter::finish_column() {
  if (pending_count_ > 0) {
    std::fill(pending_bins_.begin() + pending_count_, pending_bins_.end(), 0);
    write_chunk(pending_bins_);
  }
  std::ranges::fill(output_.first(kHeaderSize), std::byte{0});
  output_[0] = static_cast<std::byte>(bit_width_);
  return get_chunk_offset(chunk_count_, bit_width_);
}

BinColumnView::BinColumnView(std::span<const std::byte> bytes, size_t row_count, uint32_t bin_count)
    : data_(bytes.data()), row_count_(row_count), bit_width_(bytes.empty() ? 0 : static_cast<uint32_t>(bytes[0])) {
  if (bit_width_ == 0 || bit_width_ > compute_bit_width(bin_count - 1)) {
    throw_internal("cannot read bin column: bit_width={}, expected 1 to {}", bit_width_,
                   compute_bit_width(bin_count - 1));
  }
  const size_t expected_size = get_chunk_offset(hwy::DivCeil(row_count, kChunkRowCount), bit_width_);
  if (bytes.size() < expected_size) {
    throw_internal("cannot read bin column: size={}, expected at least {}", bytes.size(), expected_size);
  }
}

std::span<const std::byte> BinColumnView::get_chunk_bytes(size_t first_row, size_t end_row) const {
  const auto find_chunk = [this](size_t row) {
    return data_ + get_chunk_offset(hwy::DivCeil(std::min(row, row_count_), kChunkRowCount), bit_width_);
  };
  return {find_chunk(first_row), find_chunk(end_row)};
}

std::span<const uint16_t> BinColumnView::unpack_chunk(size_t first_row, BinChunk& bins) const {
  unpack_bin_blocks(data_ + get_chunk_offset(first_row / kChunkRowCount, bit_width_), bit_width_, bins);
  return {bins.data(), std::min(kChunkRowCount, row_count_ - first_row)};
}

std::span<const uint16_t> BinColumnView::read_chunk(size_t first_row, BinChunk& bins) const {
  const std::span<const uint16_t> result = unpack_chunk(first_row, bins);
  // The hardware prefetcher pauses while the caller processes a chunk.
  prefetch_bytes(get_chunk_bytes(first_row + 2 * kChunkRowCount, first_row + 3 * kChunkRowCount));
  return result;
}

const uint16_t* BinColumnView::get_words() const { return reinterpret_cast<const uint16_t*>(data_ + kHeaderSize); }

void BinColumnView::gather_bins(std::span<const uint32_t> rows, uint16_t* bins) const {
  constexpr size_t kPrefetchDistance = 48;
  constexpr uint32_t kWordBits = 16;
  constexpr uint32_t kLaneCount = kStripeSize / sizeof(uint16_t);
  const uint16_t* const words = get_words();
  const uint32_t bit_width = bit_width_;
  // A block fills whole words, so each lane is one bit stream through all blocks.
  const auto find_word = [=](uint32_t row, uint32_t bit_index) {
    return words + row % kLaneCount + (row / kLaneCount * bit_width + bit_index) / kWordBits * kLaneCount;
  };
  for (size_t index = 0; index < rows.size(); ++index) {
    const uint32_t later_row = rows[std::min(index + kPrefetchDistance, rows.size() - 1)];
    hwy::Prefetch(find_word(later_row, 0));
    hwy::Prefetch(find_word(later_row, bit_width - 1));
    const uint32_t row = rows[index];
    const uint32_t bits = *find_word(row, 0) | uint32_t{*find_word(row, bit_width - 1)} << kWordBits;
    bins[index] = (bits >> (row / kLaneCount * bit_width % kWordBits)) & ((1U << bit_width) - 1);
  }
}

}  // namespace exactsplit
