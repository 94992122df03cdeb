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
#include <cstddef>
#include <cstdint>

// Converts batches of values to the keys of bin_lookup_table.h.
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
  DoubleKeys(const double* values, size_t count) {
    const hn::CappedTag<double, kMaxLaneCount> tag;
    const hn::Rebind<float, decltype(tag)> float_tag;
    const hn::Rebind<int32_t, decltype(tag)> key_tag;
    const auto narrow_mask = [&](hn::Mask<decltype(tag)> mask) HWY_ATTR {
      return hn::VecFromMask(key_tag, hn::RebindMask(key_tag, hn::DemoteMaskTo(float_tag, tag, mask)));
    };
    for (size_t index = 0; index < count; index += hn::Lanes(tag)) {
      hwy::Prefetch(values + index + kBatchSize);
      const auto exact = hn::LoadU(tag, values + index);
      const auto nearest = hn::DemoteTo(float_tag, exact);
      const auto above = narrow_mask(hn::Gt(hn::PromoteTo(tag, nearest), exact));
      const auto below = narrow_mask(hn::Lt(hn::PromoteTo(tag, nearest), exact));
      const auto bits = hn::BitCast(key_tag, nearest);
      hn::Store(hn::IfNegativeThenElse(bits, hn::Sub(bits, above), hn::Add(bits, above)), key_tag, &bits_[index]);
      hn::Store(hn::Or(above, below), key_tag, &rounded_[index]);
    }
  }

  [[nodiscard]] HWY_INLINE KeyVector load_bits(size_t index) const { return hn::Load(kKeyTag, &bits_[index]); }
  [[nodiscard]] HWY_INLINE KeyMask is_rounded(size_t index) const {
    return hn::MaskFromVec(hn::Load(kKeyTag, &rounded_[index]));
  }

 private:
  HWY_ALIGN std::array<int32_t, kBatchSize> bits_;
  HWY_ALIGN std::array<int32_t, kBatchSize> rounded_;  // -1 if the value is not a float32, else 0.
};

}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
