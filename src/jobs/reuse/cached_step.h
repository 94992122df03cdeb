#pragma once

#include <memory>

#include "step/job_context.h"

namespace exactsplit {

// Returns a step with the decision of `step`, whose owners keep each tile's entries for later jobs. Returns null for
// null. With the job's counted rows, their classes, strata and sums, `description` must determine the tiles and their
// entries, on a cluster of any shape. `context` must outlive the step.
std::unique_ptr<Step> create_cached_step(std::unique_ptr<Step> step, const JobContext& context, ByteView description);

}  // namespace exactsplit
