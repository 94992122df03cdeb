#include "protocol/membership/peer_links.h"

#include <algorithm>
#include <climits>
#include <ranges>

namespace exactsplit {
namespace {

// Each second without an interruption cancels this many seconds of earlier ones.
constexpr double kInterruptionDecayRate = 0.5;

}  // namespace

PeerLinks::PeerLinks(PlanPointer plan, Slot slot, Timeouts timeouts, Seconds now, const PeerLinks* previous,
                     ActionQueue& actions)
    : plan_(std::move(plan)),
      slot_(slot),
      timeouts_(timeouts),
      actions_(actions),
      reduction_links_(plan_->get_content().slots_size()),
      contacted_slots_(reduction_links_.size() / CHAR_BIT + 1),
      contact_time_(now) {
  const auto add_neighbors = [this](const TreeLinks& tree) {
    if (tree.parent) links_[plan_->get_member(*tree.parent).incarnation()].slot = *tree.parent;
    for (const Slot child : tree.children) links_[plan_->get_member(child).incarnation()].slot = child;
  };
  for (const Slot owner : plan_->get_topology().get_members()) {
    reduction_links_[owner] = plan_->get_topology().compute_reduction_links(slot_, owner);
    add_neighbors(reduction_links_[owner]);
  }
  add_neighbors(get_decision_links());
  TreeLinks grid_row{.children = plan_->get_topology().list_grid_row(slot_)};
  std::erase(grid_row.children, slot_);
  add_neighbors(grid_row);
  for (auto& [peer, link] : links_) {
    link.last_arrival_time = link.busy_time = link.busy_start_time = now;
    if (previous == nullptr || !previous->links_.contains(peer)) continue;
    link.has_received_message = previous->links_.at(peer).has_received_message;
    link.is_bulk_connection_open = previous->links_.at(peer).is_bulk_connection_open;
    link.delay_time = previous->links_.at(peer).delay_time;
    link.busy_time = previous->links_.at(peer).busy_time;
    link.busy_start_time = previous->links_.at(peer).busy_start_time;
  }
  if (previous == nullptr) return;
  // The queue of such a peer blocks this epoch's first round, which only its parent notices: less than a quorum.
  // The eviction of another slow peer may have ended the epoch just before this one would have been reported.
  for (const Incarnation peer : previous->list_bottleneck_peers(now, timeouts_.failure)) {
    if (links_.contains(peer)) links_.at(peer).report_expiry_time = now + timeouts_.get_stall_timeout();
  }
}

const TreeLinks& PeerLinks::get_reduction_links(const TileLayout& tile) const {
  return reduction_links_[plan_->get_row_groups().find_owner(tile)];
}

const TreeLinks& PeerLinks::get_decision_links() const { return plan_->get_topology().get_decision_links(slot_); }

std::vector<Slot> PeerLinks::list_peers() const {
  std::vector<Slot> slots;
  slots.reserve(links_.size());
  for (const auto& [peer, link] : links_) slots.push_back(link.slot);
  return slots;
}

void PeerLinks::send_message(Slot peer, StepToken step, wire::Message message, Bytes payload) {
  message.set_step_index(step.step_index);
  message.set_history_checksum(step.history_checksum);
  message.set_sequence_number(++links_.at(plan_->get_member(peer).incarnation()).sent_count);
  enqueue_message(peer, std::move(message), std::move(payload));
}

void PeerLinks::send_heartbeats(uint32_t step_index, wire::Heartbeat heartbeat, Seconds now) {
  heartbeat.set_activity_count(activity_count_);
  heartbeat.set_has_delayed_links(has_delayed_links());
  heartbeat.mutable_contacted_slots()->assign(contacted_slots_.begin(), contacted_slots_.end());
  for (auto& [peer, link] : links_) {
    // The first tiles would otherwise wait for the handshakes.
    if (link.has_received_message && !std::exchange(link.is_bulk_connection_open, true)) {
      wire::Message request;
      request.mutable_bulk_connection_request();
      enqueue_message(link.slot, std::move(request), {});
    }
    heartbeat.set_last_sequence_number(link.sent_count);
    heartbeat.set_suspects_receiver(is_silent(link, now, 1));
    wire::Message message;
    message.set_step_index(step_index);
    *message.mutable_heartbeat() = heartbeat;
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
  record_arrival(link, now);
  if (message.epoch() != plan_->get_epoch()) return;
  if (message.sequence_number() == link.get_lowest_missing_number() || link.announcements.empty()) {
    link.delivery_time = now;
  }
  link.received_sequence_numbers.insert(message.sequence_number());
  if (message.has_heartbeat()) record_heartbeat(link, message.heartbeat(), now);
  while (!link.announcements.empty() && link.announcements.front().first < link.get_lowest_missing_number()) {
    link.announcements.pop_front();
  }
  if (!link.announcements.empty() && now - link.interruption_seconds - link.announcements.front().second >
                                         timeouts_.get_max_uncongested_queue_time()) {
    link.delay_time = now;
  }
  if (link.announcements.empty() && link.interruption_seconds == 0) return;
  if (now - std::exchange(link.busy_time, now) > timeouts_.failure) link.busy_start_time = now;
  if (is_slow(link, now, 0)) link.slow_time = now;
}

void PeerLinks::record_arrival(Link& link, Seconds now) {
  const Seconds interval = now - link.last_arrival_time;
  if (link.has_received_message && interval > timeouts_.get_max_message_interval()) {
    link.interruption_seconds += interval;
    link.interruption_end_time = now;
    if (!has_shared_interruption(link.last_arrival_time, now))
      link.own_interruption_seconds += std::min(interval, timeouts_.failure);
  } else {
    for (Seconds* sum : {&link.interruption_seconds, &link.own_interruption_seconds})
      *sum = std::max(0.0, *sum - kInterruptionDecayRate * interval);
  }
  link.last_arrival_time = now;
  link.has_received_message = true;
  add_contacted_slots(link.slot / CHAR_BIT, 1U << link.slot % CHAR_BIT, now);
}

bool PeerLinks::has_shared_interruption(Seconds start_time, Seconds now) const {
  return is_member_majority(std::ranges::count_if(links_ | std::views::values, [&](const Link& link) {
    return link.interruption_end_time > start_time ||
           now - link.last_arrival_time > timeouts_.get_max_message_interval();
  }));
}

void PeerLinks::record_heartbeat(Link& link, const wire::Heartbeat& heartbeat, Seconds now) {
  if (link.announcements.empty() || link.announcements.back().first < heartbeat.last_sequence_number()) {
    link.announcements.emplace_back(heartbeat.last_sequence_number(), now);
  }
  link.is_suspected_by_peer = heartbeat.suspects_receiver();
  link.peer_has_delayed_links = heartbeat.has_delayed_links();
  activity_count_ = std::max(activity_count_, heartbeat.activity_count());
  for (size_t index = 0; index < std::min(contacted_slots_.size(), heartbeat.contacted_slots().size()); ++index) {
    add_contacted_slots(index, heartbeat.contacted_slots()[index], now);
  }
}

void PeerLinks::add_contacted_slots(size_t byte_index, uint8_t bits, Seconds now) {
  if ((bits & ~contacted_slots_[byte_index]) != 0) contact_time_ = now;
  contacted_slots_[byte_index] |= bits;
}

bool PeerLinks::record_connection_failure(Incarnation peer, bool is_terminated, std::string_view error) {
  const auto entry = links_.find(peer);
  if (entry == links_.end() || entry->second.connection_error) return false;
  if (entry->second.sent_count == 0 && !is_terminated) return false;
  entry->second.connection_error = error.empty() ? "connection reset" : error;
  return true;
}

Seconds PeerLinks::get_silence_timeout(const Link& link, Seconds timeout) const {
  return link.has_received_message ? timeout : timeouts_.get_first_contact_timeout(plan_->get_member_count());
}

// One connection may take long to open. But a peer that has reached no member, while no other is still making its first
// contact, has probably failed.
bool PeerLinks::is_silent(const Link& link, Seconds now, double timeout_fraction) const {
  const bool has_contact =
      link.has_received_message || (contacted_slots_[link.slot / CHAR_BIT] >> link.slot % CHAR_BIT & 1) != 0;
  const double factor = timeouts_.silence_factor;
  const bool is_isolated = !has_contact && (now - contact_time_) / timeout_fraction >
                                               factor * timeouts_.failure * 2 / 3 + timeouts_.scheduling_delay;
  return (now - link.last_arrival_time) / timeout_fraction - timeouts_.scheduling_delay >
         (is_isolated ? factor * (timeouts_.failure - timeouts_.get_heartbeat_interval())
                      : get_silence_timeout(link, factor * timeouts_.failure));
}

bool PeerLinks::is_stalled(const Link& link, Seconds now, double timeout_fraction) const {
  return !link.announcements.empty() && now - link.delivery_time > timeout_fraction * timeouts_.get_stall_timeout();
}

std::vector<Incarnation> PeerLinks::list_suspects(Seconds now, double timeout_fraction) const {
  std::vector<Incarnation> suspects;
  for (const auto& [peer, link] : links_) {
    if (link.connection_error || link.is_suspected_by_peer || is_stalled(link, now, timeout_fraction) ||
        is_silent(link, now, timeout_fraction)) {
      suspects.push_back(peer);
    }
  }
  return suspects;
}

std::vector<wire::Failure> PeerLinks::list_failures(Seconds now) const {
  std::vector<wire::Failure> failures;
  for (const auto& [peer, link] : links_) {
    const Seconds silence = now - link.last_arrival_time;
    const bool has_timed_out = silence > get_silence_timeout(link, timeouts_.get_link_timeout());
    if (!link.connection_error && !has_timed_out && !is_stalled(link, now, 1)) continue;
    const std::string& address = plan_->get_member(link.slot).api_address();
    wire::Failure& failure = failures.emplace_back();
    failure.set_peer(peer);
    failure.set_is_silent(has_timed_out);
    if (link.connection_error) {
      failure.set_description(fmt::format("cannot send to {}: {}", address, *link.connection_error));
    } else if (has_timed_out) {
      failure.set_description(fmt::format("no message from {} for {:.1f} s", address, silence));
    } else {
      failure.set_description(
          fmt::format("sequence_number={} from {} is missing", link.get_lowest_missing_number(), address));
    }
  }
  return failures;
}

bool PeerLinks::has_low_bandwidth(const Link& link, Seconds tolerance) const {
  if (link.announcements.empty() || large_message_senders_.contains(link.slot)) return false;
  // A pause also delays messages, but says nothing about bandwidth.
  const Seconds end_time = link.last_arrival_time - link.interruption_seconds + tolerance;
  return end_time - link.delivery_time > timeouts_.get_max_transfer_time() ||
         end_time - link.announcements.front().second > timeouts_.get_max_queue_time();
}

bool PeerLinks::is_slow(const Link& link, Seconds now, Seconds tolerance) const {
  const Seconds silence = now - link.last_arrival_time + tolerance;
  const bool is_interrupted = link.has_received_message && silence > timeouts_.get_max_message_interval();
  const bool is_often_interrupted = link.own_interruption_seconds > 0 &&
                                    link.own_interruption_seconds + (is_interrupted ? silence : 0) > timeouts_.failure;
  return is_often_interrupted || has_low_bandwidth(link, tolerance);
}

size_t PeerLinks::get_congestion_link_count() const { return std::max<size_t>(2, links_.size() / 4); }

// A connection that has lost packets stays in backoff after the others have drained, so recent delays count too.
size_t PeerLinks::count_delayed_links() const {
  return std::ranges::count_if(links_ | std::views::values, [this](const Link& link) {
    return link.last_arrival_time - link.delay_time < timeouts_.get_max_queue_time();
  });
}

bool PeerLinks::has_delayed_links() const { return count_delayed_links() >= get_congestion_link_count(); }

bool PeerLinks::do_peers_report_congestion() const {
  const size_t report_count = std::ranges::count_if(links_ | std::views::values, &Link::peer_has_delayed_links);
  return report_count >= get_congestion_link_count();
}

std::vector<Incarnation> PeerLinks::list_slow_peers(Seconds now, Seconds tolerance) const {
  if (has_delayed_links() || do_peers_report_congestion()) return {};
  std::vector<Incarnation> slow_peers;
  for (const auto& [peer, link] : links_) {
    if (is_slow(link, now, tolerance)) slow_peers.push_back(peer);
  }
  if (2 * slow_peers.size() > links_.size()) slow_peers.clear();
  return slow_peers;
}

std::vector<Incarnation> PeerLinks::list_bottleneck_peers(Seconds now, Seconds tolerance) const {
  const Seconds start_time = now - timeouts_.get_link_idle_time(links_.size()) + tolerance;
  // Slow peers should leave in one epoch, because the next one would wait for the queue of any that stays.
  const Seconds middle_time = (start_time + now) / 2;
  std::vector<Incarnation> peers;
  bool has_persistent_delay = false;
  size_t idle_count = 0;
  for (const auto& [peer, link] : links_) {
    if (link.busy_time < start_time) {
      if (!is_silent(link, now, 0.5)) ++idle_count;
    } else if (link.slow_time > middle_time && link.busy_start_time < middle_time) {
      peers.push_back(peer);
      has_persistent_delay |= link.busy_start_time < start_time && is_slow(link, now, tolerance);
    }
  }
  if (!has_persistent_delay || idle_count == 0 || is_member_majority(links_.size() - idle_count)) peers.clear();
  for (const auto& [peer, link] : links_) {
    if (now < link.report_expiry_time && link.get_lowest_missing_number() == 1 && std::ranges::count(peers, peer) == 0)
      peers.push_back(peer);
  }
  return peers;
}

bool PeerLinks::is_receiving_slowly() const {
  const size_t late_count = std::ranges::count_if(links_ | std::views::values,
                                                  [this](const Link& link) { return has_low_bandwidth(link, 0); });
  return late_count > 1 && 2 * late_count > links_.size() && is_member_majority(count_delayed_links()) &&
         !do_peers_report_congestion();
}

bool PeerLinks::has_recently_received_slowly(Seconds now) const {
  return is_member_majority(std::ranges::count_if(links_ | std::views::values, [&](const Link& link) {
    return now - link.delay_time < timeouts_.get_stall_timeout();
  }));
}

}  // namespace exactsplit
