#include "protocol/membership/peer_links.h"

#include <algorithm>

namespace exactsplit {

PeerLinks::PeerLinks(PlanPointer plan, Slot slot, Timeouts timeouts, Seconds now, const PeerLinks* previous,
                     ActionQueue& actions)
    : plan_(std::move(plan)),
      slot_(slot),
      timeouts_(timeouts),
      actions_(actions),
      reduction_links_(plan_->get_content().slots_size()) {
  const auto add_neighbors = [this](const TreeLinks& tree) {
    if (tree.parent) links_[plan_->get_member(*tree.parent).incarnation()].slot = *tree.parent;
    for (const Slot child : tree.children) links_[plan_->get_member(child).incarnation()].slot = child;
  };
  for (const Slot owner : plan_->get_topology().get_members()) {
    reduction_links_[owner] = plan_->get_topology().compute_reduction_links(slot_, owner);
    add_neighbors(reduction_links_[owner]);
  }
  add_neighbors(get_decision_links());
  for (auto& [peer, link] : links_) {
    link.heard_time = now;
    link.has_received_message =
        previous != nullptr && previous->links_.contains(peer) && previous->links_.at(peer).has_received_message;
  }
}

const TreeLinks& PeerLinks::get_reduction_links(uint32_t group_index) const {
  return reduction_links_[plan_->get_topology().find_owner(group_index)];
}

const TreeLinks& PeerLinks::get_decision_links() const { return plan_->get_topology().get_decision_links(slot_); }

void PeerLinks::send_message(Slot peer, uint32_t step_index, wire::Message message, Bytes payload) {
  message.set_step_index(step_index);
  message.set_sequence_number(++links_.at(plan_->get_member(peer).incarnation()).sent_count);
  enqueue_message(peer, std::move(message), std::move(payload));
}

void PeerLinks::send_heartbeats(const wire::Load& load, Seconds now) {
  for (const auto& [peer, link] : links_) {
    wire::Message message;
    message.mutable_heartbeat()->set_last_sequence_number(link.sent_count);
    message.mutable_heartbeat()->set_suspects_receiver(now - link.heard_time > get_silence_timeout(link));
    *message.mutable_heartbeat()->mutable_load() = load;
    message.mutable_heartbeat()->set_activity_count(activity_count_);
    enqueue_message(link.slot, std::move(message), {});
  }
}

void PeerLinks::enqueue_message(Slot peer, wire::Message message, Bytes payload) {
  message.set_epoch(plan_->get_epoch());
  message.set_plan_digest(plan_->get_digest());
  actions_.emplace_back(SendMessage{plan_->get_identity(peer), std::move(message), std::move(payload)});
}

void PeerLinks::record_message(Incarnation sender, const wire::Message& message, Seconds now) {
  const auto entry = links_.find(sender);
  if (entry == links_.end()) return;
  Link& link = entry->second;
  link.has_received_message = true;
  link.heard_time = now;
  if (message.epoch() != plan_->get_epoch()) return;
  if (message.sequence_number() != 0 || !link.has_outstanding_message()) link.delivery_time = now;
  if (message.sequence_number() != 0) link.received_sequence_numbers.insert(message.sequence_number());
  if (message.has_heartbeat()) {
    link.announced_count = std::max(link.announced_count, message.heartbeat().last_sequence_number());
    link.is_suspected_by_peer = message.heartbeat().suspects_receiver();
    link.load = message.heartbeat().load();
    activity_count_ = std::max(activity_count_, message.heartbeat().activity_count());
  }
}

bool PeerLinks::record_connection_failure(Incarnation peer) {
  const auto entry = links_.find(peer);
  return entry != links_.end() && !std::exchange(entry->second.was_reset, true);
}

Seconds PeerLinks::get_silence_timeout(const Link& link) const {
  return link.has_received_message ? timeouts_.failure : timeouts_.get_first_contact_timeout();
}

std::vector<Incarnation> PeerLinks::list_suspects(Seconds now, double timeout_fraction) const {
  std::vector<Incarnation> suspects;
  for (const auto& [peer, link] : links_) {
    const bool is_silent = now - link.heard_time > timeout_fraction * get_silence_timeout(link);
    const bool is_stalled =
        link.has_outstanding_message() && now - link.delivery_time > timeout_fraction * timeouts_.get_stall_timeout();
    if (link.was_reset || link.is_suspected_by_peer || is_silent || is_stalled) suspects.push_back(peer);
  }
  return suspects;
}

std::vector<const wire::Load*> PeerLinks::list_loads() const {
  std::vector<const wire::Load*> loads;
  loads.reserve(links_.size());
  for (const auto& [peer, link] : links_) loads.push_back(&link.load);
  return loads;
}

}  // namespace exactsplit
