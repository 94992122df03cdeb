// Included once for each Highway target.
#if defined(EXACTSPLIT_COUNTING_COMPRESS_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef EXACTSPLIT_COUNTING_COMPRESS_LANES_INL_H
#undef EXACTSPLIT_COUNTING_COMPRESS_LANES_INL_H
#else
#define EXACTSPLIT_COUNTING_COMPRESS_LANES_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>
#include <cstdint>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// The widest vector that compresses quickly. Older targets compress more than eight 16-bit lanes slowly.
template <typename Value>
using CompressTag = hn::CappedTag<Value, HWY_TARGET <= HWY_AVX3_DL || sizeof(Value) != 2 ? 32 : 8>;

// Moves the lanes of `vector` whose bits are set to the front. Without AVX-512, Highway derives the shuffle of 16-bit
// lanes from a smaller table, which takes twice as long (journal/counting.md).
template <typename Tag>
HWY_INLINE hn::Vec<Tag> compress_lanes([[maybe_unused]] Tag tag, hn::Vec<Tag> vector, uint64_t bits) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (sizeof(hn::TFromD<Tag>) == 2 && hn::MaxLanes(Tag()) == 8) {
    alignas(16) static constexpr auto kShuffles = [] {
      std::array<std::array<uint16_t, 8>, 256> shuffles{};
      for (uint32_t mask = 0; mask < shuffles.size(); ++mask) {
        for (uint32_t rest = mask, lane = 0; rest != 0; rest &= rest - 1)
          shuffles[mask][lane++] = 0x0100 + 0x0202 * std::countr_zero(rest);
      }
      return shuffles;
    }();
    return hn::TableLookupBytes(vector,
                                hn::BitCast(tag, hn::Load(hn::RebindToUnsigned<Tag>(), kShuffles[bits].data())));
  }
#endif
  return hn::CompressBits(vector, reinterpret_cast<const uint8_t*>(&bits));
}

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
