#include "search/quantile_buckets.h"

#include <hwy/cache_control.h>
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <cmath>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "search/quantile_buckets.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

template <typename Value>
using ValueTag = hn::CappedTag<Value, 16>;
constexpr size_t kBlockSize = 128;
constexpr size_t kPrefetchDistance = 1024;
constexpr size_t kCacheLineBytes = 64;

template <typename Value>
HWY_INLINE auto compute_indices(const BucketMap<Value>& map, hn::Vec<ValueTag<Value>> values) {
  using Prefix = typename BucketMap<Value>::Prefix;
  const hn::Rebind<Prefix, ValueTag<Value>> tag;
  const auto magnitudes = hn::BitCast(tag, hn::Abs(values));
  const auto prefixes =
      hn::ShiftRightSame(hn::IfNegativeThenElse(hn::BitCast(tag, values), hn::Neg(magnitudes), magnitudes), map.shift);
  const auto negative_indices =
      hn::Sub(hn::Clamp(prefixes, hn::Set(tag, map.negative.first), hn::Set(tag, map.negative.last)),
              hn::Set(tag, map.negative.first));
  const auto positive_indices =
      hn::Add(hn::Clamp(prefixes, hn::Set(tag, map.positive.first), hn::Set(tag, map.positive.last)),
              hn::Set(tag, static_cast<Prefix>(map.negative.size() - map.positive.first)));
  return hn::IfThenElse(hn::RebindMask(tag, hn::IsNaN(values)),
                        hn::Set(tag, static_cast<Prefix>(map.get_bucket_count())),
                        hn::IfNegativeThenElse(prefixes, negative_indices, positive_indices));
}

// Stores a whole vector at `output`, and returns the number of kept lanes.
template <typename Value>
HWY_INLINE size_t append_lanes(hn::Vec<ValueTag<Value>> values, hn::Mask<ValueTag<Value>> is_kept, Value* output) {
  hn::StoreU(hn::Compress(values, is_kept), ValueTag<Value>(), output);
  return hn::CountTrue(ValueTag<Value>(), is_kept);
}

// Calls process_block(values, output) for each kBlockSize values, padding the last block with NaN. The call appends
// some of them to the output and returns their number. Returns the total.
template <typename Value, typename ProcessBlock>
HWY_INLINE size_t process_blocks(std::span<const Value> values, Value* output, ProcessBlock process_block) {
  size_t output_count = 0;
  for (; values.size() >= kBlockSize; values = values.subspan(kBlockSize)) {
    if (values.size() >= kPrefetchDistance + kBlockSize) {
      for (size_t index = 0; index < kBlockSize; index += kCacheLineBytes / sizeof(Value))
        hwy::Prefetch(&values[kPrefetchDistance + index]);
    }
    output_count += process_block(values.data(), output + output_count);
  }
  std::array<Value, kBlockSize> last_block;
  std::fill(std::ranges::copy(values, last_block.begin()).out, last_block.end(),
            std::numeric_limits<Value>::quiet_NaN());
  const size_t last_count = process_block(last_block.data(), last_block.data());
  std::copy_n(last_block.begin(), last_count, output + output_count);
  return output_count + last_count;
}

// Increments `counts`. Unless `output` is null, also copies the values whose count has its highest bit set.
template <typename Value>
size_t count_and_copy(std::span<const Value> all_values, const BucketMap<Value> map, uint32_t* counts,
                      Value* all_output) {
  using Prefix = typename BucketMap<Value>::Prefix;
  return process_blocks(all_values, all_output, [=](const Value* values, Value* output) HWY_ATTR {
    const ValueTag<Value> tag;
    const hn::RebindToSigned<decltype(tag)> index_tag;
    HWY_ALIGN Prefix slots[kBlockSize];
    for (size_t index = 0; index < kBlockSize; index += hn::Lanes(tag)) {
      hn::Store(compute_indices(map, hn::LoadU(tag, values + index)), index_tag, slots + index);
    }
    size_t output_count = 0;
    if (all_output == nullptr) {
      HWY_UNROLL(8)
      for (const Prefix slot : slots) ++counts[slot];
      return output_count;
    }
    HWY_UNROLL(8)
    for (Prefix& slot : slots) slot = static_cast<int32_t>(++counts[slot]);
    for (size_t index = 0; index < kBlockSize; index += hn::Lanes(tag)) {
      const auto is_selected = hn::RebindMask(tag, hn::IsNegative(hn::Load(index_tag, slots + index)));
      output_count += append_lanes(hn::LoadU(tag, values + index), is_selected, output + output_count);
    }
    return output_count;
  });
}

