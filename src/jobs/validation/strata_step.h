#pragma once

#include <memory>

#include "scoring/stratum.h"
#include "step/job_context.h"
#include "step/step.h"

namespace exactsplit {

// Returns the step that counts the classes of each stratum, or null if the job has no strata. It follows the validation
// step. `context` must outlive it.
std::unique_ptr<Step> create_strata_step(const JobContext& context, double progress);

// Returns the counts in that step's decision. Throws kRefused if there are too many strata, or if one has fewer than
// min_treatment_rows rows of the control or of another treatment that it has.
StratumCounts read_strata_decision(const Settings& settings, const ResultEntries& decision);

}  // namespace exactsplit
