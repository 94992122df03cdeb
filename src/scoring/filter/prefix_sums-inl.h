// Prefix sums of vectors. Compiled once for each SIMD target.
#if defined(EXACTSPLIT_HISTOGRAM_PREFIX_SUMS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef EXACTSPLIT_HISTOGRAM_PREFIX_SUMS_INL_H
#undef EXACTSPLIT_HISTOGRAM_PREFIX_SUMS_INL_H
#else
#define EXACTSPLIT_HISTOGRAM_PREFIX_SUMS_INL_H
#endif

#include <hwy/highway.h>

#include <cstddef>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

// Returns the inclusive prefix sums of the lanes.
template <size_t kDistance = 1, class Tag>
HWY_INLINE hn::Vec<Tag> accumulate_lanes(Tag tag, hn::Vec<Tag> values) {
  if constexpr (kDistance < hn::MaxLanes(Tag())) {
    return accumulate_lanes<2 * kDistance>(tag, values + hn::SlideUpLanes(tag, values, kDistance));
  } else {
    return values;
  }
}

// Stores `carry` plus the inclusive prefix sums of `values`, and returns the last of them in every lane.
template <class Tag>
HWY_INLINE hn::Vec<Tag> store_prefix_sums(Tag tag, hn::Vec<Tag> values, hn::Vec<Tag> carry, hn::TFromD<Tag>* sums) {
  const auto lane_sums = accumulate_lanes(tag, values);
  hn::StoreU(carry + lane_sums, tag, sums);
  return carry + hn::BroadcastLane<hn::MaxLanes(Tag()) - 1>(lane_sums);
}

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
