#include "input/synthetic/realistic_features.h"

#include <cmath>
#include <numbers>
#include <numeric>

#include "input/synthetic/random_streams.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "input/synthetic/realistic_features.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::synthetic::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<int32_t> kSignedTag;
constexpr hn::Rebind<int16_t, hn::ScalableTag<int32_t>> kVariateTag;
constexpr hn::ScalableTag<float> kFloatTag;
using SignedVector = hn::Vec<hn::ScalableTag<int32_t>>;
using FloatVector = hn::Vec<hn::ScalableTag<float>>;

constexpr int kWeightFractionBits = 4;
// Adding these to the bits of a float32 multiplies it by 2, and by about e.
constexpr int32_t kLog2Unit = 1 << 23;
constexpr double kLogUnit = std::numbers::log2e * kLog2Unit;
constexpr int32_t kBitsOfOne = 127 * kLog2Unit;
constexpr int32_t kQuietNanBits = 0x7FC00000;
constexpr int32_t kSentinelUnit = 1 << 14;

// Returns the standard deviation of the argument of compute_value.
constexpr double get_variate_scale(FeatureKind kind) {
  if (kind == FeatureKind::kRatio) return 0.9 * kLog2Unit;
  if (kind == FeatureKind::kSentinel) return 50 * kSentinelUnit;
  return kind == FeatureKind::kCount ? 0.7 * kLogUnit : kLogUnit;
}

HWY_INLINE SignedVector add_constant(SignedVector vector, double constant) {
  return hn::Add(vector, hn::Set(kSignedTag, static_cast<int32_t>(constant)));
}

// `unit` is a power of two, and the magnitude of `integer` is at most 2^24.
HWY_INLINE FloatVector convert_fixed_point(SignedVector integer, float unit) {
  return hn::Mul(hn::ConvertTo(kFloatTag, integer), hn::Set(kFloatTag, 1 / unit));
}

HWY_INLINE SignedVector truncate_float_bits(SignedVector bits) {
  return hn::ConvertInRangeTo(kSignedTag, hn::BitCast(kFloatTag, bits));
}

template <FeatureKind kKind>
HWY_INLINE FloatVector compute_value(SignedVector variate) {
  if constexpr (kKind == FeatureKind::kAmount) {
    return hn::BitCast(kFloatTag, add_constant(variate, kBitsOfOne + 9 * kLogUnit));
  } else if constexpr (kKind == FeatureKind::kRatio) {
    constexpr int32_t kUnit = 1 << 24;
    const auto tail = truncate_float_bits(hn::Sub(hn::Set(kSignedTag, kBitsOfOne + 23 * kLog2Unit), hn::Abs(variate)));
    return convert_fixed_point(hn::IfNegativeThenElse(variate, tail, hn::Sub(hn::Set(kSignedTag, kUnit), tail)), kUnit);
  } else if constexpr (kKind == FeatureKind::kBalance) {
    const auto exponent = hn::Max(add_constant(variate, 0.5 * kLogUnit), hn::Zero(kSignedTag));
    return hn::Sub(hn::BitCast(kFloatTag, add_constant(exponent, kBitsOfOne + 10 * kLog2Unit)),
                   hn::Set(kFloatTag, 1024));
  } else if constexpr (kKind == FeatureKind::kSentinel) {
    return convert_fixed_point(add_constant(variate, 680 * kSentinelUnit), kSentinelUnit);
  } else if constexpr (kKind == FeatureKind::kCount) {
    return hn::ConvertTo(kFloatTag, truncate_float_bits(add_constant(variate, kBitsOfOne + 0.5 * kLogUnit)));
  } else {
    const auto is_true = hn::Gt(variate, hn::Set(kSignedTag, static_cast<int32_t>(get_variate_scale(kKind))));
    return hn::IfThenElseZero(hn::RebindMask(kFloatTag, is_true), hn::Set(kFloatTag, 1));
  }
}

template <FeatureKind kKind>
class BlockKernel {
 public:
  BlockKernel(const RealisticFeature& feature, uint64_t first_row) : weights_(feature.weights) {
    for (size_t term = 0; term < kFeatureTermCount; ++term) {
      terms_[term] = get_normal_variates(feature.keys[term], first_row);
    }
    if constexpr (kHasReplacement) {
      for (size_t term = 0; term < selector_terms_.size(); ++term) {
        selector_terms_[term] = get_normal_variates(derive_hash_key(feature.keys.back(), term), first_row);
      }
    }
  }

