#include "quantile/quantile_search.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "quantile/partial_merger.h"
#include "quantile/quantile_selection.h"
#include "quantile/target_selector.h"

// A decision is a NextRound. The grid follows it after a kSample round. Otherwise the selected subintervals follow,
// unless the next round counts the grid.
namespace exactsplit {
namespace {

constexpr size_t kMinDistinctValueLimit = 16384;

// The default is that of a finished search.
struct NextRound {
  RoundKind kind = RoundKind::kList;
  int unit_shift = 0;
  bool may_select_all = false;
  size_t max_bucket_count = 2;
};

ByteWriter start_decision(const NextRound& round) {
  ByteWriter writer;
  writer.write_fixed(static_cast<uint8_t>(round.kind));
  writer.write_fixed<uint8_t>(round.unit_shift);
  writer.write_fixed<uint8_t>(round.may_select_all ? 1 : 0);
  writer.write_varint(round.max_bucket_count);
  return writer;
}

NextRound read_next_round(const SearchState& state, ByteReader& reader) {
  const NextRound round{RoundKind{reader.read_fixed<uint8_t>()}, reader.read_fixed<uint8_t>(),
                        reader.read_fixed<uint8_t>() != 0, reader.read_varint()};
  const bool is_valid_kind =
      round.kind > std::min(state.round_kind, RoundKind::kGrid) &&
      round.kind <= (state.round_kind == RoundKind::kSample ? RoundKind::kGrid : RoundKind::kList);
  if (!is_valid_kind || round.unit_shift > kFloat32KeyShift || round.max_bucket_count < 2) {
    throw_internal("cannot decode quantile decision: round_kind={}, unit_shift={}, max_bucket_count={}",
                   static_cast<int>(round.kind), round.unit_shift, round.max_bucket_count);
  }
  return round;
}

uint64_t sum_counts(std::span<const uint64_t> counts) { return std::reduce(counts.begin(), counts.end()); }

// Listing finishes the search at once, but costs about ten times as much for each value as subdividing does.
// `parent_value_count` is the number of values in the current intervals.
NextRound choose_next_round(const SearchState& state, const TargetSelector& selector, int unit_shift,
                            uint64_t parent_value_count) {
  constexpr size_t kMaxGroupBucketCount = size_t{1} << 16;
  uint64_t value_count = 0;
  uint64_t max_distinct_count = 0;
  for (const Subinterval& child : selector.get_selection()) {
    const KeyInterval keys = state.get_keys(child, unit_shift);
    if (keys.first_key == keys.last_key) continue;
    value_count += child.value_count;
    max_distinct_count += std::min(child.value_count, ((keys.last_key - keys.first_key) >> unit_shift) + 1);
  }
  if (value_count == 0) return {.unit_shift = unit_shift};
  NextRound round{RoundKind::kList, unit_shift, selector.selects_all(), kMaxGroupBucketCount};
  if (max_distinct_count <= state.limit_round_size(state.round_kind == RoundKind::kGrid ? 32 : 160)) return round;
  if (2 * value_count < parent_value_count) {
    round.kind = RoundKind::kSubdivide;
  } else {
    // The values are repeated or clustered. Histograms adapt to that, and equal parts do not.
    const size_t group_count = (selector.get_selection().size() - 1) / SearchState::kGroupIntervalCount + 1;
    round.max_bucket_count = std::min(state.limit_round_size(64) / group_count, kMaxGroupBucketCount);
  }
  return round;
}

Bytes encode_selection(const SearchState& state, const NextRound& round, std::span<const Subinterval> selection) {
  ByteWriter writer = start_decision(round);
  write_subintervals(state.intervals, selection, writer);
  return writer.take_bytes();
}

Bytes decide_from_sample(const SearchState& state, const KeyHistogram& sample) {
  uint64_t used_bits = 0;
  uint64_t previous_count = 0;
  size_t singleton_count = 0;
  for (const KeyHistogram::Bucket& bucket : sample.get_buckets()) {
    used_bits |= bucket.first_key;
    singleton_count += bucket.cumulative_count - std::exchange(previous_count, bucket.cumulative_count) == 1 ? 1 : 0;
  }
  // The singletons estimate the fraction of the rows whose values the sample lacks.
  const bool has_few_values =
      2 * singleton_count <= sample.get_key_count() && singleton_count <= 16 + sample.get_buckets().size() * 3 / 4;
  ByteWriter writer = start_decision({has_few_values ? RoundKind::kDistinct : RoundKind::kGrid,
                                      std::countr_zero(used_bits) >= kFloat32KeyShift ? kFloat32KeyShift : 0, true,
                                      std::max<size_t>(state.max_bins, kMinDistinctValueLimit)});
  write_value_grid(fit_value_grid(sample.get_buckets(), state.requested_cell_count), writer);
  return writer.take_bytes();
}

Bytes decide_from_distinct_values(const SearchState& state, uint64_t failed_shard_count, const KeyHistogram& values) {
  if (failed_shard_count > 0 || values.get_shift() > 0) {
    return start_decision({RoundKind::kGrid, state.unit_shift}).take_bytes();
  }
  TargetSelector selector(values.get_key_count(), state.max_bins, /*may_select_all=*/true);
  uint64_t previous_count = 0;
  for (const auto [key, cumulative_count] : values.get_buckets()) {
    selector.add_subinterval({0, 0, key, cumulative_count - std::exchange(previous_count, cumulative_count)});
  }
  return encode_selection(state, {}, selector.get_selection());
}

Bytes decide_from_grid(const SearchState& state, std::span<const uint64_t> counts) {
  const std::span cell_counts = counts.first(counts.size() - 1);
  const uint64_t value_count = sum_counts(cell_counts);
  TargetSelector selector(value_count, state.max_bins, state.may_select_all);
  for (size_t cell = 0; cell < cell_counts.size(); ++cell) selector.add_subinterval({0, 0, cell, cell_counts[cell]});
  const int unit_shift = counts.back() == 0 ? kFloat32KeyShift : 0;
  return encode_selection(state, choose_next_round(state, selector, unit_shift, value_count), selector.get_selection());
}

void select_parts(const SearchState& state, std::span<const uint64_t> gap_counts, std::span<const uint64_t> part_counts,
                  TargetSelector& selector) {
  const int part_bit_count = state.get_part_bit_count();
  auto part_count = part_counts.begin();
  for (uint32_t index = 0; index < state.intervals.size(); ++index) {
    selector.skip_values(index, gap_counts[index]);
    const auto parts = state.get_parts(state.intervals[index], part_bit_count);
    for (size_t part = 0; part < parts.count; ++part) {
      selector.add_subinterval({index, parts.shift, (parts.first_position + part) << parts.shift, *part_count++});
    }
  }
}

// Selects in the intervals `group`, whose values `histogram` counts. A bucket may overlap several intervals.
void select_buckets(const KeyHistogram& histogram, Range group, std::span<const uint64_t> gap_counts,
                    std::span<const uint64_t> interval_counts, TargetSelector& selector) {
  std::span<const KeyHistogram::Bucket> buckets = histogram.get_buckets();
  uint64_t rank = 0;
  for (uint32_t index = group.begin; index < group.end; ++index) {
    selector.skip_values(index, gap_counts[index]);
    for (const uint64_t end_rank = rank + interval_counts[index]; rank < end_rank;) {
      if (buckets.empty()) throw_internal("cannot select quantiles: key_count={}, expected {} or more", rank, end_rank);
      const uint64_t next_rank = std::min(end_rank, buckets[0].cumulative_count);
      selector.add_subinterval({index, histogram.get_shift(), buckets[0].first_key, next_rank - rank});
      if (next_rank == buckets[0].cumulative_count) buckets = buckets.subspan(1);
      rank = next_rank;
    }
  }
}

Bytes decide_from_candidates(const SearchState& state, std::span<const uint64_t> counts, PartialMerger& merger) {
  const size_t interval_count = state.intervals.size();
  const std::span gap_counts = counts.first(interval_count + 1);
  const std::span inner_counts = counts.subspan(interval_count + 1);
  TargetSelector selector(sum_counts(counts), state.max_bins, state.may_select_all);
  if (state.round_kind == RoundKind::kSubdivide) select_parts(state, gap_counts, inner_counts, selector);
  for (size_t group = 0; group < state.get_histogram_count(); ++group) {
    const size_t begin = group * SearchState::kGroupIntervalCount;
    const size_t end = std::min(begin + SearchState::kGroupIntervalCount, interval_count);
    select_buckets(merger.read_histogram(), {begin, end}, gap_counts, inner_counts, selector);
  }
  selector.skip_values(interval_count, gap_counts.back());
  return encode_selection(state, choose_next_round(state, selector, state.unit_shift, sum_counts(inner_counts)),
                          selector.get_selection());
}

}  // namespace

QuantileSearch QuantileSearch::create_multi_round(uint32_t max_bins, uint64_t shard_row_count) {
  return QuantileSearch({.max_bins = max_bins, .requested_cell_count = choose_cell_count(shard_row_count, max_bins)});
}

QuantileSearch QuantileSearch::create_single_round(uint32_t max_bins) {
  return QuantileSearch({.max_bins = max_bins, .round_kind = RoundKind::kList});
}

Bytes QuantileSearch::merge_partials(std::span<const ByteView> partials) const {
  PartialMerger merger(state_, partials);
  ByteWriter writer;
  merger.copy_counts(writer);
  for (size_t index = 0; index < state_.get_histogram_count(); ++index) merger.read_histogram().encode_buckets(writer);
  return writer.take_bytes();
}

Bytes QuantileSearch::compute_decision(std::span<const ByteView> partials) const {
  PartialMerger merger(state_, partials);
  const std::vector<uint64_t> counts = merger.read_counts();
  switch (state_.round_kind) {
    case RoundKind::kSample:
      return decide_from_sample(state_, merger.read_histogram());
    case RoundKind::kDistinct:
      return decide_from_distinct_values(state_, counts[0], merger.read_histogram());
    case RoundKind::kGrid:
      return decide_from_grid(state_, counts);
    default:
      return decide_from_candidates(state_, counts, merger);
  }
}

Bytes QuantileSearch::compute_single_round_decision(NumericValueSpan values) const {
  std::vector<Subinterval> selection;
  for (const uint64_t key : select_target_keys(values, state_.max_bins)) selection.push_back({.first_key = key});
  return encode_selection(state_, {}, selection);
}

void QuantileSearch::apply_decision(ByteView decision) {
  ByteReader reader(decision);
  const NextRound round = read_next_round(state_, reader);
  state_.unit_shift = round.unit_shift;
  state_.may_select_all = round.may_select_all;
  state_.max_bucket_count = round.max_bucket_count;
  if (state_.round_kind == RoundKind::kSample) {
    state_.grid = read_value_grid(reader);
  } else if (round.kind != RoundKind::kGrid) {
    replace_intervals(read_subintervals(state_.intervals, state_.max_bins, reader));
  }
  state_.round_kind = round.kind;
  if (!reader.is_at_end()) {
    throw_internal("cannot decode quantile decision: {} trailing bytes", reader.get_remaining().size());
  }
}

// While all subintervals are selected, a single key stays an interval, because it may prove not to be an edge.
void QuantileSearch::replace_intervals(std::span<const Subinterval> children) {
  const bool has_cells = state_.round_kind == RoundKind::kGrid;
  if (has_cells && !children.empty() && children.back().first_key >= state_.grid.get_cell_count()) {
    throw_internal("cannot decode quantile decision: cell={}, expected less than {}", children.back().first_key,
                   state_.grid.get_cell_count());
  }
  const auto previous_count = std::ssize(found_values_);
  std::vector<KeyInterval> intervals;
  std::vector<uint32_t> interval_cells;
  intervals.reserve(children.size());
  interval_cells.reserve(children.size());
  for (const Subinterval& child : children) {
    const KeyInterval keys = state_.get_keys(child, state_.unit_shift);
    if (keys.first_key > keys.last_key) {
      throw_internal("cannot decode quantile decision: first_key={} exceeds last_key={}", keys.first_key,
                     keys.last_key);
    }
    if (keys.first_key == keys.last_key && !state_.may_select_all) {
      found_values_.push_back(convert_from_key(keys.first_key));
      continue;
    }
    intervals.push_back(keys);
    interval_cells.push_back(has_cells ? state_.candidate_cells.size() : state_.interval_cells[child.parent_index]);
    if (has_cells) state_.candidate_cells.push_back(child.first_key);
  }
  std::ranges::inplace_merge(found_values_, found_values_.begin() + previous_count);
  state_.intervals = std::move(intervals);
  state_.interval_cells = std::move(interval_cells);
}

uint64_t QuantileSearch::estimate_partial_bytes(uint64_t row_count) const {
  if (state_.round_kind <= RoundKind::kDistinct) return 2 * std::min<uint64_t>(row_count, state_.max_bins);
  const uint64_t count_bytes = std::min<uint64_t>(2 * row_count, state_.compute_count_array_size());
  if (state_.round_kind != RoundKind::kList) return count_bytes;
  if (state_.requested_cell_count == 0) return 4 * row_count;
  return count_bytes + std::min<uint64_t>(estimate_candidate_count(row_count), 64 * state_.intervals.size());
}

uint64_t QuantileSearch::estimate_candidate_count(uint64_t row_count) const {
  const uint64_t cell_count = 2 * uint64_t{state_.max_bins};
  return row_count * cell_count / std::max<uint64_t>(state_.requested_cell_count, cell_count);
}

std::vector<double> QuantileSearch::take_edges() {
  if (!found_values_.empty()) found_values_.pop_back();
  found_values_.shrink_to_fit();
  return std::move(found_values_);
}

}  // namespace exactsplit
