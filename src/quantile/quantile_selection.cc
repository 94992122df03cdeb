#include "quantile/quantile_selection.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "quantile/quantile_buckets.h"
#include "quantile/quantile_distinct.h"
#include "quantile/quantile_kernels.h"

namespace exactsplit {
namespace {

using Bucket = KeyHistogram::Bucket;

template <typename Value>
ValueBuckets<Value> create_selection_buckets(std::span<const Value> values, size_t target_count) {
  return {values, 2 * compute_balanced_bucket_count(values.size(), target_count)};
}

// Returns the non-empty aligned buckets of 2^buckets.get_key_shift() keys.
template <typename Value>
std::vector<Bucket> list_aligned_buckets(const ValueBuckets<Value>& buckets, std::span<Value> scratch) {
  const std::vector<uint32_t> counts = buckets.count_values();
  const std::span<const Value> outliers = buckets.sort_outliers(scratch);
  std::vector<uint32_t> run_ends;
  find_run_ends(outliers, buckets.get_key_shift(), run_ends);

  std::vector<Bucket> result(counts.size() + run_ends.size());
  const uint64_t key_mask = ~uint64_t{0} << buckets.get_key_shift();
  auto output = result.begin();
  auto run_end = run_ends.begin();
  uint64_t inlier_count = 0;
  uint64_t outlier_count = 0;
  const auto append_outliers = [&](uint32_t count) {
    for (const uint64_t end = outlier_count + count; outlier_count < end;) {
      outlier_count = *run_end++;
      *output++ = {convert_to_key(outliers[outlier_count - 1]) & key_mask, inlier_count + outlier_count};
    }
  };
  for (const Range range : buckets.get_sign_ranges()) {
    append_outliers(counts[range.begin]);
    uint64_t key = buckets.get_first_key(range.begin + 1);
    const uint64_t key_step = buckets.get_first_key(range.begin + 2) - key;
    for (size_t index = range.begin + 1; index < range.end - 1; ++index, key += key_step) {
      inlier_count += counts[index];
      *output = {key, inlier_count + outlier_count};
      output += static_cast<int>(counts[index] != 0);
    }
    append_outliers(counts[range.end - 1]);
  }
  result.erase(output, result.end());
  return result;
}

}  // namespace

template <typename Value>
KeyHistogram build_key_histogram(std::span<const Value> values, size_t max_bucket_count, std::span<Value> scratch) {
  constexpr size_t kMaxHashedValueCount = 2047;
  KeyHistogram histogram(max_bucket_count);
  if (values.size() >= 2 * max_bucket_count) {
    if (auto distinct_values =
            find_distinct_values(values, std::min(max_bucket_count, kMaxHashedValueCount), ValueCounts::kCompute)) {
      histogram.assign_buckets(0, std::move(*distinct_values));
      return histogram;
    }
    // Clustered values leave many counters unused, so they need the second attempt, or the sort.
    for (const size_t counters_per_bucket : {3, 12}) {
      const ValueBuckets<Value> buckets(values,
                                        std::min(counters_per_bucket * max_bucket_count, 3 * values.size() / 2));
      std::vector<Bucket> aligned_buckets = list_aligned_buckets(buckets, scratch);
      if (buckets.get_key_shift() == 0 || aligned_buckets.size() > max_bucket_count) {
        histogram.assign_buckets(buckets.get_key_shift(), std::move(aligned_buckets));
        return histogram;
      }
    }
  }
  histogram.assign_values(sort_present_values(values, scratch));
  return histogram;
}

template <typename Value>
Candidates<Value> select_candidates(std::span<const Value> values, std::span<const KeyInterval> intervals,
                                    std::span<Value> scratch, std::vector<OmittedCount>& omitted_counts) {
  const ValueBuckets<Value> buckets = create_selection_buckets(values, intervals.size());
  const std::vector<uint32_t> counts = buckets.count_values();
  std::vector<uint32_t> selected_buckets;
  omitted_counts.clear();
  uint64_t omitted_count = 0;
  size_t next_bucket = 0;
  for (const KeyInterval& interval : intervals) {
    const size_t first_bucket = std::max(next_bucket, buckets.find_bucket(interval.first_key));
    const size_t last_bucket = buckets.find_bucket(interval.get_last_key());
    omitted_count += std::reduce(counts.begin() + next_bucket, counts.begin() + first_bucket);
    omitted_counts.push_back({interval.first_key, omitted_count});
    for (next_bucket = first_bucket; next_bucket <= last_bucket; ++next_bucket) selected_buckets.push_back(next_bucket);
  }
  omitted_counts.push_back({kInvalidKey, omitted_count + std::reduce(counts.begin() + next_bucket, counts.end())});
  return {buckets.sort_bucket_values(selected_buckets, scratch), omitted_counts};
}

template <typename Value>
std::vector<KeyInterval> select_target_keys(std::span<const Value> values, uint32_t max_bins,
                                            std::span<Value> scratch) {
  const ValueBuckets<Value> buckets = create_selection_buckets(values, max_bins);
  const std::vector<uint32_t> counts = buckets.count_values();
  const uint64_t value_count = std::reduce(counts.begin(), counts.end());
  if (value_count == 0) return {};

  std::vector<uint32_t> selected_buckets;
  std::vector<uint32_t> target_indices;  // Among the values of the selected buckets.
  uint64_t target_rank = find_next_target_rank(0, value_count, max_bins);
  uint64_t rank = 0;
  uint64_t selected_count = 0;
  for (size_t bucket_index = 0; target_rank <= value_count; ++bucket_index) {
    rank += counts[bucket_index];
    if (rank < target_rank) continue;
    selected_buckets.push_back(bucket_index);
    selected_count += counts[bucket_index];
    for (; target_rank <= rank; target_rank = find_next_target_rank(target_rank, value_count, max_bins)) {
      target_indices.push_back(selected_count - 1 - (rank - target_rank));
    }
  }

  const std::span<const Value> sorted_values = buckets.sort_bucket_values(selected_buckets, scratch);
  std::vector<KeyInterval> keys;
  for (const uint32_t index : target_indices) {
    const uint64_t key = convert_to_key(sorted_values[index]);
    if (keys.empty() || keys.back().first_key != key) keys.push_back({key, 0});
  }
  return keys;
}

size_t compute_balanced_bucket_count(uint64_t value_count, uint64_t target_count) {
  // IEEE 754 defines the square root exactly, so all workers compute the same count.
  return static_cast<size_t>(std::sqrt(static_cast<double>(value_count * target_count)));
}

template KeyHistogram build_key_histogram(std::span<const float>, size_t, std::span<float>);
template KeyHistogram build_key_histogram(std::span<const double>, size_t, std::span<double>);
template Candidates<float> select_candidates(std::span<const float>, std::span<const KeyInterval>, std::span<float>,
                                             std::vector<OmittedCount>&);
template Candidates<double> select_candidates(std::span<const double>, std::span<const KeyInterval>, std::span<double>,
                                              std::vector<OmittedCount>&);
template std::vector<KeyInterval> select_target_keys(std::span<const float>, uint32_t, std::span<float>);
template std::vector<KeyInterval> select_target_keys(std::span<const double>, uint32_t, std::span<double>);

}  // namespace exactsplit
