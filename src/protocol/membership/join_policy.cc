#include "protocol/membership/join_policy.h"

#include <algorithm>
#include <cmath>
#include <string_view>
#include <unordered_map>
#include <utility>

#include "protocol/membership/churn_record.h"
#include "protocol/membership/plan_builder.h"
#include "protocol/placement/host_capacity.h"

namespace exactsplit {
namespace {

bool is_evicted_straggler(const Plan& plan, const WorkerIdentity& worker) {
  return std::ranges::any_of(plan.get_content().evictions(), [&worker](const wire::Eviction& eviction) {
    return eviction.is_straggler() && eviction.incarnation() == worker.incarnation;
  });
}

uint32_t compute_median_backoff_exponent(const Plan& plan) {
  std::unordered_map<std::string_view, uint32_t> exponents_by_address;
  for (const wire::Eviction& eviction : plan.get_content().evictions())
    exponents_by_address[eviction.api_address()] = eviction.backoff_exponent();
  std::vector<uint32_t> exponents;
  for (const Slot slot : plan.get_topology().get_members())
    exponents.push_back(exponents_by_address[plan.get_member(slot).api_address()]);
  const auto median = exponents.begin() + (std::ssize(exponents) - 1) / 2;
  std::ranges::nth_element(exponents, median);
  return *median;
}

}  // namespace

void JoinPolicy::record_plan() {
  const Plan& plan = *state_.plan;
  request_time_ = state_.now;
  median_backoff_exponent_ = compute_median_backoff_exponent(plan);
  std::erase_if(waiting_workers_, [&](const auto& entry) { return plan.find_slot(entry.first).has_value(); });
}

Seconds JoinPolicy::get_departure_time() const {
  const wire::ChurnRecord& churn = state_.plan->get_content().churn();
  return churn.has_seconds_since_departure() ? state_.plan_time - churn.seconds_since_departure() : 0;
}

bool JoinPolicy::has_lost_members() const {
  const wire::Plan& plan = state_.plan->get_content();
  return plan.unreplaced_member_count() != 0 && !plan.has_crashed_reader();
}

void JoinPolicy::look_for_workers() {
  const size_t member_count = state_.plan->get_member_count();
  if (member_count >= compute_useful_worker_count(state_.plan->get_content().job())) return;
  const Timeouts timeouts = state_.get_timeouts();
  Seconds interval = timeouts.get_worker_listing_interval(member_count);
  // A replacement often starts just after the loss.
  if (has_lost_members()) interval = std::clamp((state_.now - get_departure_time()) / 3, interval / 16, interval);
  if (state_.now - request_time_ < interval) return;
  request_time_ = state_.now;
  state_.actions.emplace_back(ListWorkers{std::min(interval / 2, timeouts.get_heartbeat_interval())});
}

void JoinPolicy::record_workers(const std::vector<WorkerIdentity>& workers) {
  const std::map<Incarnation, WaitingWorker> known_workers = std::exchange(waiting_workers_, {});
  const HostCapacity hosts(*state_.plan);
  std::unordered_map<std::string_view, size_t> member_counts;  // By host.
  for (const Slot slot : state_.plan->get_topology().get_members())
    ++member_counts[get_host(state_.plan->get_member(slot).api_address())];
  std::unordered_map<std::string_view, size_t> joined_counts = member_counts;
  vacancy_count_ = 0;
  for (const WorkerIdentity& worker : workers) {
    const std::string_view host = get_host(worker.api_address);
    const size_t member_limit = hosts.get_member_limit(worker.api_address);
    if (state_.plan->find_slot(worker.incarnation) || member_counts[host] >= member_limit) continue;
    if (joined_counts[host]++ < member_limit) ++vacancy_count_;
    const auto known = known_workers.find(worker.incarnation);
    // The last listing may be long before a straggler's eviction, because a complete plan lists no workers.
    const Seconds appearance_time =
        is_evicted_straggler(*state_.plan, worker) ? state_.now : std::max(listing_time_, get_departure_time());
    waiting_workers_[worker.incarnation] =
        known != known_workers.end() ? known->second : WaitingWorker{worker, appearance_time};
  }
  listing_time_ = state_.now;
}

void JoinPolicy::record_attempt(const WorkerIdentity& worker) {
  waiting_workers_[worker.incarnation] = {worker, state_.now, /*has_failed_to_join=*/true};
}

// A new process waits only if its address has been lost more often than most, as in a crash loop.
uint32_t JoinPolicy::find_backoff_exponent(const WorkerIdentity& worker) const {
  const wire::Plan& plan = state_.plan->get_content();
  const auto eviction = std::ranges::find(plan.evictions(), worker.api_address, &wire::Eviction::api_address);
  if (eviction == plan.evictions().end()) return 0;
  const uint32_t exponent = eviction->backoff_exponent();
  if (eviction->incarnation() == worker.incarnation || eviction->is_straggler() || plan.has_crashed_reader())
    return exponent;
  return exponent - std::min(exponent, median_backoff_exponent_ + 1);
}

bool JoinPolicy::has_waited(const WaitingWorker& worker) const {
  const Plan& plan = *state_.plan;
  const size_t member_count = plan.get_member_count();
  const size_t useful_count = std::max(member_count + 1, compute_useful_worker_count(plan.get_content().job()));
  const size_t joined_count =
      std::min(member_count + std::min(waiting_workers_.size(), std::max<size_t>(1, vacancy_count_)), useful_count);
  ReplanCostModel::Change join{
      .saved_fraction = 1 - static_cast<double>(member_count) / static_cast<double>(joined_count),
      .waiting_time = listing_time_ - worker.appearance_time,
      .backoff_exponent = find_backoff_exponent(worker.identity)};
  if (has_lost_members() && join.backoff_exponent == 0 && !worker.has_failed_to_join) {
    const wire::ChurnRecord& churn = plan.get_content().churn();
    const Seconds next_loss_time =
        churn.has_departure_interval() ? get_departure_time() + churn.departure_interval() : HUGE_VAL;
    join.waiting_time = std::max(join.waiting_time, next_loss_time - state_.now);
  }
  return state_.is_worth_epoch(join);
}

bool JoinPolicy::is_join_due() const {
  // While the losses continue, their plans batch slow joins.
  const Plan& plan = *state_.plan;
  if (plan.get_content().churn().is_join_slow() && has_lost_members() &&
      expects_departure(plan, state_.now - state_.plan_time))
    return false;
  return std::ranges::any_of(waiting_workers_, [this](const auto& entry) { return has_waited(entry.second); });
}

bool JoinPolicy::may_join(const WorkerIdentity& worker) const {
  const auto waiting = waiting_workers_.find(worker.incarnation);
  return find_backoff_exponent(worker) == 0 || (waiting != waiting_workers_.end() && has_waited(waiting->second));
}

bool JoinPolicy::has_failed_to_join(Incarnation worker) const {
  const auto waiting = waiting_workers_.find(worker);
  return waiting != waiting_workers_.end() && waiting->second.has_failed_to_join;
}

}  // namespace exactsplit
