#include "counting/bit_planes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <functional>
#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "counting/bit_planes.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<uint8_t, kPlaneWordBits> kByteTag;

#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
HWY_INLINE uint64_t extract_bits(uint64_t word, uint64_t mask) { return _pext_u64(word, mask); }
HWY_INLINE uint64_t deposit_bits(uint64_t bits, uint64_t mask) { return _pdep_u64(bits, mask); }
#else
HWY_INLINE uint64_t extract_bits(uint64_t word, uint64_t mask) {
  uint64_t bits = 0;
  for (int index = 0; mask != 0; mask &= mask - 1, ++index) bits |= (word >> std::countr_zero(mask) & 1) << index;
  return bits;
}
HWY_INLINE uint64_t deposit_bits(uint64_t bits, uint64_t mask) {
  uint64_t word = 0;
  for (; mask != 0; mask &= mask - 1, bits >>= 1) word |= (bits & 1) << std::countr_zero(mask);
  return word;
}
#endif

void extract_words(const uint8_t* values, uint32_t bit_index, std::span<uint64_t> words) {
  const auto bit = hn::Set(kByteTag, static_cast<uint8_t>(1 << bit_index));
  for (uint64_t& result : words) {
    uint64_t word = 0;
    for (size_t offset = 0; offset < kPlaneWordBits; offset += hn::Lanes(kByteTag)) {
      uint64_t bits = 0;
      hn::StoreMaskBits(kByteTag, hn::TestBit(hn::LoadU(kByteTag, values + offset), bit),
                        reinterpret_cast<uint8_t*>(&bits));
      word |= bits << offset;
    }
    result = word;
    values += kPlaneWordBits;
  }
}

void combine_words(std::span<const uint64_t* const> planes, Range words, uint8_t* HWY_RESTRICT values) {
  // The values of this many words stay in the L1 cache while the planes are added.
  constexpr size_t kBatchWordCount = 64;
  for (size_t first = words.begin; first < words.end;
       first += kBatchWordCount, values += kBatchWordCount * kPlaneWordBits) {
    const size_t word_count = std::min<size_t>(kBatchWordCount, words.end - first);
    std::fill_n(values, word_count * kPlaneWordBits, 0);
    for (size_t bit_index = 0; bit_index < planes.size(); ++bit_index) {
      if (planes[bit_index] == nullptr) continue;
      const std::span<const uint64_t> batch(planes[bit_index] + first, word_count);
      if (std::reduce(batch.begin(), batch.end(), uint64_t{0}, std::bit_or()) == 0) continue;
      const auto bit = hn::Set(kByteTag, static_cast<uint8_t>(1 << bit_index));
      HWY_UNROLL(4)
      for (size_t index = 0; index < word_count; ++index) {
        for (size_t offset = 0; offset < kPlaneWordBits; offset += hn::Lanes(kByteTag)) {
          const uint64_t bits = batch[index] >> offset;
          const auto mask = hn::LoadMaskBits(kByteTag, reinterpret_cast<const uint8_t*>(&bits));
          uint8_t* const output = values + index * kPlaneWordBits + offset;
          const auto previous = hn::LoadU(kByteTag, output);
          hn::StoreU(hn::MaskedAddOr(previous, mask, previous, bit), kByteTag, output);
        }
      }
    }
  }
}

size_t count_bits(std::span<const uint64_t> mask) {
  size_t bit_count = 0;
  for (const uint64_t word : mask) bit_count += std::popcount(word);
  return bit_count;
}

// Writes whole words, one more than the bits fill.
void compress_words(std::span<const uint64_t> plane, std::span<const uint64_t> mask, char* output) {
  uint64_t pending_bits = 0;
  size_t bit_count = 0;
  for (size_t index = 0; index < mask.size(); ++index) {
    const uint64_t bits = extract_bits(plane[index], mask[index]);
    const size_t shift = bit_count % kPlaneWordBits;
    pending_bits |= bits << shift;
    std::memcpy(output + bit_count / kPlaneWordBits * sizeof(uint64_t), &pending_bits, sizeof(uint64_t));
    const size_t added_count = std::popcount(mask[index]);
    const uint64_t carried_bits = bits >> 1 >> (kPlaneWordBits - 1 - shift);
    pending_bits = shift + added_count >= kPlaneWordBits ? carried_bits : pending_bits;
    bit_count += added_count;
  }
  std::memcpy(output + bit_count / kPlaneWordBits * sizeof(uint64_t), &pending_bits, sizeof(uint64_t));
}

