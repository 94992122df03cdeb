#pragma once

#include <vector>

#include "protocol/membership/plan.h"
#include "protocol/timeouts.h"

namespace exactsplit {

// A worker that is ready to be a member.
struct PlanCandidate {
  WorkerIdentity identity;
  wire::PollReply reply;
};

struct PlanRequest {
  std::string job_id;
  wire::JobSummary job;
  PlanPointer previous;  // Null for the first plan.
  std::vector<PlanCandidate> candidates;
  uint32_t radix = 32;
  uint32_t step_index = 0;
  Seconds tolerated_lag = 0;
  bool has_crashed_reader = false;
};

struct PlanProposal {
  PlanPointer plan;  // Null if there are unreachable_rows.
  RangeSet unreachable_rows;
  bool changes_assignment = false;  // The members or their rows differ from the previous plan's.
};

// Returns the number of workers that help a job, however many the cluster has.
size_t compute_useful_worker_count(const wire::JobSummary& job);

// Builds the plan that follows request.previous. It omits stragglers and one end of each link that failed twice in a
// row, unless their rows have no other reader.
PlanProposal build_plan(const PlanRequest& request);

}  // namespace exactsplit
