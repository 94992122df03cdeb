#pragma once

#include <optional>
#include <string>
#include <vector>

#include "protocol/membership/participant_state.h"
#include "protocol/membership/plan_blocker.h"
#include "protocol/membership/worker_poll.h"

namespace exactsplit {

// What the replies to a finished poll show.
struct PollSummary {
  PlanRequest request;
  RangeSet changed_rows;                       // See Admission.
  std::optional<uint64_t> denied_state_bytes;  // See Participant::requeue_job.
  std::string stalled_address;                 // Of a stalled member, if there is one.
  std::optional<uint32_t> predecessor_count;   // The job's least one among the workers that could run it.
  QueueSummary queue;
  bool has_busy_worker = false;
  bool has_ready_worker = false;
  bool is_suspension_requested = false;
};

// `failure_count` is the number of the proposer's failed attempts. state.memory_survey must include the replies.
PollSummary summarize_poll(const ParticipantState& state, const StoreSnapshot& snapshot, const WorkerPoll& poll,
                           uint32_t failure_count);

}  // namespace exactsplit
