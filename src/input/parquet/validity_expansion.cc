#include <array>
#include <bit>
#include <cstring>

#include "input/parquet/validity.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "input/parquet/validity_expansion.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

uint64_t load_bits(const uint8_t* bitmap, size_t first_bit) {
  uint64_t bits = 0;
  std::memcpy(&bits, bitmap + first_bit / 8, sizeof(bits));
  return bits >> (first_bit % 8);
}

size_t count_bits(const uint8_t* bitmap, size_t row_count) {
  size_t valid_count = 0;
  size_t row = 0;
  for (; row + 64 <= row_count; row += 64) valid_count += hwy::PopCount(load_bits(bitmap, row));
  return valid_count + hwy::PopCount(load_bits(bitmap, row) & ((uint64_t{1} << (row_count - row)) - 1));
}

#if HWY_TARGET <= HWY_AVX3
constexpr size_t kMaxLaneCount = kExpansionPadding;

template <typename Tag>
hn::Vec<Tag> expand_vector(Tag /*tag*/, hn::Vec<Tag> values, hn::Mask<Tag> mask, uint8_t /*mask_bits*/) {
  return hn::Expand(values, mask);
}
#else
constexpr size_t kMaxLaneCount = 8;

// Entry [mask][lane] is the number of set bits of the mask below the lane.
constexpr auto kSourceLanes = [] {
  std::array<std::array<uint8_t, kMaxLaneCount>, 256> table{};
  for (unsigned mask = 0; mask < table.size(); ++mask) {
    for (unsigned lane = 0; lane < kMaxLaneCount; ++lane) table[mask][lane] = std::popcount(mask & ((1U << lane) - 1));
  }
  return table;
}();

// Replaces the emulation of hn::Expand, which is slow with GCC on AVX2 (journal/parquet-decoding.md).
template <typename Tag>
hn::Vec<Tag> expand_vector(Tag tag, hn::Vec<Tag> values, hn::Mask<Tag> /*mask*/, uint8_t mask_bits) {
  const auto lanes = hn::LoadU(hn::Rebind<uint8_t, Tag>(), kSourceLanes[mask_bits].data());
  return hn::TableLookupLanes(values, hn::IndicesFromVec(tag, hn::PromoteTo(hn::RebindToUnsigned<Tag>(), lanes)));
}
#endif

template <typename Value>
void expand_lanes(const Value* dense, const uint8_t* bitmap, Value null_value, std::span<Value> output) {
  const hn::CappedTag<Value, kMaxLaneCount> tag;
  for (size_t row = 0; row < output.size(); row += hn::Lanes(tag)) {
    auto values = hn::Add(hn::LoadU(tag, dense), hn::Zero(tag));  // -0 + 0 is 0.
    if (bitmap == nullptr) {
      dense += hn::Lanes(tag);
    } else {
      const uint64_t bits = load_bits(bitmap, row);
      const auto is_valid = hn::LoadMaskBits(tag, reinterpret_cast<const uint8_t*>(&bits));
      values = hn::IfThenElse(is_valid, expand_vector(tag, values, is_valid, bits), hn::Set(tag, null_value));
      dense += hn::CountTrue(tag, is_valid);
    }
    hn::StoreU(values, tag, output.data() + row);
  }
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

HWY_EXPORT(count_bits);

size_t count_valid_rows(const uint8_t* bitmap, size_t row_count) {
  return HWY_DYNAMIC_DISPATCH(count_bits)(bitmap, row_count);
}

void expand_values(const float* dense, const uint8_t* bitmap, float null_value, std::span<float> output) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(expand_lanes<float>)(dense, bitmap, null_value, output);
}

void expand_values(const double* dense, const uint8_t* bitmap, double null_value, std::span<double> output) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(expand_lanes<double>)(dense, bitmap, null_value, output);
}

void expand_values(const uint32_t* dense, const uint8_t* bitmap, uint32_t null_value, std::span<uint32_t> output) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(expand_lanes<uint32_t>)(dense, bitmap, null_value, output);
}

void expand_values(const uint16_t* dense, const uint8_t* bitmap, uint16_t null_value, std::span<uint16_t> output) {
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(expand_lanes<uint16_t>)(dense, bitmap, null_value, output);
}

}  // namespace exactsplit
#endif
