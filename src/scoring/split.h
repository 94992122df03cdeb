#pragma once

#include <cstdint>

#include "common/bytes.h"
#include "model/policy.h"

// A node's winning split, and its encoding as a step result. All functions are thread-safe.
namespace exactsplit {

// A closed interval that contains an exact gain times the node's row count.
struct GainBounds {
  double lower = 0;
  double upper = 0;

  bool operator==(const GainBounds&) const = default;
};

struct Split {
  uint32_t feature_index = 0;  // Index in Settings::features, which is in name order.
  uint32_t bin = 0;
  bool missing_goes_left = false;  // If the node has no missing value: whether the left child has more rows.
  ClassCounts left_counts;
  ClassCounts right_counts;
  GainBounds gain_bounds;  // compute_gain (criteria.h) derives the exact gain from the counts.

  bool operator==(const Split&) const = default;
};

// Returns whether two splits of one node have the same children, in either order, and therefore the same gain.
bool have_same_children(const Split& first, const Split& second);

// The total order between splits with equal gains.
bool precedes_on_tie(const Split& first, const Split& second);

Bytes encode_split(const Split& split);

// Throws kInternal for malformed bytes.
Split decode_split(ByteView bytes);

// Returns whether `candidate` precedes `incumbent` in the total order. Both are encoded splits of one node. Uses exact
// arithmetic only if the gain bounds overlap and the counts differ. Throws as decode_split does.
bool is_better_split(const Settings& settings, ByteView candidate, ByteView incumbent);

}  // namespace exactsplit
