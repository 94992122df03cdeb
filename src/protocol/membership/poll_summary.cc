#include "protocol/membership/poll_summary.h"

#include <algorithm>

namespace exactsplit {
namespace {

// Each failed attempt polls other workers, so the first few look for one that has not failed on the rows.
PlanCandidate select_readable_rows(PlanCandidate candidate, const StoreSnapshot& snapshot, uint32_t failure_count) {
  constexpr uint32_t kAttemptCountBeforeRetry = 3;
  RangeSet rows = decode_range_set(candidate.reply.readable_rows());
  if (failure_count >= kAttemptCountBeforeRetry) {
    rows.insert(decode_range_set(candidate.reply.retryable_rows()));
  } else if (snapshot.suspected_readers.contains(candidate.identity.incarnation)) {
    rows = rows.compute_difference(snapshot.crashing_rows);
  }
  *candidate.reply.mutable_readable_rows() = encode_range_set(rows);
  return candidate;
}

PlanRequest create_request(const ParticipantState& state, const StoreSnapshot& snapshot) {
  PlanRequest request{.job_id = state.options.job_id,
                      .job = snapshot.job,
                      .previous = state.plan,
                      .radix = state.options.radix,
                      .timeouts = state.get_timeouts(),
                      .stripe_bounds = snapshot.stripe_bounds,
                      .has_crashed_reader = snapshot.has_crashed_reader,
                      .memory_refusal = state.memory_survey.get_refusal(),
                      .max_cache_bytes = state.memory_survey.get_max_cache_bytes(),
                      .max_pool_size = state.memory_survey.get_max_pool_size(),
                      .previous_age = state.now - state.plan_time,
                      .has_false_suspicion = state.has_false_suspicion()};
  for (const auto& [incarnation, time] : state.terminated_workers) request.terminated_workers.insert(incarnation);
  return request;
}

}  // namespace

PollSummary summarize_poll(const ParticipantState& state, const StoreSnapshot& snapshot, const WorkerPoll& poll,
                           uint32_t failure_count) {
  PollSummary summary{create_request(state, snapshot)};
  PlanRequest& request = summary.request;
  for (const auto& [incarnation, worker] : poll.get_pending_targets()) {
    if (!poll.is_optional(incarnation)) request.silent_workers.insert(incarnation);
  }
  // A worker that resumes the job does not poll its members.
  if (!state.is_member())
    request.silent_workers.insert(snapshot.overdue_workers.begin(), snapshot.overdue_workers.end());
  for (const auto& [incarnation, candidate] : poll.get_replies()) {
    const wire::PollReply& reply = candidate.reply;
    if (reply.has_denied_state_bytes())
      summary.denied_state_bytes = std::max(summary.denied_state_bytes.value_or(0), reply.denied_state_bytes());
    if (reply.is_stalled()) summary.stalled_address = candidate.identity.api_address;
    summary.has_ready_worker |= reply.status() == wire::PollReply::READY;
    summary.is_suspension_requested |= reply.requests_suspension();
    if (state.memory_survey.is_too_small(incarnation)) {
      request.small_workers.insert(incarnation);
      continue;
    }
    summary.changed_rows.insert(decode_range_set(reply.changed_rows()));
    if (reply.status() == wire::PollReply::DRAINING) {
      request.draining_workers.insert(incarnation);
      continue;
    }
    summary.predecessor_count =
        std::min(summary.predecessor_count.value_or(UINT32_MAX), reply.queue().predecessor_count());
    if (reply.status() == wire::PollReply::BUSY) {
      summary.has_busy_worker = true;
      summary.queue.position = std::max(summary.queue.position, reply.queue().predecessor_count() + 1);
      summary.queue.is_entitled &= reply.queue().is_entitled();
      if (reply.queue().has_seconds_left())
        summary.queue.seconds_left = std::max(summary.queue.seconds_left.value_or(0), reply.queue().seconds_left());
    } else {
      (poll.is_optional(incarnation) ? request.optional_candidates : request.candidates)
          .push_back(select_readable_rows(candidate, snapshot, failure_count));
    }
  }
  return summary;
}

}  // namespace exactsplit
