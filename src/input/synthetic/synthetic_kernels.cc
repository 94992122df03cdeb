#include "input/synthetic/synthetic_kernels.h"

#include "common/hash.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "input/synthetic/synthetic_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::synthetic::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::ScalableTag<uint32_t> kUnsignedTag;
constexpr hn::ScalableTag<int32_t> kSignedTag;
constexpr hn::ScalableTag<float> kFloatTag;
using UnsignedVector = hn::Vec<hn::ScalableTag<uint32_t>>;
using SignedVector = hn::Vec<hn::ScalableTag<int32_t>>;
using FloatVector = hn::Vec<hn::ScalableTag<float>>;

// The lowest byte of a hash selects a missing value (13 of 256) or the frequent value (77 of 256).
constexpr int32_t kMissingSelectorCount = 13;
constexpr int32_t kFirstFrequentSelector = 256 - 77;
constexpr uint32_t kQuietNanBits = 0x7FC00000;
// Multiplies a 16-bit variate to give a probability of at most 10.2%.
constexpr uint32_t kRiskProbabilityFactor = 26;

// Hashes the rows base_row + offset in 32-bit lanes. The upper half of a row number selects the addend.
class RowHasher {
 public:
  RowHasher() = default;
  RowHasher(uint64_t hash_key, uint64_t base_row)
      : multiplier_(static_cast<uint32_t>(hash_key) | 1), max_offset_without_carry_(~static_cast<uint32_t>(base_row)) {
    for (const uint32_t carry : {0, 1}) {
      addends_[carry] = static_cast<uint32_t>(base_row * multiplier_ + mix_bits(hash_key + (base_row >> 32) + carry));
    }
  }

  // Replaces offsets by their hashes. One hash is a dependency chain of about 30 cycles, so their steps are
  // interleaved.
  template <size_t kCount>
  HWY_INLINE void hash_offsets(std::array<UnsignedVector, kCount>& hashes) const {
    for (UnsignedVector& hash : hashes) {
      const auto has_carry = hn::Gt(hash, hn::Set(kUnsignedTag, max_offset_without_carry_));
      const auto addend =
          hn::IfThenElse(has_carry, hn::Set(kUnsignedTag, addends_[1]), hn::Set(kUnsignedTag, addends_[0]));
      hash = hn::Add(hn::Mul(hash, hn::Set(kUnsignedTag, multiplier_)), addend);
    }
    for (UnsignedVector& hash : hashes) hash = hn::Xor(hash, hn::ShiftRight<16>(hash));
    for (UnsignedVector& hash : hashes) hash = hn::Mul(hash, hn::Set(kUnsignedTag, 0x7FEB352DU));
    for (UnsignedVector& hash : hashes) hash = hn::Xor(hash, hn::ShiftRight<15>(hash));
    for (UnsignedVector& hash : hashes) hash = hn::Mul(hash, hn::Set(kUnsignedTag, 0x846CA68BU));
    for (UnsignedVector& hash : hashes) hash = hn::Xor(hash, hn::ShiftRight<16>(hash));
  }

  HWY_INLINE UnsignedVector operator()(UnsignedVector offsets) const {
    std::array hashes = {offsets};
    hash_offsets(hashes);
    return hashes[0];
  }

 private:
  uint32_t multiplier_ = 1;
  uint32_t max_offset_without_carry_ = 0;
  std::array<uint32_t, 2> addends_{};
};

// The mean of the two halves of the hash.
HWY_INLINE UnsignedVector compute_triangular_variate(UnsignedVector hash) {
  return hn::Add(hn::ShiftRight<1>(hash), hn::ShiftRight<1>(hn::ShiftLeft<16>(hash)));
}

template <Shape kShape>
HWY_INLINE FloatVector compute_value(const Distribution& distribution, UnsignedVector hash) {
  const auto variate =
      kShape == Shape::kRamp ? hn::Min(hash, hn::ShiftLeft<16>(hash)) : compute_triangular_variate(hash);
  const auto shifted = hn::Shr(variate, hn::Set(kUnsignedTag, distribution.shift));
  const auto integer = hn::Add(hn::BitCast(kSignedTag, shifted), hn::Set(kSignedTag, distribution.offset));
  const auto selector = hn::And(hn::BitCast(kSignedTag, hash), hn::Set(kSignedTag, 0xFF));
  auto bits = integer;
  if constexpr (kShape == Shape::kBell || kShape == Shape::kRamp) {
    bits = hn::BitCast(kSignedTag, hn::Mul(hn::ConvertTo(kFloatTag, integer), hn::Set(kFloatTag, distribution.scale)));
  } else if constexpr (kShape == Shape::kBalance) {
    bits = hn::IfThenElseZero(hn::Lt(selector, hn::Set(kSignedTag, kFirstFrequentSelector)), integer);
  }
  if (distribution.has_missing) {
    const auto is_missing = hn::Lt(selector, hn::Set(kSignedTag, kMissingSelectorCount));
    bits = hn::IfThenElse(is_missing, hn::Set(kSignedTag, kQuietNanBits), bits);
  }
  return hn::BitCast(kFloatTag, bits);
}

