#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "quantile/quantile_selection.h"

namespace exactsplit {

// Finds the exact bin edges of one numeric column whose values are spread over shards (journal/exact-freezing.md).
//
// The state is a list of key intervals that contain the target ranks, at first one interval of all keys. In each round
// the shards' KeyHistograms of every interval are summed, and the decision replaces each interval with its buckets that
// contain a target rank. A bucket of one key is an edge. The state depends only on the decisions, and a decision only
// on the multiset of values. Const methods are thread-safe. Malformed partials and decisions throw kInternal.
class QuantileSearch {
 public:
  // `shard_row_count` is the typical size of a shard. It is equal on all workers, and does not affect the edges.
  static QuantileSearch create_multi_round(uint32_t max_bins, uint64_t shard_row_count);

  // The partials of a single-round search list every distinct value, so they are as large as the column.
  static QuantileSearch create_single_round(uint32_t max_bins);

  // Returns one shard's partial for the first round. `values` and `scratch` are as in quantile_selection.h. Value may
  // differ between shards.
  template <typename Value>
  [[nodiscard]] Bytes compute_first_partial(std::span<const Value> values, std::span<Value> scratch) const;

  // Returns one shard's partial for a later round, from its candidates for the intervals of this or an earlier round.
  template <typename Value>
  [[nodiscard]] Bytes compute_partial(Candidates<Value> candidates) const;

  [[nodiscard]] Bytes merge_partials(std::span<const ByteView> partials) const;

  // The one or more `partials` together cover all values.
  [[nodiscard]] Bytes compute_decision(std::span<const ByteView> partials) const;

  // Returns the decision of a single-round search from all of its values, without partials.
  template <typename Value>
  [[nodiscard]] Bytes compute_single_round_decision(std::span<const Value> values, std::span<Value> scratch) const;

  void apply_decision(ByteView decision);

  // Returns the approximate size of this round's partial over `row_count` rows.
  [[nodiscard]] uint64_t estimate_partial_bytes(uint64_t row_count) const;

  [[nodiscard]] std::span<const KeyInterval> get_intervals() const { return intervals_; }
  [[nodiscard]] bool is_first_round() const { return round_index_ == 0; }
  [[nodiscard]] int get_round_index() const { return round_index_; }
  [[nodiscard]] bool is_finished() const { return intervals_.empty(); }

  // Returns the greatest value of a finished search before take_edges, or 0 if the column has no values.
  [[nodiscard]] double get_max_value() const { return found_values_.empty() ? 0 : found_values_.back(); }

  // Returns the ascending edges of a finished search. Call it once.
  [[nodiscard]] std::vector<double> take_edges();

 private:
  QuantileSearch(uint32_t max_bins, size_t first_bucket_count)
      : max_bins_(max_bins), first_bucket_count_(first_bucket_count) {}

  [[nodiscard]] size_t get_max_bucket_count() const;

  uint32_t max_bins_;
  size_t first_bucket_count_;
  int round_index_ = 0;
  std::vector<KeyInterval> intervals_{KeyInterval{}};
  std::vector<double> found_values_;  // Ascending. The largest value of the column is a target, but not an edge.
};

}  // namespace exactsplit
