#pragma once

#include <cstdint>

#include "model/policy.h"

// A node's winning split. All functions are thread-safe.
namespace exactsplit {

// A closed interval that contains an exact gain times the node's row count.
struct GainBounds {
  double lower = 0;
  double upper = 0;

  bool operator==(const GainBounds&) const = default;
};

GainBounds bound_integer_gain(uint32_t gain, uint64_t row_count);

struct Split {
  uint32_t feature_index = 0;  // Index in Settings::features, which is in name order.
  uint32_t bin = 0;
  bool missing_goes_left = false;  // If the node has no missing value: whether the left child has more rows.
  ClassCounts left_counts;
  ClassCounts right_counts;
  GainBounds gain_bounds;                  // compute_split_gain derives the exact gain from the counts.
  Criterion criterion = Criterion::kGini;  // Never kAuto.
  SumVector left_sums;
  SumVector right_sums;

  [[nodiscard]] TotalsView get_left() const { return {left_counts, left_sums}; }
  [[nodiscard]] TotalsView get_right() const { return {right_counts, right_sums}; }

  bool operator==(const Split&) const = default;
};

// Returns whether two splits of one node have the same children, in either order, and therefore the same gain.
bool have_same_children(const Split& first, const Split& second);

// The total order between splits with equal gains.
bool precedes_on_tie(const Split& first, const Split& second);

// Throws kInternal unless `split` is a valid candidate under `settings`.
Rational compute_split_gain(const Settings& settings, const Split& split);

// Returns whether `candidate` precedes `incumbent` in the total order. Both belong to one node and criterion. Uses
// exact arithmetic only if the gain bounds overlap and the counts differ. Throws as compute_split_gain does.
bool is_better_split(const Settings& settings, const Split& candidate, const Split& incumbent);

}  // namespace exactsplit