HWY_INLINE FloatVector compute_value_of_any_shape(const Distribution& distribution, UnsignedVector hash) {
  if (distribution.shape == Shape::kAmount) return compute_value<Shape::kAmount>(distribution, hash);
  if (distribution.shape == Shape::kBalance) return compute_value<Shape::kBalance>(distribution, hash);
  if (distribution.shape == Shape::kBell) return compute_value<Shape::kBell>(distribution, hash);
  return compute_value<Shape::kRamp>(distribution, hash);
}

template <Shape kShape>
struct FeatureKernel {
  Distribution distribution;
  RowHasher hasher;

  HWY_INLINE FloatVector operator()(UnsignedVector offsets) const {
    return compute_value<kShape>(distribution, hasher(offsets));
  }
};

// Computes the columns that depend on the OutcomeModel.
class OutcomeSampler {
 public:
  OutcomeSampler(const OutcomeModel& model, uint64_t base_row)
      : model_(model),
        treatment_hasher_(model.treatment_hash_key, base_row),
        label_hasher_(model.label_hash_key, base_row),
        risk_hasher_(model.risk_score.hash_key, base_row),
        noise_hasher_(model.uplift_noise_hash_key, base_row) {
    for (uint32_t level = 0; level < kPlantedDepth; ++level) {
      split_hashers_[level] = RowHasher(model.splits[level].feature.hash_key, base_row);
    }
  }

  // floor(treatment_count * u^2) for a uniform u.
  SignedVector compute_treatment(UnsignedVector offsets) const {
    const auto uniform = hn::ShiftRight<16>(treatment_hasher_(offsets));
    const auto square = hn::ShiftRight<16>(hn::Mul(uniform, uniform));
    return hn::BitCast(kSignedTag, hn::ShiftRight<16>(hn::Mul(square, hn::Set(kUnsignedTag, model_.treatment_count))));
  }

  SignedVector compute_label(UnsignedVector offsets) const {
    const auto risk = hn::ShiftRight<16>(compute_triangular_variate(risk_hasher_(offsets)));
    const auto base_probability = hn::BitCast(kSignedTag, hn::Mul(risk, hn::Set(kUnsignedTag, kRiskProbabilityFactor)));
    const auto probability = hn::Add(base_probability, compute_effect(offsets, compute_treatment(offsets)));
    const auto uniform = hn::BitCast(kSignedTag, hn::ShiftRight<8>(label_hasher_(offsets)));
    return hn::IfThenElseZero(hn::Lt(uniform, probability), hn::Set(kSignedTag, 1));
  }

  // A probability. The noise is triangular from -1/16 to 1/16.
  SignedVector compute_uplift_score(UnsignedVector offsets) const {
    const auto noise = hn::BitCast(kSignedTag, hn::ShiftRight<11>(compute_triangular_variate(noise_hasher_(offsets))));
    const auto centered_noise = hn::Sub(noise, hn::Set(kSignedTag, kProbabilityScale / 16));
    return hn::Add(compute_effect(offsets, hn::Set(kSignedTag, 1)), centered_noise);
  }

 private:
  HWY_INLINE SignedVector compute_effect(UnsignedVector offsets, SignedVector treatment) const {
    auto index = treatment;
    for (uint32_t level = 0; level < kPlantedDepth; ++level) {
      const PlantedSplit& split = model_.splits[level];
      const auto value = compute_value_of_any_shape(split.feature, split_hashers_[level](offsets));
      const auto goes_left = hn::RebindMask(kSignedTag, hn::Le(value, hn::Set(kFloatTag, split.threshold)));
      index = hn::Add(hn::ShiftLeft<1>(index), hn::IfThenZeroElse(goes_left, hn::Set(kSignedTag, 1)));
    }
    return hn::GatherIndex(kSignedTag, model_.effects.data(), index);
  }

  const OutcomeModel& model_;
  RowHasher treatment_hasher_;
  RowHasher label_hasher_;
  RowHasher risk_hasher_;
  RowHasher noise_hasher_;
  std::array<RowHasher, kPlantedDepth> split_hashers_;
};

template <SignedVector (OutcomeSampler::*kComputeInteger)(UnsignedVector) const>
struct OutcomeKernel {
  OutcomeSampler sampler;
  float scale = 1;

