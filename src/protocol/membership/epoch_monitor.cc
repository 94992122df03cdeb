#include "protocol/membership/epoch_monitor.h"

#include <algorithm>

namespace exactsplit {

EpochMonitor::EpochMonitor(ParticipantState& state, PeerLinks& links, Proposer& proposer)
    : state_(state),
      links_(links),
      proposer_(proposer),
      pace_monitor_(state.get_timeouts(), state.now),
      task_completion_time_(state.now) {}

void EpochMonitor::record_failure(std::string description, Incarnation peer) {
  if (std::ranges::find(failures_, peer, &wire::Failure::peer) == failures_.end()) {
    failures_.emplace_back().set_description(std::move(description));
    failures_.back().set_peer(peer);
  }
  request_plan(true);
}

void EpochMonitor::check_links(bool is_heartbeat_due) {
  const bool may_leave = state_.get_epoch() == 1 ||
                         state_.now - state_.plan_time >= state_.replan_cost_model.get_min_epoch_duration(
                                                              state_.get_timeouts(), state_.plan->get_member_count());
  links_.set_silence_factor(state_.get_timeouts().silence_factor);
  // Workers that fail together are noticed up to a heartbeat interval apart, and should leave in one epoch.
  state_.suspected_peers = links_.list_suspects(state_.now, 0.5);
  const bool has_suspect = !state_.suspected_peers.empty() && !links_.list_suspects(state_.now).empty();
  const bool needs_plan = !failures_.empty() || (state_.is_draining && may_leave) || has_suspect;
  const bool has_changed = std::exchange(needs_plan_, needs_plan) != needs_plan;
  // The request is repeated, because it may be lost and its receiver may fail.
  if (needs_plan && (has_changed || is_heartbeat_due)) request_plan(true);
  if (!needs_plan && has_changed) proposer_.cancel_delayed_proposal();
  if (!links_.list_slow_peers(state_.now).empty() || !links_.list_bottleneck_peers(state_.now).empty())
    request_optional_plan();
  escalate_request();
}

void EpochMonitor::escalate_request() {
  if (failures_.empty() && !is_stalled()) return next_escalation_time_.reset();
  const Timeouts timeouts = state_.get_timeouts();
  const Seconds next_time = state_.now + timeouts.get_poll_timeout(state_.plan->get_member_count()) + timeouts.failure;
  if (!next_escalation_time_) next_escalation_time_ = next_time;
  const PlanBlocker::Kind blocker = proposer_.get_blocker().kind;
  const bool lacks_store = blocker == PlanBlocker::Kind::kStoreUnavailable;
  if (state_.now < *next_escalation_time_ && !(lacks_store && escalation_count_ == 0)) return;
  next_escalation_time_ = next_time;
  // Any other blocker would stop a peer too, unless it predates a store request that hangs.
  const bool can_peer_help = lacks_store || blocker == PlanBlocker::Kind::kNone || proposer_.is_loading_snapshot();
  const size_t peer_index = escalation_count_++;
  const std::vector<Slot> peers = links_.list_peers();
  if (lacks_store && peer_index >= peers.size()) proposer_.get_takeover_requester().start_request();
  if (!can_peer_help || peers.empty()) return;
  wire::Message message;
  message.set_epoch(state_.get_epoch());
  message.mutable_replan_request()->set_is_required(false);
  const WorkerIdentity peer = state_.plan->get_identity(peers[peer_index % peers.size()]);
  state_.actions.emplace_back(SendMessage{peer, std::move(message)});
}

void EpochMonitor::check_progress(bool has_pending_task, wire::Heartbeat& heartbeat) {
  relayed_request_urgency_.reset();
  // One tile of billions of rows may outlast the stall timeout, so the task of each shard counts as progress. So does
  // each finished read, because S3 may throttle them.
  const wire::MemberStatistics statistics = state_.options.collect_statistics();
  const Seconds task_seconds = statistics.task_seconds();
  const bool has_read =
      std::exchange(observed_request_count_, statistics.input_request_count()) != statistics.input_request_count();
  const bool has_completed_task = std::exchange(observed_task_seconds_, task_seconds) != task_seconds || has_read;
  if (has_completed_task) links_.record_activity();
  const ExchangeWait wait = state_.options.get_exchange_wait();
  const bool has_own_work = wait == ExchangeWait::kOwnHandler || (has_pending_task && wait == ExchangeWait::kNone);
  if (has_completed_task || !has_own_work || state_.options.is_outranked()) record_task_completion();
  if (is_stalled()) request_optional_plan();
  if (links_.get_peer_count() == 0) return;
  const wire::Speed speed = get_unshared_speed();
  heartbeat.set_speed(speed.latest());
  heartbeat.set_lowest_disk_share(speed.lowest_disk_share());
  const Slot slot = links_.get_slot();
  if (state_.plan->get_member(slot).is_slow() && state_.plan->count_rows(slot) == 0) {
    state_.actions.emplace_back(ProbeSpeed{});
  }
}

void EpochMonitor::check_speed(bool has_pending_task) {
  pace_monitor_.compare_speed(
      get_unshared_speed(), !has_pending_task && links_.is_receiving_slowly(),
      state_.replan_cost_model.get_min_lag_duration(state_.get_timeouts(), state_.plan->get_member_count()),
      state_.now);
  const bool is_marked_slow = state_.plan->get_member(links_.get_slot()).is_slow();
  if (is_marked_slow ? has_recovered() : pace_monitor_.is_lagging()) request_optional_plan();
}

// The other members of the host take their share of this one's core, which does not make it slow. Nor does its disk,
// in a job without blocks.
wire::Speed EpochMonitor::get_unshared_speed() const {
  wire::Speed speed = state_.options.get_speed();
  if (!state_.plan->get_content().job().keeps_blocks()) speed.clear_disk_share();
  const double members_per_core = state_.plan->get_members_per_core(links_.get_slot());
  if (members_per_core == 1) return speed;
  speed.set_latest(std::min(speed.latest() * members_per_core, speed.processor()));
  speed.set_recent_peak(std::min(speed.recent_peak() * members_per_core, speed.processor()));
  return speed;
}

bool EpochMonitor::has_recovered() const {
  const wire::Member& member = state_.plan->get_member(links_.get_slot());
  return member.is_slow() && !links_.has_recently_received_slowly(state_.now) &&
         state_.is_worth_epoch({.saved_fraction = 1 / static_cast<double>(state_.plan->get_member_count()),
                                .waiting_time = state_.now - pace_monitor_.get_slow_time(),
                                .backoff_exponent = std::max(member.demotion_count(), 1U) - 1});
}

bool EpochMonitor::is_stalled(Seconds tolerance) const {
  return state_.now - task_completion_time_ + tolerance > state_.get_timeouts().get_stall_timeout();
}

bool EpochMonitor::is_blocked() const {
  const Seconds timeout = state_.get_timeouts().get_blocking_timeout(
      state_.plan->get_member_count(), state_.plan->get_content().stall_backoff_exponent());
  return failures_.empty() && state_.now - task_completion_time_ > timeout;
}

wire::PollReply EpochMonitor::collect_evidence() const {
  wire::PollReply reply;
  for (const Incarnation suspect : links_.list_suspects(state_.now, 0.5)) reply.add_suspects(suspect);
  const Seconds tolerance = state_.get_timeouts().get_heartbeat_interval();
  for (const Incarnation peer : links_.list_slow_peers(state_.now, tolerance)) reply.add_slow_peers(peer);
  for (const Incarnation peer : links_.list_bottleneck_peers(state_.now, tolerance)) reply.add_bottleneck_peers(peer);
  for (wire::Failure& failure : links_.list_failures(state_.now)) *reply.add_failures() = std::move(failure);
  reply.mutable_failures()->Add(failures_.begin(), failures_.end());
  reply.set_is_stalled(is_stalled(state_.get_timeouts().failure));
  reply.set_is_blocked(is_blocked());
  reply.set_is_lagging(pace_monitor_.is_lagging());
  reply.set_has_recovered(has_recovered());
  if (progress_time_) reply.set_seconds_since_progress(state_.now - *progress_time_);
  return reply;
}

std::string EpochMonitor::describe_churn() const {
  constexpr uint32_t kMinStalledEpochCount = 2;
  const wire::Plan& plan = state_.plan->get_content();
  const Seconds age = state_.now - state_.plan_time;
  const Seconds failure_timeout = state_.get_timeouts().failure;
  // A member that owns no tile sees no progress within a step.
  if (!progress_time_ && age < 4 * failure_timeout && plan.churn().stalled_epoch_count() >= kMinStalledEpochCount &&
      plan.churn().stalled_seconds() + age > failure_timeout) {
    return fmt::format(
        "no progress for {:.0f} s, because {} epochs in a row have ended before a tile was finished; "
        "the last one ended because {}",
        plan.churn().stalled_seconds() + age, plan.churn().stalled_epoch_count(), plan.reason());
  }
  if (state_.suspected_peers.empty()) return {};
  return fmt::format("worker {} has lost contact with worker {}", state_.options.identity.api_address,
                     state_.plan->get_member(*state_.plan->find_slot(state_.suspected_peers.front())).api_address());
}

void EpochMonitor::request_optional_plan() {
  if (state_.now < next_optional_request_time_) return;
  next_optional_request_time_ = state_.now + state_.get_timeouts().failure / 3;
  request_plan(false);
}

void EpochMonitor::request_plan(bool is_required) {
  const size_t rank = send_replan_request(is_required);
  if (!is_required) return;
  proposer_.schedule_proposal(state_.get_timeouts().get_proposal_delay(rank), ProposalPurpose::kRequired);
}

// The request travels along the grid, so that the first member does not get a connection from every other.
size_t EpochMonitor::send_replan_request(bool is_required) {
  const std::vector<Incarnation> suspects = links_.list_suspects(state_.now, 0.5);
  const std::vector<Incarnation> slow_peers = links_.list_slow_peers(state_.now);
  std::vector<Slot> predecessors;
  for (const Slot slot : state_.plan->get_topology().get_members()) {
    if (slot == links_.get_slot()) break;
    const Incarnation member = state_.plan->get_member(slot).incarnation();
    if (!std::ranges::binary_search(suspects, member) && !std::ranges::binary_search(slow_peers, member) &&
        !state_.terminated_workers.contains(member)) {
      predecessors.push_back(slot);
    }
  }
  wire::Message message;
  message.set_epoch(state_.get_epoch());
  message.mutable_replan_request()->set_is_required(is_required);
  Slot receiver = predecessors.empty() ? links_.get_slot() : predecessors.front();
  if (const auto neighbor = std::ranges::find_first_of(predecessors, links_.list_peers());
      neighbor != predecessors.end()) {
    message.mutable_replan_request()->set_is_relayed(*neighbor != receiver);
    receiver = *neighbor;
  }
  state_.actions.emplace_back(SendMessage{state_.plan->get_identity(receiver), std::move(message)});
  return predecessors.size();
}

void EpochMonitor::handle_replan_request(const wire::ReplanRequest& request) {
  if (!request.is_relayed()) {
    proposer_.schedule_proposal(0, request.is_required() ? ProposalPurpose::kRequired : ProposalPurpose::kRebalance);
  } else if (relayed_request_urgency_ < request.is_required()) {
    relayed_request_urgency_ = request.is_required();
    send_replan_request(request.is_required());
  }
}

}  // namespace exactsplit
