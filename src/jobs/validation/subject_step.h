#pragma once

#include <memory>

#include "common/rational.h"
#include "step/job_context.h"
#include "step/step.h"

// The design effect of treatment.subject_column (docs/subjects.md).
namespace exactsplit {

// Returns the step that sums a count sketch of the subjects, or null if the job has no subject column. It follows the
// validation step. `context` must outlive it.
std::unique_ptr<Step> create_subject_step(const JobContext& context, double progress);

// Returns the design effect in that step's decision. Throws kRefused if a counted row has no subject, or if the result
// exceeds kMaxDesignEffect.
Rational read_subject_decision(const JobContext& context, const ResultEntries& decision);

}  // namespace exactsplit
