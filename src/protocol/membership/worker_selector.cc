#include "protocol/membership/worker_selector.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

#include "protocol/placement/host_capacity.h"

namespace exactsplit {
namespace {

bool has_withdrawn(const PlanPointer& plan, Incarnation worker) {
  return plan && std::ranges::any_of(plan->get_content().evictions(), [worker](const wire::Eviction& eviction) {
           return eviction.is_faulty() && eviction.incarnation() == worker;
         });
}

}  // namespace

// Prefers the same workers for the same input (rendezvous hashing), because they may have its bins cached.
std::vector<WorkerIdentity> WorkerSelector::list_new_workers(const StoreSnapshot& snapshot,
                                                             const std::vector<WorkerIdentity>& members,
                                                             bool is_optional, bool is_takeover) const {
  std::vector<WorkerIdentity> workers = snapshot.leased_workers;
  std::erase_if(workers, [&](const WorkerIdentity& worker) {
    return (state_.plan && !state_.is_suspended() && state_.plan->find_slot(worker.incarnation)) ||
           state_.terminated_workers.contains(worker.incarnation) ||
           (is_optional && (!join_policy_.may_join(worker) || state_.memory_survey.is_too_small(worker.incarnation)));
  });
  const auto get_preference = [&](const WorkerIdentity& worker) {
    // A worker that resumes a job is preferred, because it holds the checkpoints. In a takeover, only this one is known
    // to read the job's objects.
    const bool is_resuming = worker == state_.options.identity && (state_.history.get_step_index() > 0 || is_takeover);
    const bool was_evicted =
        (has_blocked_member_ && !join_policy_.may_join(worker)) || has_withdrawn(state_.plan, worker.incarnation);
    return std::tuple(state_.memory_survey.is_too_small(worker.incarnation),
                      unavailable_workers_.contains(worker.incarnation),
                      snapshot.overdue_workers.contains(worker.incarnation), was_evicted,
                      snapshot.suspected_readers.contains(worker.incarnation), !is_resuming,
                      is_optional && join_policy_.has_failed_to_join(worker.incarnation));
  };
  std::ranges::sort(workers, {}, [&](const WorkerIdentity& worker) {
    return std::pair(get_preference(worker), compute_worker_order(snapshot.job, worker));
  });
  // Each host gets one member before any gets another.
  std::map<std::string_view, size_t> member_counts;
  for (const WorkerIdentity& member : members) ++member_counts[get_host(member.api_address)];
  std::map<Incarnation, size_t> host_indices;
  for (const WorkerIdentity& worker : workers)
    host_indices[worker.incarnation] = member_counts[get_host(worker.api_address)]++;
  if (is_optional) {
    const HostCapacity hosts(*state_.plan);
    std::erase_if(workers, [&](const WorkerIdentity& worker) {
      return host_indices[worker.incarnation] >= hosts.get_member_limit(worker.api_address);
    });
  }
  std::ranges::stable_sort(workers, {}, [&](const WorkerIdentity& worker) {
    return std::pair(get_preference(worker), host_indices[worker.incarnation]);
  });
  return workers;
}

PollTargets WorkerSelector::select_targets(const StoreSnapshot& snapshot, Attempt attempt) {
  PollTargets targets{.needs_other_workers = has_blocked_member_ ||
                                             attempt.previous_blocker == PlanBlocker::Kind::kRowsUnreachable ||
                                             attempt.previous_blocker == PlanBlocker::Kind::kWorkersTooSmall};
  // A member whose lease has expired may only be cut off from the store, so it is polled too.
  if (state_.is_member()) targets.workers = state_.plan->list_members();
  std::erase_if(targets.workers,
                [this](const auto& member) { return state_.terminated_workers.contains(member.incarnation); });
  const bool needs_workers = targets.workers.empty() || targets.needs_other_workers;
  std::set<Incarnation> leased_workers;
  for (const WorkerIdentity& worker : snapshot.leased_workers) leased_workers.insert(worker.incarnation);
  const auto is_available = [&](Incarnation member) {
    return leased_workers.contains(member) && !state_.memory_survey.is_too_small(member) &&
           !(needs_workers ? unavailable_workers_.contains(member)
                           : std::ranges::binary_search(state_.suspected_peers, member));
  };
  std::vector<WorkerIdentity> available_members;
  std::ranges::copy_if(targets.workers, std::back_inserter(available_members), is_available,
                       &WorkerIdentity::incarnation);
  const size_t available_count = available_members.size();
  const size_t useful_count = compute_useful_worker_count(snapshot.job);
  // The rows of a crashed reader go to a survivor first, which is unlike its restarted process.
  const bool is_quarantined = snapshot.has_crashed_reader && !needs_workers && !attempt.adds_workers &&
                              available_count == targets.workers.size();
  if (available_count >= useful_count || is_quarantined) return targets;

  const bool is_optional = !needs_workers && available_count != 0;
  std::vector<WorkerIdentity> new_workers = list_new_workers(
      snapshot, available_members, state_.is_member() && !targets.needs_other_workers, attempt.is_takeover);
  for (WorkerIdentity& worker : new_workers | std::views::take(useful_count - available_count)) {
    if (is_optional) targets.optional_workers.insert(worker.incarnation);
    if (state_.is_member() && (attempt.adds_workers || !is_optional)) join_policy_.record_attempt(worker);
    targets.workers.push_back(std::move(worker));
  }
  return targets;
}

void WorkerSelector::record_poll(const StoreSnapshot& snapshot, const WorkerPoll& poll) {
  has_blocked_member_ =
      std::ranges::any_of(poll.get_replies(), [](const auto& entry) { return entry.second.reply.is_blocked(); });
  for (const auto& [incarnation, worker] : poll.get_pending_targets()) {
    unavailable_workers_.insert(incarnation);
    if (poll.is_optional(incarnation)) join_policy_.record_attempt(worker);
  }
  for (const auto& [incarnation, candidate] : poll.get_replies()) {
    // The replacement of a blocked or faulty member does not wait for a busy worker.
    const bool lacks_rows =
        (has_blocked_member_ || state_.is_faulty || candidate.reply.status() != wire::PollReply::BUSY) &&
        decode_range_set(candidate.reply.readable_rows()).size() < snapshot.job.row_count();
    if (lacks_rows || (has_blocked_member_ && candidate.reply.is_stalled()) ||
        state_.memory_survey.is_too_small(incarnation)) {
      unavailable_workers_.insert(incarnation);
    }
  }
  if (has_blocked_member_) restart_if_exhausted(snapshot);
}

// Workers with too little memory are selected last, so a new round may never poll them.
bool WorkerSelector::is_exhausted(const StoreSnapshot& snapshot) const {
  return std::ranges::all_of(snapshot.leased_workers, [this](const auto& worker) {
    return unavailable_workers_.contains(worker.incarnation) || state_.memory_survey.is_too_small(worker.incarnation);
  });
}

void WorkerSelector::restart_if_exhausted(const StoreSnapshot& snapshot) {
  if (is_exhausted(snapshot)) unavailable_workers_.clear();
}

}  // namespace exactsplit