  HWY_INLINE FloatVector operator()(UnsignedVector offsets) const {
    return hn::Mul(hn::ConvertTo(kFloatTag, (sampler.*kComputeInteger)(offsets)), hn::Set(kFloatTag, scale));
  }
};

// The arguments are copies, so that the stores cannot alias them and their fields stay in registers.
template <typename Kernel>
HWY_INLINE void fill_rows(const Kernel kernel, const RowBatch rows, size_t first_index = 0) {
  const size_t lane_count = hn::Lanes(kFloatTag);
  const size_t tail_count = rows.values.size() % lane_count;
  const size_t tail_index = rows.values.size() - tail_count;
  auto sequence = hn::Iota(kUnsignedTag, first_index);
  for (size_t index = first_index; index < tail_index; index += lane_count) {
    hn::StoreU(kernel(sequence), kFloatTag, rows.values.data() + index);
    sequence = hn::Add(sequence, hn::Set(kUnsignedTag, lane_count));
  }
  if (tail_count == 0) return;
  hn::StoreN(kernel(sequence), kFloatTag, rows.values.data() + tail_index, tail_count);
}

// Like fill_rows, but computes groups of vectors.
template <Shape kShape>
HWY_INLINE void fill_row_groups(const FeatureKernel<kShape> kernel, const RowBatch rows) {
  constexpr size_t kGroupSize = 8;
  const size_t lane_count = hn::Lanes(kFloatTag);
  size_t first = 0;
  for (; first + kGroupSize * lane_count <= rows.values.size(); first += kGroupSize * lane_count) {
    std::array<UnsignedVector, kGroupSize> hashes;
    for (size_t vector = 0; vector < kGroupSize; ++vector) {
      hashes[vector] = hn::Iota(kUnsignedTag, first + vector * lane_count);
    }
    kernel.hasher.hash_offsets(hashes);
    HWY_UNROLL(8)
    for (size_t vector = 0; vector < kGroupSize; ++vector) {
      hn::StoreU(compute_value<kShape>(kernel.distribution, hashes[vector]), kFloatTag,
                 &rows.values[first + vector * lane_count]);
    }
  }
  fill_rows(kernel, rows, first);
}

void fill_feature(const Distribution& distribution, const RowBatch& rows) {
  const RowHasher hasher(distribution.hash_key, rows.base_row);
  switch (distribution.shape) {
    case Shape::kAmount:
      return fill_row_groups(FeatureKernel<Shape::kAmount>{distribution, hasher}, rows);
    case Shape::kBalance:
      return fill_row_groups(FeatureKernel<Shape::kBalance>{distribution, hasher}, rows);
    case Shape::kBell:
      return fill_row_groups(FeatureKernel<Shape::kBell>{distribution, hasher}, rows);
    case Shape::kRamp:
      return fill_row_groups(FeatureKernel<Shape::kRamp>{distribution, hasher}, rows);
  }
}

void fill_treatments(const OutcomeModel& model, const RowBatch& rows) {
  fill_rows(OutcomeKernel<&OutcomeSampler::compute_treatment>{{model, rows.base_row}}, rows);
}

void fill_labels(const OutcomeModel& model, const RowBatch& rows) {
  fill_rows(OutcomeKernel<&OutcomeSampler::compute_label>{{model, rows.base_row}}, rows);
}

void fill_uplift_scores(const OutcomeModel& model, const RowBatch& rows) {
  fill_rows(OutcomeKernel<&OutcomeSampler::compute_uplift_score>{{model, rows.base_row}, 1.0F / kProbabilityScale},
            rows);
}

}  // namespace
}  // namespace exactsplit::synthetic::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit::synthetic {

HWY_EXPORT(fill_feature);
HWY_EXPORT(fill_treatments);
HWY_EXPORT(fill_labels);
HWY_EXPORT(fill_uplift_scores);

void generate_feature(const Distribution& distribution, const RowBatch& rows) {
  HWY_DYNAMIC_DISPATCH(fill_feature)(distribution, rows);
}

void generate_treatments(const OutcomeModel& model, const RowBatch& rows) {
  HWY_DYNAMIC_DISPATCH(fill_treatments)(model, rows);
}

void generate_labels(const OutcomeModel& model, const RowBatch& rows) {
  HWY_DYNAMIC_DISPATCH(fill_labels)(model, rows);
}

void generate_uplift_scores(const OutcomeModel& model, const RowBatch& rows) {
  HWY_DYNAMIC_DISPATCH(fill_uplift_scores)(model, rows);
}

}  // namespace exactsplit::synthetic
#endif
