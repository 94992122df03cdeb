#include "quantile/shard_partial.h"

#include <hwy/cache_control.h>

#include <array>
#include <cmath>

#include "quantile/grid_kernels.h"
#include "quantile/integer_encoding.h"
#include "quantile/quantile_distinct.h"
#include "quantile/quantile_selection.h"

namespace exactsplit {
namespace {

// The last byte of a summary that holds cell counts.
constexpr char kCellCountsTag = 'C';
constexpr size_t kPrefetchDistance = 512;

// Returns the index of the first of `sorted_values` from `index` on that is not `is_before`.
template <typename Value, typename Predicate>
size_t skip_values(std::span<const Value> sorted_values, size_t index, Predicate is_before) {
  constexpr size_t kRadix = 8;
  constexpr size_t kBlockSize = kRadix * kRadix;
  while (index + kBlockSize <= sorted_values.size() && is_before(sorted_values[index + kBlockSize - 1])) {
    index += kBlockSize;
  }
  if (index + kBlockSize > sorted_values.size())
    return index + std::ranges::count_if(sorted_values.subspan(index), is_before);
  // The comparisons of one stride do not wait for each other, and need no branch.
  for (const size_t stride : {kRadix, size_t{1}}) {
    size_t count = 0;
    for (size_t digit = 1; digit < kRadix; ++digit)
      count += is_before(sorted_values[index + digit * stride - 1]) ? 1 : 0;
    index += count * stride;
  }
  return index;
}

// Returns the candidates in each interval, and sets the first elements of `counts` to the numbers of values between
// the intervals.
template <typename Value>
std::vector<std::span<const Value>> find_interval_values(const SearchState& state, std::span<const Value> sorted_values,
                                                         std::span<const uint32_t> omitted_counts,
                                                         std::span<uint32_t> counts) {
  std::vector<std::span<const Value>> interval_values(state.intervals.size());
  size_t prefetched_count = 0;
  size_t end = 0;
  size_t end_rank = 0;
  for (size_t index = 0; index < state.intervals.size(); ++index) {
    for (; prefetched_count < std::min(end + kPrefetchDistance, sorted_values.size()); prefetched_count += 8) {
      hwy::Prefetch(&sorted_values[prefetched_count]);
    }
    const double first = convert_from_key(std::max(state.intervals[index].first_key, convert_to_key(-HUGE_VAL)));
    const double last = convert_from_key(std::min(state.intervals[index].last_key, convert_to_key(HUGE_VAL)));
    const size_t begin = skip_values(sorted_values, end, [first](double value) { return value < first; });
    end = skip_values(sorted_values, end, [last](double value) { return value <= last; });
    const uint32_t omitted_count = omitted_counts[state.interval_cells[index]];
    counts[index] = begin + omitted_count - end_rank;
    end_rank = end + omitted_count;
    interval_values[index] = sorted_values.subspan(begin, end - begin);
  }
  counts[state.intervals.size()] = sorted_values.size() + omitted_counts.back() - end_rank;
  return interval_values;
}

template <typename Value>
Bytes compute_subdivide_partial(const SearchState& state, std::span<const Value> sorted_values,
                                std::span<const uint32_t> omitted_counts) {
  std::vector<uint32_t> counts(state.compute_count_array_size());
  const auto interval_values = find_interval_values(state, sorted_values, omitted_counts, counts);
  const int part_bit_count = state.get_part_bit_count();
  uint32_t* part_counts = &counts[state.intervals.size() + 1];
  for (size_t index = 0; index < state.intervals.size(); ++index) {
    const auto parts = state.get_parts(state.intervals[index], part_bit_count);
    for (const Value value : interval_values[index]) {
      ++part_counts[(convert_to_key(value) >> parts.shift) - parts.first_position];
    }
    part_counts += parts.count;
  }
  ByteWriter writer;
  write_count_array(counts, writer);
  return writer.take_bytes();
}

template <typename Value>
Bytes compute_list_partial(const SearchState& state, std::span<const Value> sorted_values,
                           std::span<const uint32_t> omitted_counts) {
  const size_t interval_count = state.intervals.size();
  std::vector<uint32_t> counts(state.compute_count_array_size());
  const auto interval_values = find_interval_values(state, sorted_values, omitted_counts, counts);
  std::ranges::transform(interval_values, &counts[interval_count + 1], std::ranges::size);
  ByteWriter writer;
  write_count_array(counts, writer);
  KeyHistogram histogram(state.max_bucket_count);
  std::vector<Value> group_values;
  for (size_t begin = 0; begin < interval_count; begin += SearchState::kGroupIntervalCount) {
    group_values.clear();
    for (size_t index = begin; index < std::min(begin + SearchState::kGroupIntervalCount, interval_count); ++index) {
      group_values.insert(group_values.end(), interval_values[index].begin(), interval_values[index].end());
    }
    histogram.assign_values<Value>(group_values);
    histogram.encode_buckets(writer);
  }
  return writer.take_bytes();
}

Bytes compute_candidate_partial(const SearchState& state, ByteView candidate_storage) {
  const Candidates candidates = view_candidates(candidate_storage, state.candidate_cells.size());
  const auto compute_partial = [&](auto values) {
    return state.round_kind == RoundKind::kList ? compute_list_partial(state, values, candidates.omitted_counts)
                                                : compute_subdivide_partial(state, values, candidates.omitted_counts);
  };
  return std::visit(compute_partial, candidates.sorted_values);
}

Bytes compute_sample_partial(const SearchState& state, const ValueReader& read_values) {
  KeyHistogram histogram(state.max_bucket_count);
  histogram.assign_values<double>(sort_values(read_values));
  ByteWriter writer;
  histogram.encode_buckets(writer);
  return writer.take_bytes();
}

Bytes compute_distinct_partial(const SearchState& state, const ValueReader& read_values) {
  auto buckets = find_distinct_values(read_values, state.max_bucket_count, ValueCounts::kCompute);
  ByteWriter writer;
  write_count_array(std::array{buckets ? 0U : 1U}, writer);
  KeyHistogram histogram(state.max_bucket_count);
  if (buckets) histogram.assign_keys(std::move(*buckets));
  histogram.encode_buckets(writer);
  return writer.take_bytes();
}

ShardPartial compute_grid_partial(const SearchState& state, const ValueReader& read_values) {
  ByteWriter writer;
  write_count_array(count_cell_values(state.grid, read_values), writer);
  ShardPartial result{.partial = writer.take_bytes()};
  result.summary = result.partial + kCellCountsTag;
  return result;
}

}  // namespace

ShardPartial compute_shard_partial(const SearchState& state, const ValueReader& read_values, ByteView summary) {
  if (state.round_kind == RoundKind::kSample) return {compute_sample_partial(state, read_values)};
  if (state.round_kind == RoundKind::kDistinct) return {compute_distinct_partial(state, read_values)};
  if (state.round_kind == RoundKind::kGrid) return compute_grid_partial(state, read_values);
  if (state.requested_cell_count == 0) {
    return {compute_list_partial<double>(state, sort_values(read_values), std::array{0U, 0U})};
  }
  if (!summary.empty() && summary.back() != kCellCountsTag) return {compute_candidate_partial(state, summary)};

  ByteReader reader(summary);
  const std::vector<uint32_t> cell_counts =
      summary.empty() ? count_cell_values(state.grid, read_values)
                      : sum_count_arrays<uint32_t>({&reader, 1}, state.grid.get_cell_count() + 1);
  ShardPartial result{.summary = select_candidates(state.grid, read_values, cell_counts, state.candidate_cells)};
  result.partial = compute_candidate_partial(state, result.summary);
  return result;
}

}  // namespace exactsplit
