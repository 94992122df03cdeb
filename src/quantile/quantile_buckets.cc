#include "quantile/quantile_buckets.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "quantile/quantile_buckets.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "binning/table_lookup-inl.h"
#include "quantile/quantile_blocks-inl.h"

HWY_BEFORE_NAMESPACE();
namespace exactsplit::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

template <typename Value, typename Indices>
HWY_INLINE Indices compute_indices(const BucketMap<Value>& map, hn::Vec<ValueTag<Value>> values, Indices nan_indices) {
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
  return hn::IfThenElse(hn::RebindMask(tag, hn::IsNaN(values)), nan_indices,
                        hn::IfNegativeThenElse(prefixes, negative_indices, positive_indices));
}

// NaN and `frequent_bucket` are spread over spare counters, because increments of one counter wait for each other. Only
// the low bytes of the counters are accessed often, so they stay in the cache.
template <typename Value>
std::vector<uint32_t> count_buckets(std::span<const Value> all_values, const BucketMap<Value> map,
                                    size_t frequent_bucket) {
  constexpr size_t kCacheLineValues = 64 / sizeof(Value);
  std::vector<uint32_t> counts(map.get_bucket_count() + 2 * kValueBlockSize);
  std::vector<uint8_t> storage(counts.size());
  uint8_t* const low_bytes = storage.data();
  const auto compute_counter_indices = [=](hn::Vec<ValueTag<Value>> values, size_t index) HWY_ATTR {
    const hn::RebindToSigned<ValueTag<Value>> tag;
    const auto spare_indices = hn::Iota(tag, map.get_bucket_count() + index);
    const auto indices = compute_indices(map, values, hn::Add(spare_indices, hn::Set(tag, kValueBlockSize)));
    return hn::IfThenElse(hn::Eq(indices, hn::Set(tag, frequent_bucket)), spare_indices, indices);
  };
  const auto count_block = [low_bytes, &counts](const Value* values, const BlockIndices<Value>& indices,
                                                bool /*is_padded*/) HWY_ATTR {
    for (size_t first = 0; first < kValueBlockSize; first += kCacheLineValues) {
      prefetch_later_block(values + first);
      HWY_UNROLL(16)
      for (size_t index = 0; index < kCacheLineValues; ++index) {
        const size_t bucket_index = indices[first + index];
        if (HWY_UNLIKELY(++low_bytes[bucket_index] == 0)) counts[bucket_index] += 256;
      }
    }
    return true;
  };
  visit_blocks(all_values, compute_counter_indices, count_block);
  for (size_t index = 0; index < counts.size(); ++index) counts[index] += low_bytes[index];
  const auto frequent_counts = std::span(counts).subspan(map.get_bucket_count(), kValueBlockSize);
  counts[frequent_bucket] = std::reduce(frequent_counts.begin(), frequent_counts.end());
  counts.resize(map.get_bucket_count());
  return counts;
}

// Copies some of the values. For the bucket indices of a block, `create_selector` returns a function from an index in
// the block to the mask of the vector at that index.
template <typename Value, typename CreateSelector>
HWY_INLINE size_t copy_selected(std::span<const Value> all_values, const BucketMap<Value> map, Value* all_output,
                                CreateSelector create_selector) {
  size_t total_count = 0;
  const auto copy_block = [&total_count, all_output, create_selector](
                              const Value* values, const BlockIndices<Value>& indices, bool is_padded) HWY_ATTR {
    const ValueTag<Value> tag;
    std::array<Value, kValueBlockSize> padded_output;  // Whole vectors are stored, which could exceed `all_output`.
    Value* output = is_padded ? padded_output.data() : all_output + total_count;
    const auto is_selected = create_selector(indices);
    size_t count = 0;
    for (size_t index = 0; index < kValueBlockSize; index += hn::Lanes(tag)) {
      prefetch_later_block(values + index);
      const auto is_kept = hn::RebindMask(tag, is_selected(index));
      hn::StoreU(hn::Compress(hn::LoadU(tag, values + index), is_kept), tag, output + count);
      count += hn::CountTrue(tag, is_kept);
    }
    if (is_padded) std::copy_n(output, count, all_output + total_count);
    total_count += count;
    return true;
  };
  const auto compute_bucket_indices = [=](hn::Vec<ValueTag<Value>> values, size_t /*index*/) HWY_ATTR {
    return compute_indices(map, values, hn::Set(hn::RebindToSigned<ValueTag<Value>>(), map.get_bucket_count()));
  };
  visit_blocks(all_values, compute_bucket_indices, copy_block);
  return total_count;
}

