#include "protocol/membership/worker_poll.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "protocol/membership/member_assessment.h"

namespace exactsplit {
namespace {

// Appends the rows of a grid, each beginning in the proposer's column. An empty identity is a vacancy.
void append_grid_rows(const std::vector<WorkerIdentity>& grid, Incarnation proposer, uint32_t radix,
                      std::vector<PollGroup>& groups) {
  const size_t side_length = compute_side_length(radix, grid.size());
  const size_t proposer_slot = std::ranges::find(grid, proposer, &WorkerIdentity::incarnation) - grid.begin();
  for (size_t row_begin = 0; row_begin < grid.size(); row_begin += side_length) {
    PollGroup group;
    for (size_t offset = 0; offset < side_length; ++offset) {
      const size_t slot = row_begin + (proposer_slot + offset) % side_length;
      if (slot < grid.size() && grid[slot].incarnation != 0) group.push_back(grid[slot]);
    }
    if (!group.empty()) groups.push_back(std::move(group));
  }
}

}  // namespace

std::vector<PollGroup> group_poll_targets(std::vector<WorkerIdentity> targets, const Plan* plan, Incarnation proposer,
                                          uint32_t radix) {
  std::ranges::sort(targets, {}, &WorkerIdentity::api_address);
  std::vector<WorkerIdentity> members(plan != nullptr ? plan->get_content().slots_size() : 0);
  std::vector<WorkerIdentity> new_workers;
  for (WorkerIdentity& target : targets) {
    const std::optional<Slot> slot = plan != nullptr ? plan->find_slot(target.incarnation) : std::nullopt;
    (slot ? members[*slot] : new_workers.emplace_back()) = std::move(target);
  }
  std::vector<PollGroup> groups;
  append_grid_rows(members, proposer, radix, groups);
  append_grid_rows(new_workers, proposer, radix, groups);
  return groups;
}

WorkerPoll::WorkerPoll(wire::Poll request, std::vector<PollGroup> groups, PollOptions options, Seconds now,
                       ActionQueue& actions)
    : options_(std::move(options)), start_time_(now), reply_time_(now), actions_(actions) {
  *request_.mutable_poll() = std::move(request);
  for (PollGroup& group : groups) {
    for (const WorkerIdentity& target : group) pending_.emplace(target.incarnation, target);
    groups_.push_back({std::move(group)});
  }
}

void WorkerPoll::record_reply(Incarnation sender, const wire::PollReply& reply, Seconds now) {
  const auto target = pending_.find(sender);
  if (target == pending_.end() || reply.poll_id() != request_.poll().poll_id()) return;
  replies_.emplace(sender, PlanCandidate{target->second, reply});
  pending_.erase(target);
  reply_time_ = now;
  reply_delays_.push_back(now - start_time_);
  if (suspects_.contains(sender)) suspect_reply_times_.push_back(now);
  suspects_.insert(reply.suspects().begin(), reply.suspects().end());
  if (options_.waits_for_slow_workers) return;
  for (const Incarnation peer : reply.slow_peers()) {
    if (++slow_report_counts_[peer] >= compute_slow_report_quorum(replies_.size() + pending_.size())) {
      suspects_.insert(peer);
    }
  }
}

// Overload delays the replies of healthy workers, and makes many of them suspects. A failure does neither.
Seconds WorkerPoll::get_suspect_deadline() const {
  constexpr double kMaxDelayPerMedianDelay = 3;
  constexpr size_t kMinFalseSuspectCount = 3;  // One failed link makes two.
  const Timeouts& timeouts = options_.timeouts;
  const Seconds median_delay = reply_delays_.empty() ? 0 : reply_delays_[(reply_delays_.size() - 1) / 2];
  const Seconds deadline =
      start_time_ + std::max(timeouts.get_suspect_reply_timeout(), kMaxDelayPerMedianDelay * median_delay);
  if (suspect_reply_times_.size() < kMinFalseSuspectCount) return deadline;
  return std::max(deadline, suspect_reply_times_.back() + timeouts.failure);
}

bool WorkerPoll::is_finished(Seconds now) const {
  const Timeouts& timeouts = options_.timeouts;
  if (pending_.empty()) return true;
  const double factor = timeouts.get_poll_factor();
  const bool is_overdue = now - start_time_ >= factor * timeouts.get_poll_timeout(replies_.size() + pending_.size());
  if (is_overdue && now - reply_time_ >= factor * timeouts.failure * 2 / 3) return true;
  const auto is_optional_target = [this](const auto& target) { return is_optional(target.first); };
  if (std::ranges::all_of(pending_, is_optional_target))
    return now - start_time_ >= timeouts.get_suspect_reply_timeout();
  if (now < get_suspect_deadline()) return false;
  // Many missing replies suggest a slow network, and a few suggest failed workers.
  constexpr size_t kMinRepliesPerMissingReply = 8;
  if (replies_.size() >= kMinRepliesPerMissingReply * pending_.size() &&
      now - reply_time_ >= factor * timeouts.failure) {
    return true;
  }
  return std::ranges::all_of(
      pending_, [&](const auto& target) { return suspects_.contains(target.first) || is_optional_target(target); });
}

bool WorkerPoll::can_relay(const WorkerIdentity& worker) const {
  const auto reply = replies_.find(worker.incarnation);
  if (reply != replies_.end()) return reply->second.reply.status() != wire::PollReply::DRAINING;
  return pending_.contains(worker.incarnation) && !suspects_.contains(worker.incarnation);
}

bool WorkerPoll::replace_relay(Group& group) const {
  for (size_t attempt = 0; attempt < group.workers.size(); ++attempt) {
    group.relay_index = (group.relay_index + 1) % group.workers.size();
    if (can_relay(group.workers[group.relay_index])) return true;
  }
  return false;
}

bool WorkerPoll::advance_time(Seconds now) {
  if (is_finished(now)) return true;
  const bool is_repeated = send_time_ && now - *send_time_ >= 2 * options_.timeouts.get_heartbeat_interval();
  const bool is_due = !send_time_ || is_repeated;
  if (is_due) send_time_ = now;
  // Each new relay opens further connections, which would slow a congested network even more.
  const bool is_relay_overdue = is_repeated && std::has_single_bit(++repeat_count_);
  std::set<Incarnation> receivers;
  for (Group& group : groups_) {
    const bool has_failed_relay =
        pending_.size() + replies_.size() > options_.max_direct_count && !can_relay(group.workers[group.relay_index]);
    const bool has_new_relay = (is_relay_overdue || has_failed_relay) && replace_relay(group);
    if (!is_due && !has_new_relay) continue;
    if (receivers.empty()) receivers = list_targets(/*includes_responders=*/false);
    send_to_group(group, request_, receivers);
  }
  return false;
}

std::set<Incarnation> WorkerPoll::list_targets(bool includes_responders) const {
  const auto pending_targets = pending_ | std::views::keys;
  std::set<Incarnation> targets(pending_targets.begin(), pending_targets.end());
  if (includes_responders) std::ranges::copy(replies_ | std::views::keys, std::inserter(targets, targets.end()));
  return targets;
}

void WorkerPoll::send_to_group(const Group& group, wire::Message message, const std::set<Incarnation>& receivers,
                               bool may_use_relay) const {
  const WorkerIdentity& relay = group.workers[group.relay_index];
  const bool is_direct = receivers.size() <= options_.max_direct_count || !can_relay(relay) || !may_use_relay;
  for (const WorkerIdentity& worker : group.workers) {
    if (!receivers.contains(worker.incarnation)) continue;
    if (is_direct) {
      actions_.emplace_back(SendMessage{worker, message});
    } else {
      *message.add_relay_targets() = encode_identity(worker);
    }
  }
  if (message.relay_targets_size() != 0) actions_.emplace_back(SendMessage{relay, std::move(message)});
}

void WorkerPoll::send_cancellations(bool is_plan_proposed) const {
  // A paused worker reads the poll when it resumes.
  send_cancellations(list_targets(/*includes_responders=*/!is_plan_proposed));
}

void WorkerPoll::cancel_unused_admissions(const Plan& plan) const {
  std::set<Incarnation> receivers;
  for (const auto& [incarnation, candidate] : replies_) {
    if (candidate.reply.status() == wire::PollReply::READY && !plan.find_slot(incarnation))
      receivers.insert(incarnation);
  }
  send_cancellations(receivers);
}

void WorkerPoll::send_cancellations(const std::set<Incarnation>& receivers) const {
  wire::Message message;
  message.mutable_poll_cancellation();
  for (const Group& group : groups_) send_to_group(group, message, receivers);
}

void WorkerPoll::send_job_finished(Incarnation proposer) const {
  wire::Message message;
  message.mutable_job_finished();
  const std::set<Incarnation> receivers = list_targets(/*includes_responders=*/true);
  for (const Group& group : groups_) {
    send_to_group(group, message, receivers,
                  /*may_use_relay=*/group.workers[group.relay_index].incarnation != proposer);
  }
}

}  // namespace exactsplit
