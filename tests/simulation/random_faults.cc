#include "simulation/random_faults.h"

#include <algorithm>

#include "common/hash.h"
#include "simulation/simulated_worker.h"

namespace exactsplit {
namespace {

constexpr Seconds kMaxFaultDuration = 25;
constexpr Seconds kRecoveryTimeout = 400;

void crash_for(SimulatedCluster& cluster, size_t machine, Seconds duration) {
  cluster.crash_machine(machine, /*is_silent=*/cluster.draw_number() < 0.3);
  cluster.schedule_event(duration, [&cluster, machine] { cluster.start_machine(machine); });
}

// Blocks both directions between two sides, one direction, or single links.
void partition_for(SimulatedCluster& cluster, Seconds duration) {
  const uint64_t key = cluster.draw_index(1'000'000);
  const size_t kind = cluster.draw_index(3);
  const size_t modulus = 2 + cluster.draw_index(4);
  cluster.network.is_blocked = [=](size_t from, size_t to) {
    const bool is_from_inside = mix_bits(key + from) % modulus == 0;
    const bool is_to_inside = mix_bits(key + to) % modulus == 0;
    if (kind == 0) return is_from_inside != is_to_inside;
    if (kind == 1) return is_from_inside != is_to_inside && is_from_inside == (key % 2 == 0);
    return mix_bits(key + from * 1009 + to) % 50 == 0;
  };
  cluster.schedule_event(duration, [&cluster] { cluster.network.is_blocked = nullptr; });
}

void inject_random_fault(SimulatedCluster& cluster) {
  const size_t machine = cluster.draw_number() < 0.25 ? 0 : cluster.draw_index(cluster.workers.size());
  SimulatedWorker* worker = cluster.workers[machine].get();
  const Seconds duration = cluster.draw_number(cluster.draw_number() < 0.5 ? 3 : kMaxFaultDuration - 1);
  const size_t kind = cluster.draw_index(16);
  if (kind < 5) {
    crash_for(cluster, machine, duration);
  } else if (kind == 5) {
    const double fraction = cluster.draw_number(2);  // Half of the time, the whole cluster.
    for (size_t index = 0; index < cluster.workers.size(); ++index) {
      if (cluster.draw_number() < fraction) crash_for(cluster, index, duration);
    }
  } else if (kind < 9) {
    partition_for(cluster, duration);
  } else if (kind < 11 || worker == nullptr) {
    cluster.store.stall_end_time = cluster.now + duration;
  } else if (kind < 14) {
    worker->pause_end_time = cluster.now + duration;
  } else if (kind == 14) {
    worker->slowdown = 1 + cluster.draw_number(9);
  } else {
    worker->drain_worker();
    cluster.schedule_event(cluster.draw_number(), [=, &cluster] { crash_for(cluster, machine, duration); });
  }
}

void end_epochs_until(SimulatedCluster& cluster, Seconds end_time) {
  if (cluster.now > end_time) return;
  const size_t machine = cluster.draw_index(cluster.workers.size());
  const size_t kind = cluster.draw_index(16);
  if (kind == 0) {
    inject_random_fault(cluster);
  } else if (kind < 4 && cluster.workers[machine]) {
    cluster.workers[machine]->suspend_job();
  } else {
    cluster.crash_machine(machine, /*is_silent=*/false);
    cluster.schedule_event(cluster.draw_number(2), [&cluster, machine] { cluster.start_machine(machine); });
  }
  cluster.schedule_event(cluster.draw_number(6), [&cluster, end_time] { end_epochs_until(cluster, end_time); });
}

// Plans get no durability barrier, so a power loss of the store may remove the latest one.
void lose_plans_until(SimulatedCluster& cluster, Seconds end_time) {
  if (cluster.now > end_time) return;
  if (!cluster.store.plans.empty()) cluster.store.plans.erase(std::prev(cluster.store.plans.end()));
  cluster.schedule_event(cluster.draw_number(0.1), [&cluster, end_time] { lose_plans_until(cluster, end_time); });
}

}  // namespace

SimulationOptions create_random_options(uint64_t seed) {
  std::mt19937_64 random(~seed);
  const auto draw_up_to = [&random](uint32_t maximum) { return static_cast<uint32_t>(1 + random() % maximum); };
  SimulationOptions options{
      .seed = seed,
      .machine_count = draw_up_to(1U << draw_up_to(6)),
      .radix = 1 + draw_up_to(8),
      .window_tile_count = draw_up_to(12),
      .job = {.row_count = draw_up_to(4) == 1 ? draw_up_to(40) : uint64_t{draw_up_to(40'000)} * 1'000'003,
              .step_count = draw_up_to(6),
              .max_tile_count = draw_up_to(48),
              .group_count = draw_up_to(32)},
      .tile_seconds = 0.02 * draw_up_to(10),
      .replica_count = draw_up_to(4) == 1 ? draw_up_to(3) : 0};
  options.job.row_group_width = draw_up_to(2) == 1 ? 1 : draw_up_to(8);
  options.job.shard_setup_cost = draw_up_to(2) - 1;
  options.job.column_group_count = draw_up_to(32);
  options.stored_block_cost = draw_up_to(2) == 1 ? 1 : 0.25;
  options.block_capacity_bytes = draw_up_to(2) == 1 ? 0 : UINT64_MAX;
  return options;
}

bool run_with_random_faults(const SimulationOptions& options, bool loses_plans) {
  SimulatedCluster cluster(options);
  const auto machine_count = static_cast<double>(options.machine_count);
  const auto draw_probability = [&cluster](double limit) {
    return cluster.draw_number() < 0.5 ? 0 : cluster.draw_number(limit);
  };
  cluster.network = {.duplicate_probability = draw_probability(0.2),
                     .delay_probability = draw_probability(0.2 / machine_count),
                     .loss_probability = draw_probability(0.05 / machine_count / machine_count)};
  const Seconds fault_period = options.tile_seconds * options.job.step_count * options.job.max_tile_count;
  for (size_t fault_count = 1 + cluster.draw_index(12); fault_count > 0; --fault_count) {
    const Seconds time = cluster.draw_number(fault_count % 2 == 1 ? fault_period / 2 : fault_period + 10);
    cluster.schedule_event(time, [&cluster] { inject_random_fault(cluster); });
  }
  const Seconds repair_time = fault_period + 10 + kMaxFaultDuration;
  if (loses_plans) lose_plans_until(cluster, repair_time);
  cluster.schedule_event(repair_time, [&cluster] { cluster.network = {}; });
  const auto has_left_job = [](const std::shared_ptr<SimulatedWorker>& worker) {
    return !worker || worker->get_participant() == nullptr || !worker->get_participant()->get_state().is_member();
  };
  return cluster.run_until_outcome(repair_time + 10 * fault_period + kRecoveryTimeout) &&
         cluster.run_until([&] { return std::ranges::all_of(cluster.workers, has_left_job); }, kRecoveryTimeout);
}

SliceOutcome run_with_short_epochs(uint64_t seed) {
  constexpr Seconds kFaultPeriod = 80;
  SimulationOptions options = create_random_options(seed);
  options.machine_count = 1 + seed % 12;
  options.window_tile_count *= 1 + seed / 12 % 2 * 7;  // A slice then has several tiles.
  options.job.step_count = 3;
  options.job.max_tile_count = 1 + seed % 7;
  options.job.cached_share = seed % 5 == 0 ? 0.2 / static_cast<double>(options.machine_count) : 0;
  options.job.has_divergent_decisions = seed % 3 == 0;
  options.tile_seconds = 6;
  SimulatedCluster cluster(options);
  const auto machine_count = static_cast<double>(options.machine_count);
  cluster.network = {.duplicate_probability = cluster.draw_number(0.3),
                     .delay_probability = cluster.draw_number(0.1 / machine_count),
                     .loss_probability = cluster.draw_number(0.01 / machine_count / machine_count)};
  cluster.schedule_event(1, [&cluster] { end_epochs_until(cluster, kFaultPeriod); });
  cluster.schedule_event(kFaultPeriod + kMaxFaultDuration, [&cluster] { cluster.network = {}; });
  const Seconds job_seconds = options.tile_seconds * options.job.step_count * options.job.max_tile_count;
  const bool has_outcome = cluster.run_until_outcome(kFaultPeriod + 10 * job_seconds + kRecoveryTimeout);
  return {has_outcome, cluster.continued_tile_count};
}

DivergenceOutcome run_with_divergent_histories(uint64_t seed) {
  const size_t machine_count = 2 + seed % 11;
  SimulatedCluster cluster({.seed = seed,
                            .machine_count = machine_count,
                            .radix = 2,
                            .job = {.row_count = 40'000'000'000,
                                    .step_count = 24,
                                    .max_tile_count = 8,
                                    .group_count = 8,
                                    .has_divergent_decisions = true},
                            .tile_seconds = 0.5,
                            .started_machine_count = 1 + seed / 11 % (machine_count / 2)});
  for (size_t round = 0; round < 3; ++round) {
    cluster.run_until_outcome(1 + cluster.draw_number(8));
    std::vector<bool> is_isolated(machine_count);
    for (size_t machine = 0; machine < machine_count; ++machine) {
      const std::shared_ptr<SimulatedWorker>& worker = cluster.workers[machine];
      is_isolated[machine] = worker && worker->is_member();
      if (is_isolated[machine]) worker->has_store = false;
      cluster.start_machine(machine);
    }
    cluster.network.is_blocked = [is_isolated](size_t from, size_t to) { return is_isolated[from] != is_isolated[to]; };
    cluster.network.loses_announcements = cluster.draw_number() < 0.3;
    cluster.run_until_outcome(10 + cluster.draw_number(20));
    cluster.network = {};
    for (const auto& worker : cluster.workers) worker->has_store = true;
    if (cluster.draw_number() < 0.7) continue;
    for (size_t machine = 0; machine < machine_count; ++machine) crash_for(cluster, machine, 0.5);
  }
  return {cluster.run_until_outcome(kRecoveryTimeout), cluster.has_divergent_histories};
}

}  // namespace exactsplit