// Reads up to two words past the bits.
void expand_words(const char* input, std::span<const uint64_t> mask, std::span<uint64_t> plane) {
  size_t bit_count = 0;
  for (size_t index = 0; index < mask.size(); ++index) {
    std::array<uint64_t, 2> words;
    std::memcpy(words.data(), input + bit_count / kPlaneWordBits * sizeof(uint64_t), sizeof(words));
    const size_t shift = bit_count % kPlaneWordBits;
    const uint64_t bits = words[0] >> shift | words[1] << 1 << (kPlaneWordBits - 1 - shift);
    plane[index] = (plane[index] & ~mask[index]) | deposit_bits(bits, mask[index]);
    bit_count += std::popcount(mask[index]);
  }
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {
namespace {

// Each chunk of an encoded plane is a tag, and then its words if it is literal.
enum class ChunkTag : uint8_t { kZeros, kOnes, kLiteral };
constexpr size_t kChunkBytes = kChunkWordCount * sizeof(uint64_t);

}  // namespace

HWY_EXPORT(extract_words);
HWY_EXPORT(combine_words);
HWY_EXPORT(count_bits);
HWY_EXPORT(compress_words);
HWY_EXPORT(expand_words);

void extract_plane(std::span<const uint8_t> values, uint32_t bit_index, std::span<uint64_t> plane) {
  const size_t word_count = values.size() / kPlaneWordBits;
  HWY_DYNAMIC_DISPATCH(extract_words)(values.data(), bit_index, plane.first(word_count));
  std::ranges::fill(plane.subspan(word_count), UINT64_MAX);
  for (size_t row = word_count * kPlaneWordBits; row < values.size(); ++row)
    plane[word_count] ^= uint64_t{(values[row] >> bit_index & 1U) ^ 1U} << row % kPlaneWordBits;
}

void combine_planes(std::span<const uint64_t* const> planes, Range words, uint8_t* values) {
  HWY_DYNAMIC_DISPATCH(combine_words)(planes, words, values);
}

Bytes compress_plane(std::span<const uint64_t> plane, std::span<const uint64_t> mask) {
  const size_t size_bytes = (HWY_DYNAMIC_DISPATCH(count_bits)(mask) + 7) / 8;
  Bytes bits(size_bytes + sizeof(uint64_t), '\0');
  HWY_DYNAMIC_DISPATCH(compress_words)(plane, mask, bits.data());
  bits.resize(size_bytes);
  return bits;
}

void expand_plane(ByteView bits, std::span<const uint64_t> mask, std::span<uint64_t> plane) {
  const size_t size_bytes = (HWY_DYNAMIC_DISPATCH(count_bits)(mask) + 7) / 8;
  if (bits.size() != size_bytes)
    throw_internal("cannot expand a plane: {} bytes, expected {}", bits.size(), size_bytes);
  Bytes padded_bits(size_bytes + 2 * sizeof(uint64_t), '\0');
  bits.copy(padded_bits.data(), size_bytes);
  HWY_DYNAMIC_DISPATCH(expand_words)(padded_bits.data(), mask, plane);
}

void encode_plane(std::span<const uint64_t> plane, std::span<const uint64_t> ignored_rows, ByteWriter& writer) {
  for (size_t first_word = 0; first_word < plane.size(); first_word += kChunkWordCount) {
    uint64_t ones = 0;
    uint64_t zeros = 0;
    for (size_t index = first_word; index < first_word + kChunkWordCount; ++index) {
      const uint64_t rows = ignored_rows.empty() ? UINT64_MAX : ~ignored_rows[index];
      ones |= plane[index] & rows;
      zeros |= ~plane[index] & rows;
    }
    const ChunkTag tag = ones == 0 ? ChunkTag::kZeros : (zeros == 0 ? ChunkTag::kOnes : ChunkTag::kLiteral);
    writer.write_fixed(static_cast<uint8_t>(tag));
    if (tag == ChunkTag::kLiteral) writer.write_raw({reinterpret_cast<const char*>(&plane[first_word]), kChunkBytes});
  }
}

void decode_plane(ByteReader& reader, std::span<uint64_t> plane) {
  for (size_t first_word = 0; first_word < plane.size(); first_word += kChunkWordCount) {
    const auto tag = static_cast<ChunkTag>(reader.read_fixed<uint8_t>());
    if (tag > ChunkTag::kLiteral) throw_internal("cannot decode a plane: word_index={} has an invalid tag", first_word);
    if (tag == ChunkTag::kLiteral) {
      std::memcpy(&plane[first_word], reader.read_raw(kChunkBytes).data(), kChunkBytes);
    } else {
      std::fill_n(&plane[first_word], kChunkWordCount, tag == ChunkTag::kOnes ? UINT64_MAX : 0);
    }
  }
}

}  // namespace exactsplit
#endif
