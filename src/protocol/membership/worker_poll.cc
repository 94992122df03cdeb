#include "protocol/membership/worker_poll.h"

#include <algorithm>

namespace exactsplit {

WorkerPoll::WorkerPoll(wire::Poll request, const std::vector<WorkerIdentity>& targets, Timeouts timeouts, Seconds now,
                       ActionQueue& actions)
    : timeouts_(timeouts),
      send_time_(now),
      suspect_deadline_(now + timeouts.get_heartbeat_interval()),
      deadline_(now + timeouts.get_poll_timeout(targets.size())),
      actions_(actions) {
  *request_.mutable_poll() = std::move(request);
  for (const WorkerIdentity& target : targets) pending_.emplace(target.incarnation, target);
}

void WorkerPoll::record_reply(Incarnation sender, const wire::PollReply& reply) {
  const auto target = pending_.find(sender);
  if (target == pending_.end() || reply.poll_id() != request_.poll().poll_id()) return;
  replies_.emplace(sender, PlanCandidate{target->second, reply});
  pending_.erase(target);
  suspects_.insert(reply.suspects().begin(), reply.suspects().end());
}

bool WorkerPoll::advance_time(Seconds now) {
  const auto is_suspect = [this](const auto& target) { return suspects_.contains(target.first); };
  if (pending_.empty() || now >= deadline_ || (now >= suspect_deadline_ && std::ranges::all_of(pending_, is_suspect))) {
    return true;
  }
  if (now >= send_time_) {
    send_time_ = now + 2 * timeouts_.get_heartbeat_interval();
    for (const auto& [incarnation, target] : pending_) actions_.emplace_back(SendMessage{target, request_});
  }
  return false;
}

void WorkerPoll::send_cancellations(bool is_plan_proposed) const {
  wire::Message message;
  message.mutable_poll_cancellation();
  // A paused worker reads the poll when it resumes.
  for (const auto& [incarnation, target] : pending_) actions_.emplace_back(SendMessage{target, message});
  if (is_plan_proposed) return;
  for (const auto& [incarnation, candidate] : replies_) actions_.emplace_back(SendMessage{candidate.identity, message});
}

}  // namespace exactsplit
