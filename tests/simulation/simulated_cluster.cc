#include "simulation/simulated_cluster.h"

#include "common/hash.h"
#include "simulation/simulated_worker.h"

namespace exactsplit {
namespace {

constexpr Seconds kLeaseTimeout = 8;
constexpr Seconds kOverdueLeaseAge = 3;

}  // namespace

SimulatedCluster::SimulatedCluster(const SimulationOptions& simulation_options)
    : options(simulation_options),
      workers(options.machine_count),
      disks(options.disks),
      contacts(options.machine_count),
      random_(options.seed),
      is_silent_(options.machine_count) {
  disks.resize(options.machine_count);
  const size_t started_count = std::min(options.machine_count, options.started_machine_count);
  for (size_t machine = 0; machine < started_count; ++machine) start_machine(machine);
  workers[draw_index(started_count)]->accept_job();
}

SimulatedCluster::~SimulatedCluster() = default;

void SimulatedCluster::schedule_event(Seconds delay, std::function<void()> event) {
  events_.emplace(now + delay, std::move(event));
}

bool SimulatedCluster::run_until(const std::function<bool()>& condition, Seconds timeout) {
  for (const Seconds deadline = now + timeout; !condition();) {
    if (events_.empty() || events_.begin()->first > deadline) return false;
    for (const Seconds batch_end = events_.begin()->first + 0.001;
         !events_.empty() && events_.begin()->first <= batch_end;) {
      const auto event = events_.extract(events_.begin());
      now = event.key();
      event.mapped()();
    }
  }
  return true;
}

bool SimulatedCluster::run_until_outcome(Seconds timeout) {
  return run_until([this] { return store.has_outcome; }, timeout);
}

double SimulatedCluster::draw_number(double limit) {
  return limit * std::ldexp(static_cast<double>(random_() >> 11), -53);
}

void SimulatedCluster::crash_machine(size_t machine, bool is_silent) {
  workers[machine].reset();
  is_silent_[machine] = is_silent;
}

void SimulatedCluster::start_machine(size_t machine) {
  if (workers[machine]) return;
  is_silent_[machine] = false;
  workers[machine] = std::make_shared<SimulatedWorker>(*this, machine, machines_.size());
  machines_.push_back(machine);
  workers[machine]->start_timers();
}

void SimulatedCluster::send_message(const SimulatedWorker& sender, SendMessage action) {
  const size_t from = machines_[sender.identity.incarnation];
  const bool is_remote = action.peer != sender.identity;
  const size_t to = machines_[action.peer.incarnation];
  const auto [contact, is_new] = contacts[from].try_emplace(to, now);
  if (is_new && is_remote && network.max_connect_time > 0) contact->second += draw_number(network.max_connect_time);
  if (is_new) contacts[to][from] = contact->second;
  ++message_counts[action.message.body_case()];
  const Seconds queue_delay =
      std::max(contact->second - now, is_bulk_message(action.message) ? workers[from]->reserve_uplink() : 0);
  if (is_remote && network.loses_announcements && action.message.has_plan_announcement()) return;
  if (is_remote && draw_number() < network.loss_probability) {
    if (draw_number() < 0.9) workers[from]->report_connection_failure(action.peer.incarnation, false);
    return;
  }
  const auto message =
      std::make_shared<ReceivedMessage>(sender.identity, std::move(action.message), std::move(action.payload));
  do {
    schedule_event(queue_delay + draw_number(is_remote && draw_number() < network.delay_probability ? 6 : 0.002),
                   [this, receiver = action.peer.incarnation, message] { deliver_message(receiver, message); });
  } while (draw_number() < network.duplicate_probability);
}

void SimulatedCluster::deliver_message(Incarnation receiver, const std::shared_ptr<ReceivedMessage>& message) {
  const size_t from = machines_[message->sender.incarnation];
  const size_t to = machines_[receiver];
  const bool is_blocked = from != to && network.is_blocked && network.is_blocked(from, to);
  if (is_silent_[to] || (is_blocked && !network.refuses_blocked_messages)) return;
  if (!is_blocked && workers[to] && workers[to]->identity.incarnation == receiver) {
    workers[to]->receive_message(message);
  } else if (workers[from] && workers[from]->identity == message->sender) {
    workers[from]->report_connection_failure(receiver, true);
  }
}

void SimulatedCluster::check_decisions(const DecisionLog& decisions) {
  DecisionLog prefix;
  uint64_t checksum = 0;  // Independent of the log's own checksums, which a mutation test replaces.
  for (size_t step_index = 0; step_index < decisions.size(); ++step_index) {
    const Bytes& decision = decisions.get_decision(step_index);
    checksum = compute_checksum(decision, checksum);
    if (checked_histories_[step_index].insert(checksum).second && !options.job.is_expected_decision(prefix, decision))
      throw SafetyViolation(fmt::format("wrong decision at step_index={}", step_index));
    has_divergent_histories |= checked_histories_[step_index].size() > 1;
    prefix.append_decision(decision);
  }
  decision_count = std::max(decision_count, decisions.size());
}

PlanPointer SimulatedCluster::get_latest_plan() const {
  return store.plans.empty() ? nullptr : store.plans.rbegin()->second;
}

std::vector<WorkerIdentity> SimulatedCluster::list_leased_workers() const {
  std::vector<WorkerIdentity> identities;
  for (const auto& [incarnation, lease] : store.leases) {
    if (now - lease.second < kLeaseTimeout) identities.push_back(lease.first);
  }
  return identities;
}

std::set<Incarnation> SimulatedCluster::list_overdue_workers() const {
  std::set<Incarnation> incarnations;
  // As in WorkerDirectory, an outage of the store does not count.
  if (now < store.stall_end_time + kOverdueLeaseAge && store.stall_end_time != 0) return incarnations;
  for (const auto& [incarnation, lease] : store.leases) {
    if (const Seconds age = now - lease.second; age > kOverdueLeaseAge && age < kLeaseTimeout)
      incarnations.insert(incarnation);
  }
  return incarnations;
}

}  // namespace exactsplit
