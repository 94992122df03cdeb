#pragma once

#include <optional>

#include "worker/engine/run_report.h"
#include "worker/engine/step_executor.h"

namespace exactsplit {

// What one worker knows of a job when it ends.
struct JobCompletion {
  std::optional<Error> error;  // Empty if the executor has the job's output.
  std::shared_ptr<StepExecutor> executor;
  PlanPointer plan;  // Null if the job ends before its first plan.
  RunReport report;
  bool is_first_run = false;  // Whether this worker has hosted the job since it accepted it.
};

// Makes one attempt to store the job's outcome, unless it has one or the store has lost the job. Blocks. Throws the
// errors of building the output, and kUnavailable if the store fails.
void write_outcome(const JobCompletion& completion, JobLoader& loader, JobStore& job_store);

}  // namespace exactsplit
