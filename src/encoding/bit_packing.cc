#include "encoding/bit_packing.h"

#include <array>
#include <cstring>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "encoding/bit_packing.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

// The kernels for one block. With kFixedWidth > 0 it has kFixedCount values, and the loops unroll to constant shifts.
// With kFixedWidth = 0 they use their run-time parameters.
template <typename Word, int kFixedWidth, size_t kFixedCount>
struct BlockCodec {
  static constexpr int kWordBits = 8 * sizeof(Word);
  static constexpr size_t kStripeLanes = kStripeSize / sizeof(Word);
  // Counts have a base and are accumulated. Bins have none and are assigned.
  static constexpr bool kIsCount = sizeof(Word) == sizeof(uint32_t);
  using Tag = hn::CappedTag<Word, kStripeLanes>;
  using Vector = hn::Vec<Tag>;

  static HWY_INLINE Vector load_packed(const std::byte* packed) {
#if HWY_TARGET == HWY_SCALAR
    Word word = 0;
    std::memcpy(&word, packed, sizeof(word));
    return hn::Set(Tag(), word);
#else
    return hn::BitCast(Tag(), hn::LoadU(hn::Repartition<uint8_t, Tag>(), reinterpret_cast<const uint8_t*>(packed)));
#endif
  }

  static HWY_INLINE void store_packed(Vector words, std::byte* packed) {
#if HWY_TARGET == HWY_SCALAR
    const Word word = hn::GetLane(words);
    std::memcpy(packed, &word, sizeof(word));
#else
    const hn::Repartition<uint8_t, Tag> byte_tag;
    hn::StoreU(hn::BitCast(byte_tag, words), byte_tag, reinterpret_cast<uint8_t*>(packed));
#endif
  }

  static void pack_block(const Word* values, size_t value_count, Word base, int bit_width, std::byte* packed) {
    const Tag tag;
    const int width = kFixedWidth > 0 ? kFixedWidth : bit_width;
    const int stripe_count = static_cast<int>((kFixedWidth > 0 ? kFixedCount : value_count) / kStripeLanes);
    for (size_t lane = 0; lane < kStripeLanes; lane += hn::Lanes(tag)) {
      Vector words = hn::Zero(tag);
      HWY_UNROLL(32)
      for (int stripe = 0; stripe < stripe_count; ++stripe) {
        const int shift = stripe * width % kWordBits;
        Vector value = hn::LoadU(tag, values + stripe * kStripeLanes + lane);
        if constexpr (kIsCount) value = hn::Sub(value, hn::Set(tag, base));
        words = hn::Or(words, hn::ShiftLeftSame(value, shift));
        if (shift + width < kWordBits) continue;
        store_packed(words, packed + stripe * width / kWordBits * kStripeSize + lane * sizeof(Word));
        words = shift + width > kWordBits ? hn::ShiftRightSame(value, kWordBits - shift) : hn::Zero(tag);
      }
      if (stripe_count * width % kWordBits != 0) {
        store_packed(words, packed + stripe_count * width / kWordBits * kStripeSize + lane * sizeof(Word));
      }
    }
  }

  static void unpack_block(const std::byte* HWY_RESTRICT packed, Word base, int bit_width, Word* HWY_RESTRICT values,
                           size_t value_count) {
    const int width = kFixedWidth > 0 ? kFixedWidth : bit_width;
    const Tag tag;
    const Vector mask = hn::Set(tag, static_cast<Word>((uint64_t{1} << width) - 1));
    const int stripe_count = static_cast<int>((kFixedWidth > 0 ? kFixedCount : value_count) / kStripeLanes);
    for (size_t lane = 0; lane < kStripeLanes; lane += hn::Lanes(tag)) {
      HWY_UNROLL(32)
      for (int stripe = 0; stripe < stripe_count; ++stripe) {
        const int shift = stripe * width % kWordBits;
        const size_t offset = stripe * width / kWordBits * kStripeSize + lane * sizeof(Word);
        Vector value = width > 0 ? hn::ShiftRightSame(load_packed(packed + offset), shift) : hn::Zero(tag);
        if (shift + width > kWordBits) {
          value = hn::Or(value, hn::ShiftLeftSame(load_packed(packed + offset + kStripeSize), kWordBits - shift));
        }
        value = hn::And(value, mask);
        Word* destination = values + stripe * kStripeLanes + lane;
        if constexpr (kIsCount) value = hn::Add(hn::Add(value, hn::Set(tag, base)), hn::LoadU(tag, destination));
        hn::StoreU(value, tag, destination);
      }
    }
  }
};

