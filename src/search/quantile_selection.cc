#include "search/quantile_selection.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "search/quantile_buckets.h"
#include "search/quantile_kernels.h"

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

// Counts values by their bits in a linear-probing hash table. Its low load makes the first probe predictable.
template <typename Value>
class ValueCountTable {
 public:
  explicit ValueCountTable(size_t max_size)
      : max_size_(max_size), index_bits_(std::bit_width(8 * max_size)), slots_(size_t{1} << index_bits_) {}

  // Returns false if the table is full.
  bool add_values(std::span<const Value> values) {
    Slot* const slots = slots_.data();
    const int index_bits = index_bits_;
    for (const Value value : values) {
      Slot& slot = slots[hash_value(value, index_bits)];
      if (slot.bits == std::bit_cast<Bits>(value)) [[likely]] {
        ++slot.count;
      } else if (!add_displaced_value(value)) {
        return false;
      }
    }
    return true;
  }

  std::vector<Bucket> list_buckets() {
    // The sort may change the sign of a zero, so both zeros are counted as one value.
    const auto get_count = [&](Value value) {
      return find_slot(value).bits == kEmptyBits ? 0 : find_slot(value).count;
    };
    std::vector<Bucket> buckets;
    uint64_t cumulative_count = 0;
    for (const Value value : sort_present_values<Value>(stored_values_, stored_values_)) {
      if (!buckets.empty() && buckets.back().first_key == convert_to_key(value)) continue;
      cumulative_count += get_count(value) + (value == 0 ? get_count(-value) : 0);
      buckets.push_back({convert_to_key(value), cumulative_count});
    }
    return buckets;
  }

 private:
  using Bits = std::make_unsigned_t<typename BucketMap<Value>::Prefix>;
  static constexpr Bits kEmptyBits = ~Bits{0};  // A NaN, whose count is ignored.
  struct Slot {
    Bits bits = kEmptyBits;
    uint32_t count = 0;
  };

  static size_t hash_value(Value value, int index_bits) {
    const uint64_t bits = std::bit_cast<Bits>(value);
    return (bits ^ (bits >> 32)) * 0x9E3779B97F4A7C15ULL >> (64 - index_bits);
  }

  Slot& find_slot(Value value) {
    for (size_t index = hash_value(value, index_bits_);; index = (index + 1) & (slots_.size() - 1)) {
      if (slots_[index].bits == std::bit_cast<Bits>(value) || slots_[index].bits == kEmptyBits) return slots_[index];
    }
  }

  bool add_displaced_value(Value value) {
    Slot& slot = find_slot(value);
    if (slot.bits != kEmptyBits) {
      ++slot.count;
    } else if (!std::isnan(value) || !std::exchange(has_nan_, true)) {
      slot = {std::bit_cast<Bits>(value), 1};
      stored_values_.push_back(value);
    }
    return stored_values_.size() <= max_size_;
  }

  size_t max_size_;
  int index_bits_;
  std::vector<Slot> slots_;
  std::vector<Value> stored_values_;
  bool has_nan_ = false;
};

}  // namespace

template <typename Value>
std::optional<std::vector<Bucket>> count_distinct_values(std::span<const Value> values, size_t max_count) {
  // The table also holds -0, and one NaN so that a missing value causes no branch misprediction.
  ValueCountTable<Value> table(std::min(max_count, values.size()) + 2);
  if (!table.add_values(values)) return std::nullopt;
  std::vector<Bucket> buckets = table.list_buckets();
  if (buckets.size() > max_count) return std::nullopt;
  return buckets;
}

template <typename Value>
KeyHistogram build_key_histogram(std::span<const Value> values, size_t max_bucket_count, std::span<Value> scratch) {
  constexpr size_t kMaxHashedValueCount = 2047;
  KeyHistogram histogram(max_bucket_count);
  if (values.size() >= 2 * max_bucket_count) {
    if (auto distinct_values = count_distinct_values(values, std::min(max_bucket_count, kMaxHashedValueCount))) {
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

template std::optional<std::vector<Bucket>> count_distinct_values(std::span<const float>, size_t);
template std::optional<std::vector<Bucket>> count_distinct_values(std::span<const double>, size_t);
template KeyHistogram build_key_histogram(std::span<const float>, size_t, std::span<float>);
template KeyHistogram build_key_histogram(std::span<const double>, size_t, std::span<double>);
template Candidates<float> select_candidates(std::span<const float>, std::span<const KeyInterval>, std::span<float>,
                                             std::vector<OmittedCount>&);
template Candidates<double> select_candidates(std::span<const double>, std::span<const KeyInterval>, std::span<double>,
                                              std::vector<OmittedCount>&);
template std::vector<KeyInterval> select_target_keys(std::span<const float>, uint32_t, std::span<float>);
template std::vector<KeyInterval> select_target_keys(std::span<const double>, uint32_t, std::span<double>);

}  // namespace exactsplit
