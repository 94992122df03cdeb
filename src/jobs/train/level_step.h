#pragma once

#include <memory>
#include <vector>

#include "jobs/train/feature_screening.h"
#include "jobs/train/level.h"
#include "jobs/train/parent_histograms.h"
#include "shard/shard_fingerprints.h"
#include "step/summary_step.h"

namespace exactsplit {

// The referenced objects must outlive the step.
struct LevelStepInput {
  LevelInput level;
  const ShardFingerprints& fingerprints;
  const FeatureScreening& screening;
  std::vector<SiblingSet> sibling_sets;       // At least one.
  const ParentHistograms* parents = nullptr;  // What the previous level retained. Null at the root.
  uint32_t parent_step_distance = 1;          // See StepLayout::state_step_distance.
  ParentHistograms* retained = nullptr;       // Null if no node of this level is retained.
};

// Returns the step that counts all features in the nodes of one tree level. LevelEntryKind describes its decision. The
// root level also adds each feature to the shards' fingerprints.
std::unique_ptr<Step> create_level_step(LevelStepInput input, ProgressRange progress);

}  // namespace exactsplit
