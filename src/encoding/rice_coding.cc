#include "encoding/rice_coding.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>

#include "encoding/bit_packing.h"
#include "encoding/scratch_buffer.h"
#include "encoding/segment_encoding.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "encoding/rice_coding.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

// A plane consists of whole words.
using PlaneWord = uint16_t;
constexpr size_t kWordBits = 16;
constexpr hn::CappedTag<uint32_t, kWordBits> kTag;
constexpr size_t kMaxPlaneCount = 32;
constexpr size_t kMaxVarintCount = 4;

bool has_plane(size_t plane_index, size_t part_count) {
  return plane_index < kMaxPlaneCount && part_count > kMaxVarintCount;
}

// Returns `size` elements, and padding for one word.
uint32_t* get_scratch(size_t size) {
  thread_local ScratchBuffer<uint32_t> buffer;
  return buffer.get_span(size + kWordBits).data();
}

// Appends the header and the low bits of a block, and writes its high parts.
void append_block(std::span<const uint32_t> counts, uint32_t* HWY_RESTRICT parts, Bytes& output) {
  const uint32_t size = counts.size();
  const uint32_t sum = std::accumulate(counts.begin(), counts.end(), 0U);
  const uint32_t center = 4 * uint64_t{sum} < 5 * size ? 0 : (sum + size / 2) / size;
  uint32_t residual_sum = 0;
  for (size_t index = 0; index < size; ++index) {
    const auto difference = static_cast<int32_t>(counts[index] - center);
    parts[index] = center == 0 ? difference : difference << 1 ^ difference >> 31;
    residual_sum += parts[index];
  }
  const uint32_t bit_width = std::bit_width(uint64_t{residual_sum} * 5 / 9 / size);
  append_varint(center, output);
  output.push_back(static_cast<char>(bit_width));
  if (bit_width == 0) return;
  HWY_ALIGN std::array<uint32_t, kBlockValueCount> low_parts;
  for (size_t index = 0; index < size; ++index) {
    low_parts[index] = parts[index] & ((1U << bit_width) - 1);
    parts[index] >>= bit_width;
  }
  append_packed_words({low_parts.data(), size}, 0, bit_width, output);
}

void append_rice_code(std::span<const uint32_t> counts, Bytes& output) {
  uint32_t* parts = get_scratch(counts.size());
  for (size_t first = 0; first < counts.size(); first += kBlockValueCount) {
    append_block(get_block(counts, first), parts + first, output);
  }
  size_t part_count = counts.size();
  uint32_t plane_index = 0;
  for (; has_plane(plane_index, part_count); ++plane_index) {
    std::array<PlaneWord, 65536 / kWordBits> plane;
    const size_t word_count = hwy::DivCeil(part_count, kWordBits);
    std::fill_n(parts + part_count, kWordBits, 0);
    part_count = 0;
    for (size_t word_index = 0; word_index < word_count; ++word_index) {
      uint64_t word = 0;
      for (size_t lane = 0; lane < kWordBits; lane += hn::Lanes(kTag)) {
        const auto values = hn::LoadU(kTag, parts + word_index * kWordBits + lane);
        const auto is_greater = hn::Ne(hn::Max(values, hn::Set(kTag, plane_index)), hn::Set(kTag, plane_index));
        hn::StoreU(hn::Compress(values, is_greater), kTag, parts + part_count);
        part_count += hn::CountTrue(kTag, is_greater);
        word |= hn::BitsFromMask(kTag, is_greater) << lane;
      }
      plane[word_index] = word;
    }
    output.append(reinterpret_cast<const char*>(plane.data()), word_count * sizeof(PlaneWord));
  }
  for (size_t index = 0; index < part_count; ++index) append_varint(parts[index], output);
}

PlaneWord load_word(ByteView plane, size_t word_index) {
  PlaneWord word = 0;
  std::memcpy(&word, &plane[word_index * sizeof(word)], sizeof(word));
  return word;
}

// Returns the high parts, which it expands in place from the last plane to the first.
const uint32_t* read_high_parts(ByteReader& reader, size_t part_count) {
  uint32_t* parts = get_scratch(part_count);
  std::array<ByteView, kMaxPlaneCount> planes;
  std::array<size_t, kMaxPlaneCount> set_bit_counts{};
  size_t plane_count = 0;
  for (; has_plane(plane_count, part_count); ++plane_count) {
    const size_t word_count = hwy::DivCeil(part_count, kWordBits);
    const ByteView plane = planes[plane_count] = reader.read_raw(word_count * sizeof(PlaneWord));
    part_count = 0;
    for (size_t index = 0; index < word_count; ++index) part_count += hwy::PopCount(load_word(plane, index));
    set_bit_counts[plane_count] = part_count;
  }
  for (size_t index = 0; index < part_count; ++index) parts[index] = reader.read_varint();
  for (size_t plane_index = plane_count; plane_index-- > 0;) {
    const ByteView plane = planes[plane_index];
    const uint32_t* greater_parts = parts + set_bit_counts[plane_index];
    for (size_t index = plane.size() * 8; index > 0;) {
      index -= hn::Lanes(kTag);
      const uint64_t bits = load_word(plane, index / kWordBits) >> index % kWordBits;
      const auto is_greater = hn::LoadMaskBits(kTag, reinterpret_cast<const uint8_t*>(&bits));
      greater_parts -= hn::CountTrue(kTag, is_greater);
      const auto values = hn::Expand(hn::LoadU(kTag, greater_parts), is_greater);
      hn::StoreU(hn::IfThenElse(is_greater, values, hn::Set(kTag, plane_index)), kTag, parts + index);
    }
  }
  return parts;
}

void add_rice_code(ByteReader& reader, std::span<uint32_t> counts) {
  struct Block {
    uint32_t center;
    uint32_t bit_width;
    const char* low_bits;
  };
  std::array<Block, 65536 / kBlockValueCount> blocks;
  for (size_t first = 0; first < counts.size(); first += kBlockValueCount) {
    auto& [center, bit_width, low_bits] = blocks[first / kBlockValueCount];
    center = reader.read_varint();
    bit_width = reader.read_fixed<uint8_t>();
    if (bit_width >= 32) throw_internal("cannot decode histogram: bit_width={}, expected less than 32", bit_width);
    low_bits = reader.read_raw(get_packed_size(get_block(counts, first).size(), bit_width)).data();
  }
  const uint32_t* parts = read_high_parts(reader, counts.size());
  for (size_t first = 0; first < counts.size(); first += kBlockValueCount) {
    const auto [center, bit_width, low_bits] = blocks[first / kBlockValueCount];
    const std::span<uint32_t> block = get_block(counts, first);
    HWY_ALIGN std::array<uint32_t, kBlockValueCount> low_parts{};
    if (bit_width > 0) {
      add_count_block(reinterpret_cast<const std::byte*>(low_bits), 0, bit_width, {low_parts.data(), block.size()});
    }
    for (size_t index = 0; index < block.size(); ++index) {
      const uint32_t residual = parts[first + index] << bit_width | low_parts[index];
      block[index] += center == 0 ? residual : center + (residual >> 1 ^ -(residual & 1));
    }
  }
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(append_rice_code);
HWY_EXPORT(add_rice_code);

void append_rice_code(std::span<const uint32_t> counts, Bytes& output) {
  HWY_DYNAMIC_DISPATCH(append_rice_code)(counts, output);
}

void add_rice_code(ByteReader& reader, std::span<uint32_t> counts) {
  HWY_DYNAMIC_DISPATCH(add_rice_code)(reader, counts);
}

}  // namespace exactsplit
#endif
