#pragma once

#include <functional>
#include <memory>

#include "model/policy.h"
#include "step/step.h"

namespace exactsplit {

// Returns a step that reads no rows, and whose only tile's owner calls `solve`. So the solver runs once, on a thread of
// the job.
std::unique_ptr<Step> create_allocation_step(std::function<Allocation()> solve, double progress);

// Returns the result of `solve` from that step's decision.
Allocation read_allocation(const ResultEntries& decision);

}  // namespace exactsplit
