#include "quantile/quantile_search.h"

#include <algorithm>
#include <utility>

#include "quantile/quantile_decision.h"
#include "quantile/quantile_distinct.h"
#include "quantile/quantile_histogram.h"
#include "quantile/quantile_kernels.h"

// A partial is the number of values, and for each interval the number of values between it and the previous interval,
// followed by its KeyHistogram. So the owner derives all ranks from the partials, and decisions hold no counts.
// The decision of a column without values is empty.
namespace exactsplit {
namespace {

// Keeps rank * max_bins below 2^64.
constexpr uint64_t kMaxValueCount = uint64_t{1} << 47;
constexpr size_t kUnlimitedBucketCount = size_t{1} << 32;
constexpr size_t kMinBucketsPerRound = 4096;
constexpr size_t kMaxBucketsPerRound = size_t{1} << 21;
constexpr size_t kSecondRoundBucketsPerBin = 16;
constexpr size_t kLaterRoundBucketsPerBin = 256;

// Sums partials one interval at a time, so its memory does not grow with the number of intervals.
class PartialMerger {
 public:
  PartialMerger(std::span<const ByteView> partials, size_t max_bucket_count)
      : readers_(partials.begin(), partials.end()),
        histograms_(std::bit_width(partials.size()), KeyHistogram(max_bucket_count)),
        sum_(max_bucket_count) {}

  uint64_t read_count() {
    uint64_t count = 0;
    for (ByteReader& reader : readers_) count += reader.read_varint();
    return count;
  }

  // The result is valid until the next call.
  const KeyHistogram& read_histogram(KeyInterval interval) {
    // A balanced merge tree, traversed with a stack of O(log n) histograms.
    size_t stack_size = 0;
    for (size_t input_count = 1; input_count <= readers_.size(); ++input_count) {
      histograms_[stack_size++].assign_encoded(interval, readers_[input_count - 1]);
      const size_t final_size = input_count == readers_.size() ? 1 : std::popcount(input_count);
      for (; stack_size > final_size; --stack_size) {
        if (histograms_[stack_size - 1].get_buckets().empty()) continue;
        sum_.assign_sum(histograms_[stack_size - 2], histograms_[stack_size - 1]);
        std::swap(sum_, histograms_[stack_size - 2]);
      }
    }
    return histograms_[0];
  }

