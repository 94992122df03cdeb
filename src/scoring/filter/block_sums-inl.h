// Block sums and prefix sums of counts in floating point, which are exact if the type represents their total.
// Compiled once for each SIMD target.
#if defined(EXACTSPLIT_SEARCH_BLOCK_SUMS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef EXACTSPLIT_SEARCH_BLOCK_SUMS_INL_H
#undef EXACTSPLIT_SEARCH_BLOCK_SUMS_INL_H
#else
#define EXACTSPLIT_SEARCH_BLOCK_SUMS_INL_H
#endif

#include <hwy/highway.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <type_traits>

#include "encoding/histogram_view.h"
#include "scoring/filter/prefix_sums-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// The number of consecutive bins that share one bound. It divides a histogram's stride.
inline constexpr size_t kBlockBins = 16;

template <typename Real>
using RealTag = hn::CappedTag<Real, kBlockBins>;

// Loads one vector of counts. Counts that float does not represent exactly become 2^24.
template <class Tag, typename Count>
HWY_INLINE hn::Vec<Tag> load_counts(Tag tag, const Count* counts) {
  const hn::Rebind<Count, Tag> count_tag;
  const auto integers = hn::LoadU(count_tag, counts);
  if constexpr (std::is_same_v<hn::TFromD<Tag>, int32_t>) {
    return hn::BitCast(tag, hn::Min(integers, hn::Set(count_tag, 1U << 24)));
  } else if constexpr (std::is_same_v<hn::TFromD<Tag>, float>) {
    // AVX2 converts only signed integers in one instruction.
    return hn::ConvertTo(tag, load_counts(hn::RebindToSigned<Tag>(), counts));
  } else if constexpr (std::is_same_v<Count, uint32_t>) {
    return hn::PromoteTo(tag, integers);
  } else {
    return hn::ConvertTo(tag, integers);
  }
}

// Returns partial sums of kBlockCount blocks. With one block for each lane, lane i is the total of block i.
template <size_t kBlockCount, class Tag, typename Count>
HWY_INLINE hn::Vec<Tag> sum_blocks(Tag tag, const Count* counts) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (kBlockCount > 1) {
    const auto first = sum_blocks<kBlockCount / 2>(tag, counts);
    const auto second = sum_blocks<kBlockCount / 2>(tag, counts + kBlockCount / 2 * kBlockBins);
    // AVX2 shuffles quickly only within 128 bits.
    if constexpr (HWY_TARGET != HWY_AVX2 || sizeof(hn::TFromD<Tag>) != 4) {
      return hn::ConcatEven(tag, second, first) + hn::ConcatOdd(tag, second, first);
    } else if constexpr (kBlockCount == 8) {
      return hn::ConcatLowerLower(tag, second, first) + hn::ConcatUpperUpper(tag, second, first);
    } else {
      const hn::Repartition<hwy::UnsignedFromSize<2 * kBlockCount>, Tag> group_tag;
      const auto left = hn::BitCast(group_tag, first);
      const auto right = hn::BitCast(group_tag, second);
      return hn::BitCast(tag, hn::InterleaveLower(group_tag, left, right)) +
             hn::BitCast(tag, hn::InterleaveUpper(group_tag, left, right));
    }
  }
#endif
  auto sums = load_counts(tag, counts);
  HWY_UNROLL(16)
  for (size_t bin = hn::Lanes(tag); bin < kBlockBins; bin += hn::Lanes(tag))
    sums = sums + load_counts(tag, counts + bin);
  return sums;
}

// Sets boundaries[i] to the sum of the first i blocks of `counts`, for i from 0 to the number of blocks.
template <typename Real, typename Count>
void accumulate_blocks(std::span<const Count> counts, Real* boundaries) {
  const RealTag<Real> tag;
  constexpr size_t kLaneCount = hn::MaxLanes(RealTag<Real>());
  const size_t block_count = counts.size() / kBlockBins;
  boundaries[0] = 0;
  auto carry = hn::Zero(tag);
  size_t block = 0;
  for (; block + kLaneCount <= block_count; block += kLaneCount) {
    hn::Vec<RealTag<Real>> sums;
    if constexpr (std::is_same_v<Real, float>) {
      sums =
          hn::ConvertTo(tag, sum_blocks<kLaneCount>(hn::RebindToSigned<RealTag<Real>>(), &counts[block * kBlockBins]));
    } else {
      sums = sum_blocks<kLaneCount>(tag, &counts[block * kBlockBins]);
    }
    carry = store_prefix_sums(tag, sums, carry, boundaries + block + 1);
  }
  for (Real sum = hn::GetLane(carry); block < block_count; ++block) {
    sum += hn::ReduceSum(tag, sum_blocks<1>(tag, &counts[block * kBlockBins]));
    boundaries[block + 1] = sum;
  }
}

// Sets left_counts[class_index * kBlockBins + i] to bases[class_index * base_stride] plus the count of the block's bin
// i, or of its bins 0 to i if kIsCumulative.
template <bool kIsCumulative, typename Real, typename Count>
HWY_INLINE void expand_block(HistogramView<const Count> histogram, size_t block, const Real* bases, size_t base_stride,
                             Real* left_counts) {
  const RealTag<Real> tag;
  for (size_t class_index = 0; class_index < histogram.shape.class_count; ++class_index) {
    const Count* counts = histogram.counts + class_index * histogram.shape.get_stride() + block * kBlockBins;
    auto carry = hn::Set(tag, bases[class_index * base_stride]);
    for (size_t bin = 0; bin < kBlockBins; bin += hn::Lanes(tag), left_counts += hn::Lanes(tag)) {
      if constexpr (kIsCumulative) {
        carry = store_prefix_sums(tag, load_counts(tag, counts + bin), carry, left_counts);
      } else {
        hn::StoreU(carry + load_counts(tag, counts + bin), tag, left_counts);
      }
    }
  }
}

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