template <typename Value>
size_t copy_outliers(std::span<const Value> values, const BucketMap<Value> map, Value* output) {
  return copy_selected(values, map, output, [=](const BlockIndices<Value>& bucket_indices) HWY_ATTR {
    return [=, &bucket_indices](size_t index) HWY_ATTR {
      const hn::RebindToSigned<ValueTag<Value>> tag;
      const auto indices = hn::Load(tag, &bucket_indices[index]);
      auto is_outlier = hn::Eq(indices, hn::Zero(tag));
      for (const uint64_t bucket_index : {map.negative.size() - 1, map.negative.size(), map.get_bucket_count() - 1}) {
        is_outlier = hn::Or(is_outlier, hn::Eq(indices, hn::Set(tag, bucket_index)));
      }
      return is_outlier;
    };
  });
}

// `bitmap` has one bit for each bucket and for NaN.
template <typename Value>
size_t copy_by_bitmap(std::span<const Value> values, const BucketMap<Value> map, const hwy::MakeUnsigned<Value>* bitmap,
                      Value* output) {
  constexpr size_t kWordBits = 8 * sizeof(Value);
  const hn::RebindToUnsigned<ValueTag<Value>> tag;
  const hn::RebindToSigned<ValueTag<Value>> index_tag;
  HWY_ALIGN BlockIndices<Value> word_indices;
  return copy_selected(values, map, output, [=, &word_indices](const BlockIndices<Value>& indices) HWY_ATTR {
    for (size_t index = 0; index < kValueBlockSize; index += hn::Lanes(tag)) {
      hn::Store(hn::ShiftRight<std::countr_zero(kWordBits)>(hn::Load(index_tag, &indices[index])), index_tag,
                &word_indices[index]);
    }
    return [=, &indices, &word_indices](size_t index) HWY_ATTR {
      const auto words = load_table_entries(tag, bitmap, &word_indices[index]);
      const auto bit_indices =
          hn::And(hn::BitCast(tag, hn::Load(index_tag, &indices[index])), hn::Set(tag, kWordBits - 1));
      return hn::TestBit(hn::Shr(words, bit_indices), hn::Set(tag, 1));
    };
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

template <typename Value>
Value get_sample_value(std::span<const Value> values, uint32_t sample_index) {
  constexpr uint32_t kGoldenRatio = 0x9E3779B9;
  return values[uint64_t{sample_index * kGoldenRatio} * values.size() >> 32];
}

// Returns the most frequent value of a sample other than NaN, or 0.
template <typename Value>
Value find_frequent_value(std::span<const Value> values) {
  std::array<Value, 64> sample{};
  for (uint32_t index = 1; index < std::min(values.size(), sample.size()); ++index) {
    sample[index] = get_sample_value(values, index);
  }
  return std::ranges::max(sample, {}, [&](Value value) { return std::ranges::count(sample, value); });
}

// Returns the sorted signed bits of a sample. It omits values near the subnormal range and near infinity, where float32
// and float64 bits are not proportional, so those values are outliers.
template <typename Value>
auto sample_signed_bits(std::span<const Value> values) {
  using Limits = std::numeric_limits<Value>;
  std::vector<typename BucketMap<Value>::Prefix> sample;
  for (uint32_t index = 0; index < std::min(values.size(), kMaxSampleSize); ++index) {
    const Value value = get_sample_value(values, index);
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
  const size_t frequent_bucket = find_bucket(convert_to_key(find_frequent_value(values_)));
  HWY_EXPORT_T(Table, count_buckets<Value>);
  return HWY_DYNAMIC_DISPATCH_T(Table)(values_, map_, frequent_bucket);
}

template <typename Value>
std::span<const Value> ValueBuckets<Value>::sort_bucket_values(std::span<const uint32_t> bucket_indices,
                                                               std::span<Value> output) const {
  using Word = hwy::MakeUnsigned<Value>;
  constexpr size_t kWordBits = 8 * sizeof(Word);
  std::vector<Word> bitmap(get_bucket_count() / kWordBits + 1);
  for (const uint32_t index : bucket_indices) bitmap[index / kWordBits] |= Word{1} << index % kWordBits;
  HWY_EXPORT_T(Table, copy_by_bitmap<Value>);
  return sort_in_place(output.first(HWY_DYNAMIC_DISPATCH_T(Table)(values_, map_, bitmap.data(), output.data())));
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