  // Returns the values from `index` on. `count` is the number of lanes to load if kIsPartial.
  template <bool kIsPartial>
  HWY_INLINE FloatVector compute_values(size_t index, size_t count) const {
    auto sum = hn::Zero(kSignedTag);
    for (size_t term = 0; term < kFeatureTermCount; ++term) {
      sum = hn::Add(
          sum, hn::Mul(load_variates<kIsPartial>(terms_[term] + index, count), hn::Set(kSignedTag, weights_[term])));
    }
    const FloatVector values = compute_value<kKind>(hn::ShiftRight<kWeightFractionBits>(sum));
    if constexpr (!kHasReplacement) return values;
    // The 5% and 15% quantiles of the sum of two normal variates.
    constexpr auto kThreshold =
        static_cast<int32_t>((kIsNullable ? -1.645 : -1.036) * std::numbers::sqrt2 * kNormalScale);
    const auto selector = hn::Add(load_variates<kIsPartial>(selector_terms_[0] + index, count),
                                  load_variates<kIsPartial>(selector_terms_[1] + index, count));
    const auto replacement =
        kIsNullable ? hn::BitCast(kFloatTag, hn::Set(kSignedTag, kQuietNanBits)) : hn::Set(kFloatTag, -999);
    return hn::IfThenElse(hn::RebindMask(kFloatTag, hn::Lt(selector, hn::Set(kSignedTag, kThreshold))), replacement,
                          values);
  }

 private:
  static constexpr bool kIsNullable = kKind == FeatureKind::kRatio;
  static constexpr bool kHasReplacement = kIsNullable || kKind == FeatureKind::kSentinel;

  template <bool kIsPartial>
  static HWY_INLINE SignedVector load_variates(const int16_t* variates, size_t count) {
    return hn::PromoteTo(kSignedTag,
                         kIsPartial ? hn::LoadN(kVariateTag, variates, count) : hn::LoadU(kVariateTag, variates));
  }

  std::array<int32_t, kFeatureTermCount> weights_;
  std::array<const int16_t*, kFeatureTermCount> terms_{};
  // Their sum selects the missing or sentinel rows. One stream alone would repeat a pattern that CPUs can predict.
  std::array<const int16_t*, 2> selector_terms_{};
};

template <FeatureKind kKind>
void fill_block_of_kind(const RealisticFeature& feature, uint64_t first_row, std::span<float> values) {
  const BlockKernel<kKind> kernel(feature, first_row);
  const size_t lane_count = hn::Lanes(kFloatTag);
  size_t index = 0;
  for (; index + lane_count <= values.size(); index += lane_count) {
    hn::StoreU(kernel.template compute_values<false>(index, lane_count), kFloatTag, &values[index]);
  }
  if (const size_t tail_count = values.size() - index; tail_count != 0) {
    hn::StoreN(kernel.template compute_values<true>(index, tail_count), kFloatTag, &values[index], tail_count);
  }
}

void fill_block(const RealisticFeature& feature, uint64_t first_row, std::span<float> values) {
  using enum FeatureKind;
  static constexpr std::array kFunctions = {fill_block_of_kind<kAmount>,  fill_block_of_kind<kRatio>,
                                            fill_block_of_kind<kBalance>, fill_block_of_kind<kSentinel>,
                                            fill_block_of_kind<kCount>,   fill_block_of_kind<kFlag>};
  kFunctions[static_cast<size_t>(feature.kind)](feature, first_row, values);
}

}  // namespace
}  // namespace exactsplit::synthetic::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit::synthetic {

HWY_EXPORT(fill_block);

RealisticFeature create_realistic_feature(FeatureKind kind, const std::array<uint64_t, kFeatureTermCount>& keys,
                                          const std::array<double, kFeatureTermCount>& loadings) {
  const double scale =
      HWY_NAMESPACE::get_variate_scale(kind) * (1 << HWY_NAMESPACE::kWeightFractionBits) / kNormalScale;
  std::array<int32_t, kFeatureTermCount> weights{};
  for (size_t term = 0; term < kFeatureTermCount; ++term) {
    weights[term] = static_cast<int32_t>(std::lround(scale * loadings[term]));
  }
  // A common divisor would reduce the number of distinct values.
  while (std::gcd(weights[0], std::gcd(weights[1], weights[2])) != 1) ++weights[1];
  return {kind, keys, weights};
}

void generate_feature_block(const RealisticFeature& feature, uint64_t first_row, std::span<float> values) {
  HWY_DYNAMIC_DISPATCH(fill_block)(feature, first_row, values);
}

}  // namespace exactsplit::synthetic
#endif
