#include "protocol/membership/participant_state.h"

#include <utility>

#include "protocol/membership/churn_record.h"

namespace exactsplit {

void ParticipantState::set_plan(PlanPointer new_plan) {
  if (plan && format_lineage(*plan) != format_lineage(*new_plan)) history = {};
  plan = std::move(new_plan);
  plan_time = now;
  suspected_peers.clear();
}

Timeouts ParticipantState::get_timeouts() const {
  if (!plan) return options.timeouts;
  Timeouts timeouts = options.timeouts.scale_for_host(plan->get_colocated_count(), plan->get_max_members_per_core());
  if (expects_silent_loss(*plan, now - plan_time, timeouts) && !has_false_suspicion())
    timeouts.silence_factor = timeouts.get_min_silence_factor(plan->get_member_count());
  return timeouts;
}

// Short heartbeat intervals outlast the short timeouts of all peers.
Seconds ParticipantState::get_heartbeat_send_interval() const {
  const Timeouts timeouts = get_timeouts();
  const bool is_short = expects_silent_loss(*plan, now - plan_time - timeouts.failure, timeouts);
  return timeouts.get_heartbeat_interval() * (is_short ? timeouts.get_min_silence_factor(plan->get_member_count()) : 1);
}

void ParticipantState::revoke_terminations(const std::vector<WorkerIdentity>& leased_workers) {
  if (terminated_workers.empty()) return;
  for (const WorkerIdentity& worker : leased_workers) {
    // The listing may have begun before a recent termination.
    const auto entry = terminated_workers.find(worker.incarnation);
    if (entry != terminated_workers.end() && now - entry->second > get_timeouts().failure)
      terminated_workers.erase(entry);
  }
}

void ParticipantState::announce_plan(const WorkerIdentity& peer, bool includes_decisions) {
  wire::Message message;
  message.set_epoch(get_epoch());
  message.mutable_plan_announcement();
  if (includes_decisions) *message.mutable_inherited_decisions() = history.get_decisions().encode_difference({});
  actions.emplace_back(SendMessage{peer, std::move(message), plan->get_bytes()});
}

}  // namespace exactsplit
