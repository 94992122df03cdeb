#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "quantile/quantile_histogram.h"
#include "quantile/quantile_keys.h"

// Order statistics of one shard's unsorted values, usually without sorting all of them. Value is float or double, and
// NaN is ignored. `values` has fewer than 2^31 elements. `scratch` has the same size and does not overlap it.
// All functions are thread-safe.
namespace exactsplit {

// The number of a shard's values that are less than `key` and are not among its candidates.
struct OmittedCount {
  uint64_t key;
  uint64_t value_count;
};

// The values of a shard that lie in a list of intervals, and possibly others.
template <typename Value>
struct Candidates {
  std::span<const Value> sorted_values;
  std::span<const OmittedCount> omitted_counts;  // For the first key of each interval, and then for kInvalidKey.
};

template <typename Value>
KeyHistogram build_key_histogram(std::span<const Value> values, size_t max_bucket_count, std::span<Value> scratch);

// Returns the candidates for the ascending `intervals`, which refer to `scratch` and `omitted_counts`.
template <typename Value>
Candidates<Value> select_candidates(std::span<const Value> values, std::span<const KeyInterval> intervals,
                                    std::span<Value> scratch, std::vector<OmittedCount>& omitted_counts);

// Returns the distinct keys at the target ranks, in ascending order.
template <typename Value>
std::vector<KeyInterval> select_target_keys(std::span<const Value> values, uint32_t max_bins, std::span<Value> scratch);

// Returns the smallest target rank ceil(j * value_count / max_bins) that is greater than `rank`. Ranks start at 1.
inline uint64_t find_next_target_rank(uint64_t rank, uint64_t value_count, uint64_t max_bins) {
  return ((rank * max_bins / value_count + 1) * value_count + max_bins - 1) / max_bins;
}

// Returns the geometric mean of its arguments. With a small multiple of that many buckets, the cost of the buckets
// equals the cost of sorting those that contain a target.
size_t compute_balanced_bucket_count(uint64_t value_count, uint64_t target_count);

}  // namespace exactsplit
