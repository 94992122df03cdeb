#include "protocol/membership/join_policy.h"

#include <algorithm>

#include "protocol/membership/plan_builder.h"

namespace exactsplit {
namespace {

uint32_t find_backoff_exponent(const Plan& plan, const std::string& api_address) {
  const auto& evictions = plan.get_content().evictions();
  const auto eviction = std::ranges::find(evictions, api_address, &wire::Eviction::api_address);
  return eviction == evictions.end() ? 0 : eviction->backoff_exponent();
}

bool is_evicted_straggler(const Plan& plan, const WorkerIdentity& worker) {
  return std::ranges::any_of(plan.get_content().evictions(), [&worker](const wire::Eviction& eviction) {
    return eviction.is_straggler() && eviction.incarnation() == worker.incarnation;
  });
}

}  // namespace

void JoinPolicy::record_workers(const std::vector<WorkerIdentity>& workers) {
  const std::map<Incarnation, WaitingWorker> known_workers = std::exchange(waiting_workers_, {});
  for (const WorkerIdentity& worker : workers) {
    if (state_.plan->find_slot(worker.incarnation)) continue;
    const auto known = known_workers.find(worker.incarnation);
    // The last listing may be long before a straggler's eviction, because a complete plan lists no workers.
    const Seconds appearance_time = is_evicted_straggler(*state_.plan, worker) ? state_.now : listing_time_.value_or(0);
    waiting_workers_[worker.incarnation] =
        known != known_workers.end() ? known->second : WaitingWorker{worker.api_address, appearance_time};
  }
  listing_time_ = state_.now;
}

bool JoinPolicy::has_waited(const WaitingWorker& worker) const {
  const Plan& plan = *state_.plan;
  const size_t member_count = plan.get_member_count();
  const size_t useful_count = std::max(member_count + 1, compute_useful_worker_count(plan.get_content().job()));
  const size_t joined_count = std::min(member_count + waiting_workers_.size(), useful_count);
  return state_.is_worth_epoch(
      {.saved_fraction = 1 - static_cast<double>(member_count) / static_cast<double>(joined_count),
       .waiting_time = *listing_time_ - worker.appearance_time,
       .backoff_exponent = find_backoff_exponent(plan, worker.api_address)});
}

bool JoinPolicy::is_join_due() const {
  return std::ranges::any_of(waiting_workers_, [this](const auto& entry) { return has_waited(entry.second); });
}

bool JoinPolicy::may_join(const WorkerIdentity& worker) const {
  const auto waiting = waiting_workers_.find(worker.incarnation);
  return find_backoff_exponent(*state_.plan, worker.api_address) == 0 ||
         (waiting != waiting_workers_.end() && has_waited(waiting->second));
}

}  // namespace exactsplit
