#pragma once

#include <memory>
#include <set>
#include <vector>

#include "protocol/core/plan.h"
#include "protocol/core/timeouts.h"

namespace exactsplit {

// A worker that is ready to be a member.
struct PlanCandidate {
  WorkerIdentity identity;
  wire::PollReply reply;
};

struct PlanRequest {
  std::string job_id;
  PlanPointer requeued_plan;  // Replaces `previous` if the job is placed like a new one.
  wire::JobSummary job;
  PlanPointer previous;  // Null for the first plan.
  std::vector<PlanCandidate> candidates;
  uint32_t radix = 32;
  Timeouts timeouts;
  std::shared_ptr<const std::vector<uint64_t>> stripe_bounds;  // See StoreSnapshot.
  std::set<Incarnation> draining_workers;
  std::set<Incarnation> terminated_workers;
  bool has_crashed_reader = false;
  std::set<Incarnation> small_workers;  // They have too little memory, and are no candidates.
  std::optional<wire::MemoryRefusal> memory_refusal;
  uint64_t max_cache_bytes = 0;
  uint32_t max_pool_size = 0;
  Seconds previous_age = 0;
  bool has_false_suspicion = false;      // See ParticipantState.
  std::set<Incarnation> silent_workers;  // They have not answered the poll, or have stopped renewing their leases.
  // New workers. They join as far as the job can use them, if `adds_workers` or a new plan is needed without them.
  std::vector<PlanCandidate> optional_candidates;
  bool adds_workers = false;
};

}  // namespace exactsplit