template <typename Value>
size_t copy_outliers(std::span<const Value> all_values, const BucketMap<Value> map, Value* all_output) {
  return process_blocks(all_values, all_output, [=](const Value* values, Value* output) HWY_ATTR {
    const ValueTag<Value> tag;
    const hn::RebindToSigned<decltype(tag)> index_tag;
    size_t output_count = 0;
    for (size_t index = 0; index < kBlockSize; index += hn::Lanes(tag)) {
      const auto vector = hn::LoadU(tag, values + index);
      const auto indices = compute_indices(map, vector);
      auto is_outlier = hn::Eq(indices, hn::Zero(index_tag));
      for (const uint64_t bucket_index : {map.negative.size() - 1, map.negative.size(), map.get_bucket_count() - 1}) {
        is_outlier = hn::Or(is_outlier, hn::Eq(indices, hn::Set(index_tag, bucket_index)));
      }
      output_count += append_lanes(vector, hn::RebindMask(tag, is_outlier), output + output_count);
    }
    return output_count;
  });
}

}  // namespace
}  // namespace exactsplit::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace exactsplit {
namespace {

// Enough for one bucket for each sign and exponent, so no bucket without outliers spans two exponents.
constexpr size_t kMinBucketLimit = 8192;
constexpr size_t kMaxSampleSize = 512;

template <typename Value>
auto convert_to_signed_bits(Value value) {
  const auto magnitude = std::bit_cast<typename BucketMap<Value>::Prefix>(std::abs(value));
  return value < 0 ? -magnitude : magnitude;
}

// Returns the sorted signed bits of a sample. It omits values near the subnormal range and near infinity, where float32
// and float64 bits are not proportional, so those values are outliers.
template <typename Value>
auto sample_signed_bits(std::span<const Value> values) {
  using Limits = std::numeric_limits<Value>;
  constexpr uint32_t kGoldenRatio = 0x9E3779B9;
  std::vector<typename BucketMap<Value>::Prefix> sample;
  for (uint32_t index = 0; index < std::min(values.size(), kMaxSampleSize); ++index) {
    const Value value = values[uint64_t{index * kGoldenRatio} * values.size() >> 32];
    if (std::abs(value) >= 4 * Limits::min() && std::abs(value) <= Limits::max() / 4)
      sample.push_back(convert_to_signed_bits(value));
  }
  hwy::VQSort(sample.data(), sample.size(), hwy::SortAscending());
  return sample;
}

template <typename Value, typename Prefix>
typename BucketMap<Value>::PrefixRange fit_prefix_range(std::span<Prefix> sample, int shift) {
  if (sample.empty()) return {};
  const size_t trimmed_count = sample.size() / 200;
  return {(sample[trimmed_count] >> shift) - 1, (sample.rbegin()[trimmed_count] >> shift) + 1};
}

template <typename Value>
std::span<const Value> sort_in_place(std::span<Value> values) {
  hwy::VQSort(values.data(), values.size(), hwy::SortAscending());
  return values;
}

template <typename Value>
size_t dispatch_count_and_copy(std::span<const Value> values, const BucketMap<Value>& map,
                               std::vector<uint32_t>& counts, Value* output) {
  counts.resize(map.get_bucket_count() + 1);
  HWY_EXPORT_T(Table, count_and_copy<Value>);
  const size_t output_count = HWY_DYNAMIC_DISPATCH_T(Table)(values, map, counts.data(), output);
  counts.pop_back();  // The count of NaN.
  return output_count;
}

template <typename Value>
std::span<const Value> sort_outliers_of_map(std::span<const Value> values, const BucketMap<Value>& map,
                                            std::span<Value> output) {
  HWY_EXPORT_T(Table, copy_outliers<Value>);
  return sort_in_place(output.first(HWY_DYNAMIC_DISPATCH_T(Table)(values, map, output.data())));
}

}  // namespace

template <typename Value>
ValueBuckets<Value>::ValueBuckets(std::span<const Value> values, size_t max_bucket_count) : values_(values) {
  const auto sample = sample_signed_bits(values);
  const auto first_positive = std::ranges::lower_bound(sample, 0);
  for (;; ++map_.shift) {
    map_.negative = fit_prefix_range<Value>(std::span(sample.begin(), first_positive), map_.shift);
    map_.positive = fit_prefix_range<Value>(std::span(first_positive, sample.end()), map_.shift);
    if (map_.get_bucket_count() <= std::max(max_bucket_count, kMinBucketLimit)) break;
  }
}

template <typename Value>
size_t ValueBuckets<Value>::find_bucket(uint64_t key) const {
  const auto bound = round_key_down<Value>(key);
  if (std::isnan(bound)) return 0;
  const Prefix prefix = convert_to_signed_bits(bound) >> map_.shift;
  const auto& range = prefix < 0 ? map_.negative : map_.positive;
  return std::clamp(prefix, range.first, range.last) - range.first + (prefix < 0 ? 0 : map_.negative.size());
}

template <typename Value>
std::vector<uint32_t> ValueBuckets<Value>::count_values() const {
  std::vector<uint32_t> counts;
  dispatch_count_and_copy<Value>(values_, map_, counts, nullptr);
  return counts;
}

template <typename Value>
std::span<const Value> ValueBuckets<Value>::sort_selected_values(std::vector<uint32_t>& counts,
                                                                 std::span<Value> output) const {
  return sort_in_place(output.first(dispatch_count_and_copy(values_, map_, counts, output.data())));
}

template <typename Value>
std::span<const Value> ValueBuckets<Value>::sort_outliers(std::span<Value> output) const {
  return sort_outliers_of_map(values_, map_, output);
}

template <typename Value>
std::span<const Value> sort_present_values(std::span<const Value> values, std::span<Value> output) {
  // The default map has only outlier buckets.
  return sort_outliers_of_map(values, BucketMap<Value>{}, output);
}

template class ValueBuckets<float>;
template class ValueBuckets<double>;
template std::span<const float> sort_present_values(std::span<const float>, std::span<float>);
template std::span<const double> sort_present_values(std::span<const double>, std::span<double>);

}  // namespace exactsplit
#endif
