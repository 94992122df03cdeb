#pragma once

#include <memory>

#include "steps/summary_step.h"
#include "steps/train/feature_screening.h"
#include "steps/train/level.h"

namespace exactsplit {

// Returns the step that counts and searches all bins of the (feature, node) pairs of the non-empty `plan`, whose nodes
// must outlive it. Its decision has only kSplit entries.
std::unique_ptr<Step> create_refinement_step(const LevelInput& input, const RefinementPlan& plan,
                                             ProgressRange progress);

}  // namespace exactsplit
