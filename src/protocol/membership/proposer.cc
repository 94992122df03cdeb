#include "protocol/membership/proposer.h"

#include <algorithm>
#include <bit>
#include <set>
#include <utility>

#include "common/hash.h"
#include "protocol/membership/queue_rank.h"

namespace exactsplit {
namespace {

// Returns whether rows that no worker can read should suspend the job, so that its members release their memory.
bool record_input_outage(ParticipantState& state, bool is_suspension_requested) {
  const Seconds timeout = state.get_timeouts().get_stall_timeout();
  std::optional<InputOutage>& outage = state.input_outage;
  if (!outage || state.now - outage->last_time > timeout)
    outage = {.start_time = state.now, .start_epoch = state.get_epoch()};
  outage->last_time = state.now;
  // A suspension repeats the running step, so one transient error must not cause it: a later epoch must have failed.
  const bool is_early = is_suspension_requested && state.get_epoch() > outage->start_epoch;
  return state.now - outage->start_time > (is_early ? state.get_timeouts().failure : timeout);
}

// Returns the rows that the replies of the workers with is_selected(incarnation) offer.
RangeSet collect_readable_rows(const WorkerPoll& poll, const auto& is_selected) {
  RangeSet rows;
  for (const auto& [incarnation, candidate] : poll.get_replies()) {
    if (is_selected(incarnation)) rows.insert(decode_range_set(candidate.reply.readable_rows()));
  }
  return rows;
}

}  // namespace

void Proposer::schedule_proposal(Seconds delay, ProposalPurpose purpose) {
  // The replies to an optional poll may predate the failure, and it would then wait for the failed member.
  if (is_in<Polling>() && !is_required() && purpose == ProposalPurpose::kRequired) become_idle();
  proposal_.purpose = std::max(proposal_.purpose, purpose);
  if (is_idle()) phase_.emplace<Scheduled>(state_.now + (proposal_.delay = delay));
  if (auto* scheduled = std::get_if<Scheduled>(&phase_); scheduled != nullptr && delay < proposal_.delay)
    scheduled->start_time = state_.now + (proposal_.delay = delay);
  advance_time();
}

void Proposer::defer_proposal() {
  auto* scheduled = std::get_if<Scheduled>(&phase_);
  if (scheduled == nullptr || !state_.plan || std::exchange(was_deferred_, true)) return;
  const Timeouts timeouts = state_.get_timeouts();
  scheduled->start_time += timeouts.silence_factor * timeouts.get_poll_timeout(state_.plan->get_member_count());
}

void Proposer::cancel_delayed_proposal() {
  if (is_in<Scheduled>() && proposal_.failure_count == 0) become_idle();
}

void Proposer::become_idle() {
  phase_.emplace<Idle>();
  proposal_ = {};
}

void Proposer::start_takeover(uint64_t epoch, std::optional<WorkerIdentity> requester) {
  proposal_.takeover = {epoch, std::move(requester)};
  schedule_proposal(0, ProposalPurpose::kRequired);
}

void Proposer::send_takeover_offer() {
  wire::Message offer;
  offer.set_epoch(state_.get_epoch());
  offer.mutable_takeover_offer();
  state_.actions.emplace_back(SendMessage{*proposal_.takeover->requester, std::move(offer)});
  become_idle();
}

void Proposer::advance_time() {
  if (queued_poll_) queued_poll_->advance_time(state_.now);
  if (state_.needs_restart && !is_in<Storing>())
    return store_plan(build_restart_plan(*state_.plan, state_.options.identity));
  if (const auto* scheduled = std::get_if<Scheduled>(&phase_)) {
    if (state_.now < scheduled->start_time) return;
    if (state_.now - snapshot_time_ >= scheduled->max_snapshot_age) return load_snapshot();
    snapshot_.leased_workers = state_.options.list_cached_workers();
    snapshot_.overdue_workers.clear();
    state_.revoke_terminations(snapshot_.leased_workers);
    start_poll(/*is_snapshot_reused=*/true);
  }
  if (auto* polling = std::get_if<Polling>(&phase_)) {
    polling->poll.add_suspects(state_.suspected_peers);
    if (polling->poll.advance_time(state_.now)) finish_poll(std::move(*polling));
  }
}

void Proposer::leave_admission_queues() const {
  if (queued_poll_) queued_poll_->leave_queues(state_.options.identity.incarnation);
}

std::vector<WorkerIdentity> Proposer::list_leased_members(const StoreSnapshot& snapshot) const {
  if (!state_.plan || state_.is_suspended() || is_takeover()) return {};
  std::set<Incarnation> leased;
  for (const WorkerIdentity& worker : snapshot.leased_workers) leased.insert(worker.incarnation);
  leased.insert(state_.options.identity.incarnation);
  std::vector<WorkerIdentity> members = state_.plan->list_members();
  std::erase_if(members, [&](const WorkerIdentity& member) {
    return !leased.contains(member.incarnation) || snapshot.overdue_workers.contains(member.incarnation) ||
           state_.terminated_workers.contains(member.incarnation);
  });
  return members;
}

void Proposer::load_snapshot(bool is_admitted) {
  phase_.emplace<LoadingSnapshot>();
  state_.actions.emplace_back(LoadStoreSnapshot{.needs_checkpoints = !state_.is_member(), .is_admitted = is_admitted});
}

wire::Poll::Mode Proposer::select_poll_mode() const {
  const PlanBlocker& blocker = proposal_.blocker;
  if (state_.is_member()) return wire::Poll::RUNNING;
  if (blocker.kind != PlanBlocker::Kind::kWorkersBusy) return wire::Poll::FIRST;
  return blocker.queue.is_entitled && !blocker.is_proposer_busy ? wire::Poll::PREEMPTING : wire::Poll::QUEUED;
}

void Proposer::handle_snapshot(const StoreSnapshot& snapshot) {
  const wire::QueueRank rank = snapshot_.job.rank();
  snapshot_ = snapshot;
  merge_rank(*snapshot_.job.mutable_rank(), rank);
  snapshot_time_ = state_.now;
  start_poll(/*is_snapshot_reused=*/false);
  if (is_in<Polling>()) advance_time();
}

void Proposer::start_poll(bool is_snapshot_reused) {
  if (state_.plan) state_.memory_survey.record_plan(state_.plan->get_content());
  state_.memory_survey.record_pool_size(
      std::max(snapshot_.leased_workers.size(), state_.options.count_recent_workers()));
  if (snapshot_.is_busy) return fail_attempt({.kind = PlanBlocker::Kind::kWorkersBusy, .is_proposer_busy = true});
  if (is_takeover_probe()) return store_plan(state_.plan);

  const bool adds_workers = proposal_.purpose == ProposalPurpose::kAddWorkers;
  const std::optional<std::vector<WorkerIdentity>> survey_targets = memory_shortage_.select_survey_targets(snapshot_);
  PollTargets targets =
      survey_targets ? PollTargets{*survey_targets}
                     : selector_.select_targets(snapshot_, {proposal_.blocker.kind, adds_workers, is_takeover()});
  if (queued_poll_ && survey_targets) queued_poll_->release_admissions();
  if (queued_poll_) queued_poll_->transfer_admissions(targets.workers);

  const Incarnation proposer = state_.options.identity.incarnation;
  wire::Poll request;
  request.set_is_memory_survey(survey_targets.has_value());
  request.set_poll_id(mix_bits(std::bit_cast<uint64_t>(state_.now) + mix_bits(proposer)) + state_.get_epoch());
  *request.mutable_job() = snapshot_.job;
  request.set_mode(select_poll_mode());
  if (state_.is_recent_poll(stall_report_.time)) request.set_stalled_address(stall_report_.address);
  const uint32_t radix = state_.options.radix;
  WorkerPoll poll(
      std::move(request), group_poll_targets(std::move(targets.workers), state_.plan.get(), proposer, radix),
      {state_.get_timeouts(), radix, is_required(), std::move(targets.optional_workers)}, state_.now, state_.actions);
  if (!state_.is_member()) poll.add_suspects({snapshot_.overdue_workers.begin(), snapshot_.overdue_workers.end()});
  phase_.emplace<Polling>(std::move(poll), survey_targets.has_value(), adds_workers, is_snapshot_reused);
}

void Proposer::handle_store_failure() {
  if (is_in<LoadingSnapshot>() || is_in<Storing>()) fail_attempt({PlanBlocker::Kind::kStoreUnavailable});
}

void Proposer::handle_poll_reply(Incarnation sender, const wire::PollReply& reply) {
  if (auto* polling = std::get_if<Polling>(&phase_)) polling->poll.record_reply(sender, reply, state_.now);
  advance_time();
}

void Proposer::handle_termination(Incarnation worker) {
  if (auto* polling = std::get_if<Polling>(&phase_)) polling->poll.remove_target(worker);
  advance_time();
}

void Proposer::finish_poll(Polling polling) {
  decide_attempt(polling);
  const bool keeps_admissions = is_in<LoadingSnapshot>();
  if (!polling.is_memory_survey && !keeps_admissions)
    polling.poll.send_cancellations(/*is_plan_proposed=*/is_in<Storing>());
  if (proposal_.blocker.kind != PlanBlocker::Kind::kWorkersBusy) return queued_poll_.reset();
  queued_poll_.emplace(std::move(polling.poll));
  if (keeps_admissions) queued_poll_->keep_admissions(state_.now + state_.get_timeouts().get_snapshot_reload_timeout());
}

void Proposer::decide_attempt(const Polling& polling) {
  const WorkerPoll& poll = polling.poll;
  for (const auto& [incarnation, candidate] : poll.get_replies()) {
    state_.memory_survey.record_reply(incarnation, candidate.reply);
    merge_rank(*snapshot_.job.mutable_rank(), candidate.reply.queue().rank());
  }
  if (polling.is_memory_survey) return fail_attempt(memory_shortage_.record_failure(snapshot_, /*is_survey=*/true));

  restore_rank(poll);
  selector_.record_poll(snapshot_, poll);
  PollSummary summary = summarize_poll(state_, snapshot_, poll, proposal_.failure_count);
  summary.request.adds_workers = polling.adds_workers;
  stall_report_ = {summary.stalled_address, state_.now};
  proposal_.has_busy_replacement |= summary.has_busy_worker && state_.is_faulty && state_.is_member();
  // A job waits for its busy workers, because it would keep a smaller plan long after they are free.
  if (summary.has_busy_worker && !state_.is_member()) {
    proposal_.small_holder_time.reset();
    if (state_.plan && state_.plan->get_content().is_requeued()) {
      state_.history = {};
      snapshot_.checkpoints = {};
      snapshot_.omits_checkpoints = true;
    }
    return fail_attempt({.kind = PlanBlocker::Kind::kWorkersBusy, .queue = summary.queue},
                        state_.get_timeouts().get_max_snapshot_age(summary.predecessor_count.value_or(0)));
  }
  // The job may have an outcome or a newer plan by now.
  if (polling.is_snapshot_reused || snapshot_.omits_checkpoints) return load_snapshot(/*is_admitted=*/true);
  if (!check_majority(poll)) return fail_attempt({PlanBlocker::Kind::kNoMajority});
  if (summary.denied_state_bytes && state_.is_member())
    return store_plan(build_requeued_plan(*state_.plan, state_.options.identity, *summary.denied_state_bytes));
  const PlanRequest& request = summary.request;
  if (request.candidates.empty() && request.optional_candidates.empty() && !request.small_workers.empty())
    return fail_attempt(memory_shortage_.record_failure(snapshot_, /*is_survey=*/false));
  propose_plan(poll, summary);
}

// Files that were present all along show nothing: the job may have been demoted for failed reads, or for its output.
void Proposer::restore_rank(const WorkerPoll& poll) {
  wire::JobSummary& job = snapshot_.job;
  if (state_.is_member() || !job.has_local_input() || !is_demoted(job)) return;
  const auto is_large_enough = [this](Incarnation worker) { return !state_.memory_survey.is_too_small(worker); };
  const bool lacks_rows = collect_readable_rows(poll, is_large_enough).size() < job.row_count();
  if (std::exchange(proposal_.has_lacked_rows, lacks_rows) && !lacks_rows)
    change_rank(job, job.priority(), /*round=*/0);
}

bool Proposer::record_small_holders(const WorkerPoll& poll, const RangeSet& rows) {
  const auto is_too_small = [this](Incarnation worker) { return state_.memory_survey.is_too_small(worker); };
  RangeSet held_rows = collect_readable_rows(poll, is_too_small);
  // A member declines without reporting its rows.
  for (const auto& [incarnation, candidate] : poll.get_replies()) {
    const std::optional<Slot> slot = state_.is_member() ? state_.plan->find_slot(incarnation) : std::nullopt;
    if (!slot || !is_too_small(incarnation)) continue;
    for (const RowRange range : state_.plan->list_rows(*slot)) held_rows.insert(range);
  }
  std::optional<Seconds>& start_time = proposal_.small_holder_time;
  if (rows.empty() || !rows.compute_difference(held_rows).empty()) {
    start_time.reset();
    return false;
  }
  if (!start_time) start_time = state_.store_uptime;
  return state_.store_uptime - *start_time >= state_.get_timeouts().get_stall_timeout();
}

bool Proposer::check_majority(const WorkerPoll& poll) {
  const std::vector<WorkerIdentity> members = list_leased_members(snapshot_);
  return MajorityRule::has_majority(members, poll) ||
         (is_required() &&
          proposal_.majority_rule.check_minority_delay(members, poll, state_.get_timeouts(), state_.now));
}

void Proposer::propose_plan(const WorkerPoll& poll, const PollSummary& summary) {
  PlanProposal proposal = build_plan(summary.request);
  if (!proposal.plan) return handle_unreachable_rows(poll, summary, proposal.unreachable_rows);
  if (!proposal.is_needed) {
    takeover_requester_.record_attempt(PlanBlocker::Kind::kNone);
    return become_idle();
  }
  poll.cancel_unused_admissions(*proposal.plan);
  store_plan(std::move(proposal.plan));
}

void Proposer::handle_unreachable_rows(const WorkerPoll& poll, const PollSummary& summary, const RangeSet& rows) {
  const RangeSet changed_rows = rows.compute_intersection(summary.changed_rows);
  const auto suspend_job = [this] {
    store_plan(build_suspended_plan(*state_.plan, state_.options.identity, state_.is_faulty));
  };
  // A faulty member queues the job, because two that kept their memory could wait for each other.
  constexpr uint32_t kMaxReplacementAttemptCount = 4;
  if (proposal_.has_busy_replacement &&
      (selector_.is_exhausted(snapshot_) || proposal_.failure_count >= kMaxReplacementAttemptCount)) {
    return suspend_job();
  }
  // The proposer of a suspended plan polls too, so another worker continues only while that one is unreachable.
  if (state_.is_suspended() && !state_.must_resume_job() && changed_rows.empty() &&
      poll.has_replied(state_.plan->get_identity(0))) {
    return become_idle();
  }
  // The members forget which rows they have failed to read, so the search for another reader must be complete.
  const bool has_polled_all_workers = snapshot_.job.has_local_input() || selector_.is_exhausted(snapshot_);
  // A worker that is busy, silent or gone may be large enough, and hold a replica.
  const bool has_unknown_holder = summary.has_busy_worker || !summary.request.silent_workers.empty() ||
                                  !summary.request.draining_workers.empty() ||
                                  snapshot_.leased_workers.size() < state_.memory_survey.get_max_pool_size();
  const bool is_final =
      snapshot_.job.has_local_input() && record_small_holders(poll, has_unknown_holder ? RangeSet() : rows);
  // The participant refuses a job with changed rows. After a suspension, small holders would accept the job again.
  if (is_required() && state_.is_member() && has_polled_all_workers && changed_rows.empty() &&
      !proposal_.small_holder_time && record_input_outage(state_, summary.is_suspension_requested)) {
    return suspend_job();
  }
  proposal_.has_lacked_rows = !state_.is_member();
  fail_attempt({.kind = PlanBlocker::Kind::kRowsUnreachable,
                .unreachable_rows = rows,
                .changed_rows = has_polled_all_workers ? changed_rows : RangeSet(),
                .is_final = is_final,
                .was_admitted = summary.has_ready_worker});
}

void Proposer::store_plan(PlanPointer plan) {
  phase_.emplace<Storing>();
  state_.actions.emplace_back(StorePlan{std::move(plan)});
}

void Proposer::fail_attempt(PlanBlocker blocker, Seconds max_snapshot_age) {
  const bool is_queued = blocker.kind == PlanBlocker::Kind::kWorkersBusy;
  // The members ask every worker in turn for a takeover, so its retries would grow with the pool.
  if (!is_required() || (proposal_.takeover && !is_queued)) return become_idle();
  takeover_requester_.record_attempt(blocker.kind);
  selector_.restart_if_exhausted(snapshot_);
  const wire::Poll::Mode previous_mode = select_poll_mode();
  proposal_.blocker = std::move(blocker);
  // Busy workers delay their replies to a queued job and keep room for it, which a backoff would leave unused.
  const uint32_t failure_count = proposal_.failure_count = is_queued ? 1 : proposal_.failure_count + 1;
  const double jitter = static_cast<double>(compute_checksum(state_.options.job_id, failure_count) % 1024) / 1024;
  const bool begins_preemption =
      previous_mode != wire::Poll::PREEMPTING && select_poll_mode() == wire::Poll::PREEMPTING;
  const Seconds backoff =
      begins_preemption ? 0 : state_.options.timeouts.failure / 64 * (1U << std::min(failure_count, 5U));
  phase_.emplace<Scheduled>(state_.now + proposal_.delay + backoff * (0.5 + 0.5 * jitter), max_snapshot_age);
}

}  // namespace exactsplit
