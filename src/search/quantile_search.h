#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/bytes.h"
#include "search/quantile_keys.h"

namespace exactsplit {

// Finds the exact bin edges of one numeric column whose values are spread over shards (journal/exact_freezing.md).
//
// The state is a list of key intervals that contain the target ranks, at first one interval of all keys. In each round
// the shards' KeyHistograms of every interval are summed, and the decision replaces each interval with its buckets that
// contain a target rank. A bucket of one key is an edge. The state depends only on the decisions, and a decision only
// on the multiset of values. Const methods are thread-safe. Malformed partials and decisions throw kInternal.
class QuantileSearch {
 public:
  // With `is_single_round`, the first partials list every distinct value, so they are as large as the column.
  QuantileSearch(uint32_t max_bins, bool is_single_round);

  // Returns one shard's partial for this round. Value is float or double, and may differ between shards.
  template <typename Value>
  [[nodiscard]] Bytes compute_partial(std::span<const Value> sorted_values) const;

  [[nodiscard]] Bytes merge_partials(std::span<const ByteView> partials) const;

  // The one or more `partials` together cover all values.
  [[nodiscard]] Bytes compute_decision(std::span<const ByteView> partials) const;

  // Returns the decision of a single-round search from all of its values, without partials.
  template <typename Value>
  [[nodiscard]] Bytes compute_single_round_decision(std::span<const Value> sorted_values) const;

  void apply_decision(ByteView decision);

  // Returns the approximate size of this round's partial over `row_count` rows.
  [[nodiscard]] uint64_t estimate_partial_bytes(uint64_t row_count) const;

  [[nodiscard]] bool is_finished() const { return intervals_.empty(); }

  // Returns the ascending edges of a finished search. Call it once.
  [[nodiscard]] std::vector<double> take_edges();

 private:
  [[nodiscard]] bool is_first_round() const { return intervals_.front().bit_count == 64; }
  [[nodiscard]] size_t get_max_bucket_count() const;

  uint32_t max_bins_;
  bool is_single_round_;
  std::vector<KeyInterval> intervals_{KeyInterval{}};
  std::vector<double> found_values_;  // Ascending. The largest value of the column is a target, but not an edge.
};

}  // namespace exactsplit