// The kernels by kFixedWidth.
template <typename Word, size_t kFixedCount, typename Widths>
struct CodecTable;
template <typename Word, size_t kFixedCount, int... kWidths>
struct CodecTable<Word, kFixedCount, std::integer_sequence<int, kWidths...>> {
  static constexpr std::array kPack = {&BlockCodec<Word, kWidths, kFixedCount>::pack_block...};
  static constexpr std::array kUnpack = {&BlockCodec<Word, kWidths, kFixedCount>::unpack_block...};
};
using BinCodecs = CodecTable<uint16_t, kBlockValueCount, std::make_integer_sequence<int, 17>>;
using CountCodecs = CodecTable<uint32_t, kBlockValueCount, std::make_integer_sequence<int, 17>>;

size_t select_count_codec(size_t value_count, uint32_t bit_width) {
  return value_count == kBlockValueCount && bit_width < CountCodecs::kPack.size() ? bit_width : 0;
}

void pack_bin_blocks(std::span<const uint16_t> bins, uint32_t bit_width, std::byte* packed) {
  for (size_t index = 0; index < bins.size(); index += kBlockValueCount, packed += bit_width * kStripeSize) {
    BinCodecs::kPack[bit_width](&bins[index], kBlockValueCount, 0, bit_width, packed);
  }
}

void unpack_bin_blocks(const std::byte* packed, uint32_t bit_width, std::span<uint16_t> bins) {
  for (size_t index = 0; index < bins.size(); index += kBlockValueCount, packed += bit_width * kStripeSize) {
    BinCodecs::kUnpack[bit_width](packed, 0, bit_width, &bins[index], kBlockValueCount);
  }
}

void pack_count_block(std::span<const uint32_t> counts, uint32_t base, uint32_t bit_width, std::byte* packed) {
  const size_t codec = select_count_codec(counts.size(), bit_width);
  CountCodecs::kPack[codec](counts.data(), counts.size(), base, bit_width, packed);
}

void add_count_block(const std::byte* packed, uint32_t base, uint32_t bit_width, std::span<uint32_t> counts) {
  const size_t codec = select_count_codec(counts.size(), bit_width);
  CountCodecs::kUnpack[codec](packed, base, bit_width, counts.data(), counts.size());
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(pack_bin_blocks);
HWY_EXPORT(unpack_bin_blocks);
HWY_EXPORT(pack_count_block);
HWY_EXPORT(add_count_block);

void pack_bin_blocks(std::span<const uint16_t> bins, uint32_t bit_width, std::byte* packed) {
  HWY_DYNAMIC_DISPATCH(pack_bin_blocks)(bins, bit_width, packed);
}

void unpack_bin_blocks(const std::byte* packed, uint32_t bit_width, std::span<uint16_t> bins) {
  HWY_DYNAMIC_DISPATCH(unpack_bin_blocks)(packed, bit_width, bins);
}

void pack_count_block(std::span<const uint32_t> counts, uint32_t base, uint32_t bit_width, std::byte* packed) {
  HWY_DYNAMIC_DISPATCH(pack_count_block)(counts, base, bit_width, packed);
}

void add_count_block(const std::byte* packed, uint32_t base, uint32_t bit_width, std::span<uint32_t> counts) {
  HWY_DYNAMIC_DISPATCH(add_count_block)(packed, base, bit_width, counts);
}

}  // namespace exactsplit
#endif
