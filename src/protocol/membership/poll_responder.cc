#include "protocol/membership/poll_responder.h"

namespace exactsplit {

void PollResponder::handle_poll(const WorkerIdentity& proposer, const wire::Poll& poll) {
  last_poll_time_ = state_.now;
  if (!state_.memory_refusal) state_.memory_refusal = state_.options.find_memory_refusal(poll.job());
  // The proposer must learn whether only workers that are too small hold some local:// files.
  const bool reports_rows = poll.job().has_local_input() && !state_.is_member();
  if ((state_.memory_refusal && !reports_rows) || poll.is_memory_survey()) {
    wire::Message message;
    wire::PollReply& reply = *message.mutable_poll_reply();
    reply.set_poll_id(poll.poll_id());
    reply.set_status(state_.is_draining ? wire::PollReply::DRAINING : wire::PollReply::BUSY);
    reply.set_cache_bytes(state_.options.cache_bytes);
    if (state_.memory_refusal) *reply.mutable_memory_refusal() = *state_.memory_refusal;
    state_.actions.emplace_back(SendMessage{proposer, std::move(message)});
    return;
  }
  stalled_address_ = poll.stalled_address();
  if (pending_polls_.empty()) state_.actions.emplace_back(RequestAdmission{poll.job(), poll.mode()});
  pending_polls_.emplace_back(proposer, poll.poll_id());
  is_release_deferred_ = false;
}

void PollResponder::handle_cancellation() {
  // A release would answer another proposer's poll with BUSY, whose cancellation would do the same to the next poll.
  is_release_deferred_ = !pending_polls_.empty();
  if (!is_release_deferred_) state_.actions.emplace_back(ReleaseAdmission{});
}

void PollResponder::send_replies(const std::optional<Admission>& admission, wire::PollReply reply) {
  if (state_.is_draining || state_.memory_refusal || !admission || !admission->is_granted) {
    reply.set_status(state_.is_draining ? wire::PollReply::DRAINING : wire::PollReply::BUSY);
    if (state_.memory_refusal) *reply.mutable_memory_refusal() = *state_.memory_refusal;
    if (admission && !state_.is_draining && !state_.is_faulty)
      *reply.mutable_readable_rows() = encode_range_set(admission->readable_rows);
  } else if (state_.is_faulty) {
    reply.set_is_faulty(true);
    *reply.mutable_capacity() = admission->capacity;
  } else {
    readable_rows_ = admission->readable_rows;
    *reply.mutable_capacity() = admission->capacity;
    *reply.mutable_readable_rows() = encode_range_set(admission->readable_rows);
    *reply.mutable_cached_rows() = encode_range_set(admission->cached_rows);
    *reply.mutable_blocks() = admission->blocks;
    *reply.mutable_retryable_rows() = encode_range_set(admission->retryable_rows);
    *reply.mutable_changed_rows() = encode_range_set(admission->changed_rows);
  }
  reply.set_cache_bytes(state_.options.cache_bytes);
  wire::Message message;
  *message.mutable_poll_reply() = std::move(reply);
  for (const auto& [proposer, poll_id] : std::exchange(pending_polls_, {})) {
    message.mutable_poll_reply()->set_poll_id(poll_id);
    state_.actions.emplace_back(SendMessage{proposer, message});
  }
  if (std::exchange(is_release_deferred_, false) && !state_.is_member())
    state_.actions.emplace_back(ReleaseAdmission{});
}

}  // namespace exactsplit
