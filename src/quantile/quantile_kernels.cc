#include "quantile/quantile_kernels.h"

#include <hwy/cache_control.h>

#include <algorithm>

#include "quantile/quantile_keys.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "quantile/quantile_kernels.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// At most 8 lanes, so that a mask fits in one byte.
using KeyTag = hn::CappedTag<int64_t, 8>;
constexpr size_t kBlockSize = 64;

// Returns the keys of the values minus kZeroKey.
template <typename Value>
HWY_INLINE hn::Vec<KeyTag> load_signed_keys(const Value* values) {
  const hn::Rebind<double, KeyTag> double_tag;
  hn::Vec<decltype(double_tag)> vector;
  if constexpr (std::is_same_v<Value, float>) {
    vector = hn::PromoteTo(double_tag, hn::LoadU(hn::Rebind<float, KeyTag>(), values));
  } else {
    vector = hn::LoadU(double_tag, values);
  }
  const auto magnitudes = hn::BitCast(KeyTag(), hn::Abs(vector));
  return hn::IfNegativeThenElse(hn::BitCast(KeyTag(), vector), hn::Neg(magnitudes), magnitudes);
}

// Returns a word whose bit i, for i < pair_count <= kBlockSize, is set if values i and i + 1 differ under `key_mask`.
template <typename Value>
HWY_INLINE uint64_t compare_neighbors(const Value* values, size_t pair_count, uint64_t key_mask) {
  const KeyTag tag;
  const auto key_masks = hn::Set(tag, static_cast<int64_t>(key_mask));
  uint64_t result = 0;
  size_t index = 0;
  for (; index + hn::Lanes(tag) <= pair_count; index += hn::Lanes(tag)) {
    const auto differences = hn::Xor(load_signed_keys(values + index), load_signed_keys(values + index + 1));
    uint8_t mask_bytes[8];
    hn::StoreMaskBits(tag, hn::Ne(hn::And(differences, key_masks), hn::Zero(tag)), mask_bytes);
    result |= uint64_t{mask_bytes[0]} << index;
  }
  for (; index < pair_count; ++index) {
    const uint64_t difference = convert_to_key(values[index]) ^ convert_to_key(values[index + 1]);
    result |= uint64_t{(difference & key_mask) != 0} << index;
  }
  return result;
}

template <typename Value>
void append_run_ends(std::span<const Value> values, int shift, std::vector<uint32_t>& run_ends) {
  for (size_t begin = 0; begin + 1 < values.size(); begin += kBlockSize) {
    const size_t pair_count = std::min(kBlockSize, values.size() - 1 - begin);
    for (uint64_t bits = compare_neighbors(&values[begin], pair_count, ~uint64_t{0} << shift); bits != 0;
         bits &= bits - 1) {
      run_ends.push_back(begin + 1 + std::countr_zero(bits));
    }
  }
  if (!values.empty()) run_ends.push_back(values.size());
}

// One sequential scan costs less than the cache misses of a binary search for each key.
template <typename Value>
void scan_for_keys(std::span<const Value> values, std::span<const uint64_t> keys, uint32_t* counts) {
  constexpr size_t kPrefetchDistance = 1024;
  constexpr size_t kCacheLineValues = 64 / sizeof(Value);
  const hn::CappedTag<Value, kCacheLineValues> tag;
  size_t begin = 0;
  for (const uint64_t key : keys) {
    const auto bound = round_key_down<Value>(key);
    for (; begin + kBlockSize <= values.size() && values[begin + kBlockSize - 1] <= bound; begin += kBlockSize) {
      if (begin + kPrefetchDistance + kBlockSize > values.size()) continue;
      for (size_t index = 0; index < kBlockSize; index += kCacheLineValues)
        hwy::Prefetch(&values[begin + kPrefetchDistance + index]);
    }
    size_t count = begin;
    if (begin + kBlockSize <= values.size()) {
      for (size_t index = 0; index < kBlockSize; index += hn::Lanes(tag)) {
        count += hn::CountTrue(tag, hn::Le(hn::LoadU(tag, &values[begin + index]), hn::Set(tag, bound)));
      }
    } else {
      while (count < values.size() && values[count] <= bound) ++count;
    }
    *counts++ = count;
  }
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {

template <typename Value>
void find_run_ends(std::span<const Value> sorted_values, int shift, std::vector<uint32_t>& run_ends) {
  run_ends.clear();
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(append_run_ends<Value>)(sorted_values, shift, run_ends);
}

template <typename Value>
std::vector<uint32_t> count_values_up_to(std::span<const Value> sorted_values, std::span<const uint64_t> keys) {
  std::vector<uint32_t> counts(keys.size());
  HWY_EXPORT_AND_DYNAMIC_DISPATCH_T(scan_for_keys<Value>)(sorted_values, keys, counts.data());
  return counts;
}

template void find_run_ends(std::span<const float>, int, std::vector<uint32_t>&);
template void find_run_ends(std::span<const double>, int, std::vector<uint32_t>&);
template std::vector<uint32_t> count_values_up_to(std::span<const float>, std::span<const uint64_t>);
template std::vector<uint32_t> count_values_up_to(std::span<const double>, std::span<const uint64_t>);

}  // namespace exactsplit
#endif
