// Compiled once for each Highway target. Include it after <hwy/highway.h>.
#if defined(EXACTSPLIT_KEY_BATCH_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef EXACTSPLIT_KEY_BATCH_INL_H
#undef EXACTSPLIT_KEY_BATCH_INL_H
#else
#define EXACTSPLIT_KEY_BATCH_INL_H
#endif

#include <hwy/cache_control.h>
#include <hwy/highway.h>

#include <array>
#include <bit>
#include <cmath>
#include <cstddef>
#include <cstdint>

#include "binning/float_key.h"

// Converts batches of values to the keys of float_key.h.
HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

inline constexpr size_t kMaxLaneCount = 16;
inline constexpr size_t kBatchSize = 512;

using KeyTag = hn::CappedTag<int32_t, kMaxLaneCount>;
using KeyVector = hn::Vec<KeyTag>;
using KeyMask = hn::Mask<KeyTag>;
inline constexpr KeyTag kKeyTag;

HWY_INLINE KeyVector get_magnitudes(KeyVector bits) {
  return hn::And(bits, hn::Set(kKeyTag, hwy::LimitsMax<int32_t>()));
}

HWY_INLINE KeyVector compute_keys(KeyVector bits) {
  return hn::IfNegativeThenNegOrUndefIfZero(bits, get_magnitudes(bits));
}

// `parameters` are results of pack_cell_parameter.
HWY_INLINE KeyVector find_cells(KeyVector keys, KeyVector parameters) {
  const auto shifts = hn::ShiftRight<kCellIndexBits>(hn::BitCast(hn::RebindToUnsigned<KeyTag>(), parameters));
  return hn::And(hn::Add(hn::Shr(keys, hn::BitCast(kKeyTag, shifts)), parameters),
                 hn::Set(kKeyTag, (1 << kCellIndexBits) - 1));
}

// A batch of float32 values.
class FloatKeys {
 public:
  FloatKeys(const float* values, size_t /*count*/) : values_(values) {}

  [[nodiscard]] HWY_INLINE KeyVector load_bits(size_t index) const {
    hwy::Prefetch(values_ + index + kBatchSize);
    return hn::BitCast(kKeyTag, hn::LoadU(hn::RebindToFloat<KeyTag>(), values_ + index));
  }

 private:
  const float* values_;
};

// A batch of float64 values, each rounded down to float32.
class DoubleKeys {
 public:
  DoubleKeys(const double* values, size_t count) : values_(values) {
#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128
    // DemoteTo of these targets makes infinity finite.
    for (size_t index = 0; index < count; ++index) {
      const auto nearest = static_cast<float>(values[index]);
      bits_[index] = std::bit_cast<int32_t>(nearest > values[index] ? std::nextafter(nearest, -HUGE_VALF) : nearest);
      rounded_[index] = std::islessgreater(nearest, values[index]) ? -1 : 0;
    }
#else
    const hn::Repartition<double, KeyTag> tag;
    const hn::RebindToFloat<KeyTag> float_tag;
    const hn::Half<decltype(float_tag)> half_tag;
    const auto join_masks = [&](hn::Mask<decltype(tag)> low, hn::Mask<decltype(tag)> high) HWY_ATTR {
      return hn::VecFromMask(kKeyTag, hn::RebindMask(kKeyTag, hn::OrderedDemote2MasksTo(float_tag, tag, low, high)));
    };
    for (size_t index = 0; index < count; index += hn::Lanes(kKeyTag)) {
      const auto low = hn::LoadU(tag, values + index);
      const auto high = hn::LoadU(tag, values + index + hn::Lanes(tag));
      const auto narrow_low = hn::DemoteTo(half_tag, low);
      const auto narrow_high = hn::DemoteTo(half_tag, high);
      const auto nearest_low = hn::PromoteTo(tag, narrow_low);
      const auto nearest_high = hn::PromoteTo(tag, narrow_high);
      const KeyVector above = join_masks(hn::Gt(nearest_low, low), hn::Gt(nearest_high, high));
      const KeyVector below = join_masks(hn::Lt(nearest_low, low), hn::Lt(nearest_high, high));
      const KeyVector bits = hn::BitCast(kKeyTag, hn::Combine(float_tag, narrow_high, narrow_low));
      hn::Store(hn::IfNegativeThenElse(bits, hn::Sub(bits, above), hn::Add(bits, above)), kKeyTag, &bits_[index]);
      hn::Store(hn::Or(above, below), kKeyTag, &rounded_[index]);
    }
#endif
  }

  [[nodiscard]] HWY_INLINE KeyVector load_bits(size_t index) const {
    hwy::Prefetch(values_ + index + kBatchSize);
    hwy::Prefetch(values_ + index + kBatchSize + kMaxLaneCount / 2);
    return hn::Load(kKeyTag, &bits_[index]);
  }
  [[nodiscard]] HWY_INLINE KeyMask is_rounded(size_t index) const {
    return hn::MaskFromVec(hn::Load(kKeyTag, &rounded_[index]));
  }

 private:
  HWY_ALIGN std::array<int32_t, kBatchSize> bits_;
  HWY_ALIGN std::array<int32_t, kBatchSize> rounded_;  // -1 if the value is not a float32, else 0.
  const double* values_;
};

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
