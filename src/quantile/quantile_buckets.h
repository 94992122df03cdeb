#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <limits>
#include <span>
#include <type_traits>
#include <vector>

#include "common/range_set.h"
#include "quantile/quantile_keys.h"

namespace exactsplit {

// The parameters of a monotone map from values to bucket indices that needs no table. A value's prefix is the bits of
// its magnitude, negated for a negative value, and shifted right by `shift`. Each sign has one bucket for each prefix
// in a range. The first and the last bucket of a range also take the prefixes beyond it: their values are outliers.
template <typename Value>
struct BucketMap {
  using Prefix = std::conditional_t<std::is_same_v<Value, float>, int32_t, int64_t>;
  struct PrefixRange {
    Prefix first = 0;
    Prefix last = 1;

    [[nodiscard]] uint64_t size() const { return last - first + 1; }
  };

  int shift = 0;
  PrefixRange negative;
  PrefixRange positive;

  // Also the index of NaN.
  [[nodiscard]] uint64_t get_bucket_count() const { return negative.size() + positive.size(); }
};

// Divides unsorted values into ordered buckets, so that only the buckets of interest need to be sorted. A sample fits
// the buckets to the values, which affects only speed. Value is float or double. NaN is in no bucket. Thread-safe.
template <typename Value>
class ValueBuckets {
 public:
  // `values` must outlive this object, and has fewer than 2^31 elements.
  ValueBuckets(std::span<const Value> values, size_t max_bucket_count);

  [[nodiscard]] size_t get_bucket_count() const { return map_.get_bucket_count(); }

  // Returns the bucket of the greatest Value whose key is at most `key`, or the first bucket.
  [[nodiscard]] size_t find_bucket(uint64_t key) const;

  // Returns the bucket indices of the negative and of the other values. The first and last bucket of each hold
  // outliers.
  [[nodiscard]] std::array<Range, 2> get_sign_ranges() const {
    return {Range{0, map_.negative.size()}, Range{map_.negative.size(), get_bucket_count()}};
  }

  // A bucket without outliers holds the 2^get_key_shift() keys from its first key.
  [[nodiscard]] int get_key_shift() const {
    return map_.shift == 0 ? 0 : map_.shift + std::numeric_limits<double>::digits - std::numeric_limits<Value>::digits;
  }
  [[nodiscard]] uint64_t get_first_key(size_t bucket_index) const {
    const bool is_negative = bucket_index < map_.negative.size();
    const auto prefix = static_cast<Prefix>(is_negative ? map_.negative.first + bucket_index
                                                        : map_.positive.first + bucket_index - map_.negative.size());
    const auto magnitude = std::bit_cast<Value>(std::abs(prefix) << map_.shift);
    return convert_to_key(is_negative ? -magnitude : magnitude);
  }

  // Returns the number of values in each bucket.
  [[nodiscard]] std::vector<uint32_t> count_values() const;

  // Returns the sorted values of the buckets `bucket_indices`, at the start of `output`, which has the size of `values`
  // and does not overlap them.
  std::span<const Value> sort_bucket_values(std::span<const uint32_t> bucket_indices, std::span<Value> output) const;

  // Returns the sorted outliers in the same way.
  std::span<const Value> sort_outliers(std::span<Value> output) const;

 private:
  using Prefix = typename BucketMap<Value>::Prefix;

  std::span<const Value> values_;
  BucketMap<Value> map_;
};

// Returns the `values` that are not NaN in ascending order, at the start of `output`, which has the size of `values`
// and may be the same memory.
template <typename Value>
std::span<const Value> sort_present_values(std::span<const Value> values, std::span<Value> output);

}  // namespace exactsplit
