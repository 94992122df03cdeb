#pragma once

#include <memory>

#include "jobs/train/feature_screening.h"
#include "jobs/train/level.h"
#include "step/summary_step.h"

namespace exactsplit {

// Returns the step that counts and searches all bins of the (feature, node) pairs of the non-empty `plan`, whose nodes
// must outlive it. Its decision has only kSplit entries.
std::unique_ptr<Step> create_refinement_step(const LevelInput& input, const RefinementPlan& plan,
                                             ProgressRange progress);

}  // namespace exactsplit