 private:
  std::vector<ByteReader> readers_;
  std::vector<KeyHistogram> histograms_;
  KeyHistogram sum_;
};

}  // namespace

QuantileSearch QuantileSearch::create_multi_round(uint32_t max_bins, uint64_t shard_row_count) {
  return {max_bins,
          std::max({compute_balanced_bucket_count(shard_row_count, max_bins), size_t{max_bins}, kMinBucketsPerRound})};
}

QuantileSearch QuantileSearch::create_single_round(uint32_t max_bins) { return {max_bins, kUnlimitedBucketCount}; }

template <typename Value>
Bytes QuantileSearch::compute_first_partial(std::span<const Value> values, std::span<Value> scratch) const {
  const KeyHistogram histogram = build_key_histogram(values, first_bucket_count_, scratch);
  ByteWriter writer;
  writer.write_varint(histogram.get_key_count());
  writer.write_varint(0);
  histogram.encode_buckets(KeyInterval{}, writer);
  return writer.take_bytes();
}

template <typename Value>
Bytes QuantileSearch::compute_partial(Candidates<Value> candidates) const {
  const auto [sorted_values, omitted_counts] = candidates;
  std::vector<uint64_t> bounds;
  bounds.reserve(2 * intervals_.size());
  for (const KeyInterval& interval : intervals_) {
    bounds.push_back(std::max<uint64_t>(interval.first_key, 1) - 1);  // No number has the key 0.
    bounds.push_back(interval.get_last_key());
  }
  const std::vector<uint32_t> ranks = count_values_up_to(sorted_values, bounds);

  ByteWriter writer;
  writer.write_varint(sorted_values.size() + omitted_counts.back().value_count);
  KeyHistogram histogram(get_max_bucket_count());
  auto omitted = omitted_counts.begin();
  uint64_t previous_rank = 0;
  for (size_t index = 0; index < intervals_.size(); ++index) {
    while (omitted[1].key <= intervals_[index].first_key) ++omitted;
    const uint32_t begin = ranks[2 * index];
    const uint32_t end = ranks[2 * index + 1];
    writer.write_varint(begin + omitted->value_count - previous_rank);
    previous_rank = end + omitted->value_count;
    histogram.assign_values(sorted_values.subspan(begin, end - begin));
    histogram.encode_buckets(intervals_[index], writer);
  }
  return writer.take_bytes();
}

Bytes QuantileSearch::merge_partials(std::span<const ByteView> partials) const {
  PartialMerger merger(partials, get_max_bucket_count());
  ByteWriter writer;
  writer.write_varint(merger.read_count());
  for (const KeyInterval& interval : intervals_) {
    writer.write_varint(merger.read_count());
    merger.read_histogram(interval).encode_buckets(interval, writer);
  }
  return writer.take_bytes();
}

Bytes QuantileSearch::compute_decision(std::span<const ByteView> partials) const {
  PartialMerger merger(partials, get_max_bucket_count());
  const uint64_t value_count = merger.read_count();
  if (value_count == 0 && is_first_round()) return {};
  if (value_count == 0 || value_count > kMaxValueCount) {
    throw_internal("cannot select quantiles: value_count={}, expected 1 to {}", value_count, kMaxValueCount);
  }

  std::vector<KeyInterval> children;
  uint64_t rank = 0;
  for (const KeyInterval& interval : intervals_) {
    rank += merger.read_count();
    const KeyHistogram& histogram = merger.read_histogram(interval);
    uint64_t target_rank = find_next_target_rank(rank, value_count, max_bins_);
    const bool selects_all =
        is_first_round() && histogram.get_shift() == 0 && histogram.get_buckets().size() <= max_bins_;
    const size_t previous_child_count = children.size();
    for (const KeyHistogram::Bucket& bucket : histogram.get_buckets()) {
      if (!selects_all && rank + bucket.cumulative_count < target_rank) continue;
      children.push_back({bucket.first_key, histogram.get_shift()});
      target_rank = find_next_target_rank(rank + bucket.cumulative_count, value_count, max_bins_);
    }
    if (children.size() == previous_child_count) {
      throw_internal("cannot select quantiles: target_rank={} is not among the {} values after rank={}", target_rank,
                     histogram.get_key_count(), rank);
    }
    rank += histogram.get_key_count();
  }
  return encode_subintervals(intervals_, children);
}

template <typename Value>
Bytes QuantileSearch::compute_single_round_decision(std::span<const Value> values, std::span<Value> scratch) const {
  const auto distinct_values = find_distinct_values(values, max_bins_, ValueCounts::kOmit);
  if (!distinct_values) return encode_subintervals(intervals_, select_target_keys(values, max_bins_, scratch));
  std::vector<KeyInterval> keys;
  for (const KeyHistogram::Bucket& bucket : *distinct_values) keys.push_back({bucket.first_key, 0});
  return keys.empty() ? Bytes() : encode_subintervals(intervals_, keys);
}

template Bytes QuantileSearch::compute_first_partial(std::span<const float>, std::span<float>) const;
template Bytes QuantileSearch::compute_first_partial(std::span<const double>, std::span<double>) const;
template Bytes QuantileSearch::compute_partial(Candidates<float>) const;
template Bytes QuantileSearch::compute_partial(Candidates<double>) const;
template Bytes QuantileSearch::compute_single_round_decision(std::span<const float>, std::span<float>) const;
template Bytes QuantileSearch::compute_single_round_decision(std::span<const double>, std::span<double>) const;

void QuantileSearch::apply_decision(ByteView decision) {
  intervals_ =
      decision.empty() && is_first_round() ? std::vector<KeyInterval>() : decode_subintervals(intervals_, decision);
  ++round_index_;
  const auto previous_count = std::ssize(found_values_);
  for (const KeyInterval& interval : intervals_) {
    if (interval.bit_count == 0) found_values_.push_back(convert_from_key(interval.first_key));
  }
  std::ranges::inplace_merge(found_values_, found_values_.begin() + previous_count);
  std::erase_if(intervals_, [](const KeyInterval& interval) { return interval.bit_count == 0; });
}

uint64_t QuantileSearch::estimate_partial_bytes(uint64_t row_count) const {
  const uint64_t bucket_count = std::min<uint64_t>(row_count, intervals_.size() * get_max_bucket_count());
  return 4 * intervals_.size() + (is_first_round() ? 4 : 2) * bucket_count;
}

std::vector<double> QuantileSearch::take_edges() {
  if (!found_values_.empty()) found_values_.pop_back();
  found_values_.shrink_to_fit();
  return std::move(found_values_);
}

size_t QuantileSearch::get_max_bucket_count() const {
  if (is_first_round()) return first_bucket_count_;
  // After the second round a shard has few values in an interval, so a high limit costs little and saves rounds. The
  // intervals share the buckets, so the last few finish in one round.
  const size_t bucket_count = (round_index_ == 1 ? kSecondRoundBucketsPerBin : kLaterRoundBucketsPerBin) * max_bins_;
  return std::max<size_t>(2, std::clamp(bucket_count, kMinBucketsPerRound, kMaxBucketsPerRound) / intervals_.size());
}

}  // namespace exactsplit
