#include <algorithm>
#include <cstring>

#include "input/parquet/hybrid_runs.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "input/parquet/index_unpacking.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<uint32_t, kIndexPadding> kTag;

void unpack_lanes(const uint8_t* packed, size_t bit_width, std::span<uint32_t> indices) {
  const auto mask = static_cast<uint32_t>((uint64_t{1} << bit_width) - 1);
  const size_t lane_count = hn::Lanes(kTag);
  // Only a multiple of 8 indices begins at a byte boundary.
  if (lane_count < 8) {
    for (size_t position = 0; position < indices.size(); ++position) {
      uint64_t word = 0;
      std::memcpy(&word, packed + position * bit_width / 8, sizeof(word));
      indices[position] = (word >> (position * bit_width % 8)) & mask;
    }
    return;
  }
#if HWY_TARGET != HWY_SCALAR
  const auto first_bits = hn::Mul(hn::Iota(kTag, 0), hn::Set(kTag, bit_width));
  const auto low_words = hn::IndicesFromVec(kTag, hn::ShiftRight<5>(first_bits));
  const auto high_words = hn::IndicesFromVec(kTag, hn::ShiftRight<5>(hn::Add(first_bits, hn::Set(kTag, 31))));
  // An index that begins at a word boundary has equal words, and both shifts are 0.
  const auto low_shifts = hn::And(first_bits, hn::Set(kTag, 31));
  const auto high_shifts = hn::And(hn::Sub(hn::Zero(kTag), first_bits), hn::Set(kTag, 31));
  for (size_t position = 0; position < indices.size(); position += lane_count, packed += lane_count / 8 * bit_width) {
    const auto words = hn::BitCast(kTag, hn::LoadU(hn::Repartition<uint8_t, decltype(kTag)>(), packed));
    const auto bits = hn::Or(hn::Shr(hn::TableLookupLanes(words, low_words), low_shifts),
                             hn::Shl(hn::TableLookupLanes(words, high_words), high_shifts));
    hn::StoreU(hn::And(bits, hn::Set(kTag, mask)), kTag, indices.data() + position);
  }
#endif
}

uint32_t find_max_lane(std::span<const uint32_t> indices) {
  auto maximum = hn::Zero(kTag);
  for (; indices.size() > hn::Lanes(kTag); indices = indices.subspan(hn::Lanes(kTag))) {
    maximum = hn::Max(maximum, hn::LoadU(kTag, indices.data()));
  }
  return hn::ReduceMax(kTag, hn::Max(maximum, hn::LoadN(kTag, indices.data(), indices.size())));
}

// Returns one index for each lane of `tag`.
template <typename Tag>
HWY_INLINE auto load_indices(Tag tag, const uint32_t* indices) {
  const hn::RebindToUnsigned<Tag> index_tag;
  if constexpr (sizeof(hn::TFromD<Tag>) == sizeof(uint32_t)) {
    return hn::IndicesFromVec(tag, hn::LoadU(index_tag, indices));
  } else {
#if HWY_TARGET == HWY_SCALAR
    return hn::IndicesFromVec(tag, hn::Set(index_tag, *indices));
#else
    const hn::RepartitionToWide<decltype(index_tag)> wide_tag;
    return hn::IndicesFromVec(tag, hn::OrderedTruncate2To(index_tag, hn::LoadU(wide_tag, indices),
                                                          hn::LoadU(wide_tag, indices + hn::Lanes(wide_tag))));
#endif
  }
}

template <typename Value>
size_t look_up_lanes(std::span<const Value> dictionary, std::span<const uint32_t> indices, Value* values) {
  const hn::ScalableTag<Value> tag;
  const size_t lane_count = hn::Lanes(tag);
  if (dictionary.size() > 2 * lane_count) return 0;
  const size_t low_count = std::min(lane_count, dictionary.size());
  const auto low = hn::LoadN(tag, dictionary.data(), low_count);
  const auto high = hn::LoadN(tag, dictionary.data() + low_count, dictionary.size() - low_count);
  size_t position = 0;
  for (; position + lane_count <= indices.size(); position += lane_count) {
    const auto lanes = load_indices(tag, &indices[position]);
    hn::StoreU(hn::TwoTablesLookupLanes(tag, low, high, lanes), tag, values + position);
  }
  return position;
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(unpack_lanes);
HWY_EXPORT(find_max_lane);

size_t look_up_in_registers(std::span<const float> dictionary, std::span<const uint32_t> indices, float* values) {
  HWY_EXPORT_T(Table, look_up_lanes<float>);
  return HWY_DYNAMIC_DISPATCH_T(Table)(dictionary, indices, values);
}

size_t look_up_in_registers(std::span<const uint16_t> dictionary, std::span<const uint32_t> indices, uint16_t* values) {
  HWY_EXPORT_T(Table, look_up_lanes<uint16_t>);
  return HWY_DYNAMIC_DISPATCH_T(Table)(dictionary, indices, values);
}

void unpack_indices(const uint8_t* packed, size_t bit_width, std::span<uint32_t> indices) {
  HWY_DYNAMIC_DISPATCH(unpack_lanes)(packed, bit_width, indices);
}

uint32_t find_max_index(std::span<const uint32_t> indices) { return HWY_DYNAMIC_DISPATCH(find_max_lane)(indices); }

}  // namespace exactsplit
#endif
