#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "encoding/histogram_view.h"
#include "model/policy.h"
#include "shard/node_counter.h"
#include "step/summary_step.h"

namespace exactsplit {

// Called at the owner, concurrently, with the merged histogram of a cutoff's score in one node. Returns a small result.
using ScoreEvaluator =
    std::function<Bytes(const CutoffSettings& cutoff, const PolicyNode& node, HistogramView<const uint64_t> histogram)>;

// The key of a result in the decision of a score step. Keys ascend by cutoff_index, then by node_id.
struct ScoreKey {
  uint32_t cutoff_index = 0;
  uint32_t node_id = 0;

  static ScoreKey decode_key(uint64_t key) { return {static_cast<uint32_t>(key >> 32), static_cast<uint32_t>(key)}; }
  [[nodiscard]] uint64_t encode_key() const { return uint64_t{cutoff_index} << 32 | node_id; }
};

// The referenced objects must outlive the step.
struct ScoreInput {
  const JobContext& context;
  const Manifest& manifest;  // Has the score of each of `cutoffs`.
  const NodeCounter& counter;
  std::span<const PolicyNode> nodes;  // The tree whose splits `counter` has. The counts serve only to size the tiles.
  std::span<const CutoffSettings> cutoffs;
  ScoreEvaluator evaluate;
};

// Returns the step that evaluates each cutoff of `scope` in the root or in each leaf, or null if there is none.
std::unique_ptr<Step> create_score_step(ScoreInput input, Scope scope, ProgressRange progress);

}  // namespace exactsplit
