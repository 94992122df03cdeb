#include "quantile/shard_partial.h"

#include <array>

#include "quantile/grid_kernels.h"
#include "quantile/integer_encoding.h"
#include "quantile/quantile_distinct.h"
#include "quantile/quantile_selection.h"

namespace exactsplit {
namespace {

// The last byte of a summary that holds cell counts.
constexpr char kCellCountsTag = 'C';

// Returns the `sorted_values` whose keys lie in `interval`.
template <typename Value>
std::span<const Value> find_values(std::span<const Value> sorted_values, KeyInterval interval) {
  const auto is_before = [&](size_t index) { return convert_to_key(sorted_values[index]) < interval.first_key; };
  const auto is_not_after = [&](size_t index) { return convert_to_key(sorted_values[index]) <= interval.last_key; };
  if (sorted_values.empty() || (!is_before(0) && is_not_after(sorted_values.size() - 1))) return sorted_values;
  // Two binary searches advance together and without branches.
  size_t begin = 0;
  size_t end = 0;
  for (size_t count = sorted_values.size() + 1; count > 1; count -= count / 2) {
    const size_t step = count / 2;
    begin += step & -static_cast<size_t>(is_before(begin + step - 1));
    end += step & -static_cast<size_t>(is_not_after(end + step - 1));
  }
  return sorted_values.subspan(begin, end - begin);
}

// Returns the candidates in each interval, and sets the first elements of `counts` to the numbers of values between
// the intervals.
template <typename Value>
std::vector<std::span<const Value>> find_interval_values(const SearchState& state, std::span<const Value> sorted_values,
                                                         std::span<const CellRank> cell_ranks,
                                                         std::span<uint32_t> counts) {
  std::vector<std::span<const Value>> interval_values(state.intervals.size());
  size_t end_rank = 0;
  for (size_t index = 0; index < state.intervals.size(); ++index) {
    const auto [begin, omitted_count] = cell_ranks[state.interval_cells[index]];
    const size_t end = cell_ranks[state.interval_cells[index] + 1].candidate_count;
    interval_values[index] = find_values(sorted_values.subspan(begin, end - begin), state.intervals[index]);
    const size_t rank = interval_values[index].data() - sorted_values.data() + omitted_count;
    counts[index] = rank - end_rank;
    end_rank = rank + interval_values[index].size();
  }
  counts[state.intervals.size()] = sorted_values.size() + cell_ranks.back().omitted_count - end_rank;
  return interval_values;
}

template <typename Value>
Bytes compute_subdivide_partial(const SearchState& state, std::span<const Value> sorted_values,
                                std::span<const CellRank> cell_ranks) {
  std::vector<uint32_t> counts(state.compute_count_array_size());
  const auto interval_values = find_interval_values(state, sorted_values, cell_ranks, counts);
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

// Returns the concatenation of `parts`, which are ascending parts of one array. Copies them only if they have gaps.
template <typename Value>
std::span<const Value> join_values(std::span<const std::span<const Value>> parts, std::vector<Value>& storage) {
  size_t value_count = 0;
  for (const auto part : parts) value_count += part.size();
  const std::span<const Value> whole(parts.front().data(), parts.back().data() + parts.back().size());
  if (whole.size() == value_count) return whole;
  storage.clear();
  for (const auto part : parts) storage.insert(storage.end(), part.begin(), part.end());
  return storage;
}

template <typename Value>
Bytes compute_list_partial(const SearchState& state, std::span<const Value> sorted_values,
                           std::span<const CellRank> cell_ranks) {
  const size_t interval_count = state.intervals.size();
  std::vector<uint32_t> counts(state.compute_count_array_size());
  const auto interval_values = find_interval_values(state, sorted_values, cell_ranks, counts);
  std::ranges::transform(interval_values, &counts[interval_count + 1], std::ranges::size);
  ByteWriter writer;
  write_count_array(counts, writer);
  KeyHistogram histogram(state.max_bucket_count);
  std::vector<Value> group_values;
  for (size_t begin = 0; begin < interval_count; begin += SearchState::kGroupIntervalCount) {
    const size_t group_size = std::min(SearchState::kGroupIntervalCount, interval_count - begin);
    histogram.assign_values(join_values<Value>(std::span(interval_values).subspan(begin, group_size), group_values));
    histogram.encode_buckets(writer);
  }
  return writer.take_bytes();
}

Bytes compute_candidate_partial(const SearchState& state, ByteView candidate_storage) {
  const Candidates candidates = view_candidates(candidate_storage, state.candidate_cells.size());
  const auto compute_partial = [&](auto values) {
    return state.round_kind == RoundKind::kList ? compute_list_partial(state, values, candidates.cell_ranks)
                                                : compute_subdivide_partial(state, values, candidates.cell_ranks);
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
    const std::vector<double> values = sort_values(read_values);
    const std::array<CellRank, 2> cell_ranks{{{0, 0}, {static_cast<uint32_t>(values.size()), 0}}};
    return {compute_list_partial<double>(state, values, cell_ranks)};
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
