#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "model/policy.h"
#include "steps/shard/node_counter.h"
#include "steps/shard/shard_fingerprints.h"
#include "steps/summary_step.h"
#include "steps/train/parent_histograms.h"

namespace exactsplit {

struct LevelNode {
  const PolicyNode* node = nullptr;
  uint64_t row_count = 0;
  bool is_searched = false;  // False if the node has no valid split, and is only counted to derive its sibling.
  bool is_retained = false;  // Owners keep its histograms for the next level.
};

// One or two children of the same parent, or the root.
struct SiblingSet {
  LevelNode first;
  std::optional<LevelNode> second;  // Is searched, and has at least as many rows as `first`.
  bool is_parent_retained = false;  // Then an owner with state derives `second` as the parent minus `first`.
};

// The referenced objects must outlive the step.
struct LevelInput {
  const JobContext& context;
  const NodeCounter& counter;
  const ShardFingerprints& fingerprints;
  ColumnSpan features;
  uint32_t depth = 0;
  std::vector<SiblingSet> sibling_sets;       // At least one.
  const ParentHistograms* parents = nullptr;  // What the previous level retained. Null at the root.
  ParentHistograms* retained = nullptr;       // Null if no node of this level is retained.
};

// Returns the step that searches the nodes of one tree level. Its decision maps the id of each node that is split to
// its encoded winning candidate. The root level also adds each feature to the shards' fingerprints.
std::unique_ptr<Step> create_level_step(LevelInput input, ProgressRange progress);

}  // namespace exactsplit
