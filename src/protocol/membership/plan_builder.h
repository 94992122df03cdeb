#pragma once

#include "protocol/placement/plan_request.h"

namespace exactsplit {

struct PlanProposal {
  PlanPointer plan;  // Null if there are unreachable_rows.
  RangeSet unreachable_rows;
  bool is_needed = false;  // The members or their duties change, or the previous epoch cannot finish.
};

// Returns the number of workers that help a job, however many the cluster has.
size_t compute_useful_worker_count(const wire::JobSummary& job);

// Builds the plan that follows request.previous. It omits stragglers and the disconnected members (see
// MemberAssessment), except those that can read rows that no other candidate can.
PlanProposal build_plan(const PlanRequest& request);

// Builds the plan that follows `previous` and ends all memberships. `proposer` keeps polling for the next one.
// If `is_proposer_faulty`, the plan also records its withdrawal.
PlanPointer build_suspended_plan(const Plan& previous, const WorkerIdentity& proposer, bool is_proposer_faulty);

// Builds a suspended plan for Participant::requeue_job. If `denied_state_bytes` exceed expected_state_bytes, those grow
// to them, and by at least a quarter.
PlanPointer build_requeued_plan(const Plan& previous, const WorkerIdentity& proposer, uint64_t denied_state_bytes);

// Builds a suspended plan that sets JobSummary::restart_epoch.
PlanPointer build_restart_plan(const Plan& previous, const WorkerIdentity& proposer);

}  // namespace exactsplit
