#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "quantile/search_state.h"
#include "quantile/value_reader.h"

namespace exactsplit {

// Finds the exact bin edges of one numeric column whose values are spread over shards (journal/exact-freezing.md).
//
// The first round fits a grid to a sample. The second counts all values in its cells, and selects the cells that
// contain a target rank. Later rounds narrow those key intervals from the few values in them, until each is one key: an
// edge. If the sample has few distinct values, the second round tries to list them all instead.
//
// In each round, every shard calls compute_shard_partial with get_state(). The state depends only on the decisions, and
// a decision only on the rows, not on the shards. Const methods are thread-safe. Malformed partials and decisions throw
// kInternal.
class QuantileSearch {
 public:
  // `shard_row_count` is the typical size of a shard. It is equal on all workers, and does not affect the edges.
  static QuantileSearch create_multi_round(uint32_t max_bins, uint64_t shard_row_count);

  // The partials of a single-round search list every distinct value, so they are as large as the column.
  static QuantileSearch create_single_round(uint32_t max_bins);

  [[nodiscard]] const SearchState& get_state() const { return state_; }

  [[nodiscard]] Bytes merge_partials(std::span<const ByteView> partials) const;

  // The one or more `partials` together cover all rows.
  [[nodiscard]] Bytes compute_decision(std::span<const ByteView> partials) const;

  // Returns the decision of a single-round search from all of its values, without partials.
  [[nodiscard]] Bytes compute_single_round_decision(NumericValueSpan values) const;

  void apply_decision(ByteView decision);

  // Returns the approximate size of this round's partial over `row_count` rows.
  [[nodiscard]] uint64_t estimate_partial_bytes(uint64_t row_count) const;

  // Returns the approximate number of candidates among `row_count` rows.
  [[nodiscard]] uint64_t estimate_candidate_count(uint64_t row_count) const;

  [[nodiscard]] bool is_finished() const { return state_.intervals.empty(); }

  // Returns the greatest value of a finished search before take_edges, or 0 if the column has no values.
  [[nodiscard]] double get_max_value() const { return found_values_.empty() ? 0 : found_values_.back(); }

  // Returns the ascending edges of a finished search. Call it once.
  [[nodiscard]] std::vector<double> take_edges();

 private:
  explicit QuantileSearch(SearchState state) : state_(std::move(state)) {}

  void replace_intervals(std::span<const Subinterval> children);

  SearchState state_;
  std::vector<double> found_values_;  // Ascending. The largest value of the column is a target, but not an edge.
};

}  // namespace exactsplit
