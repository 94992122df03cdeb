#include "simulation/guessed_job.h"

#include "simulation/simulated_worker.h"

namespace exactsplit {
namespace {

constexpr uint32_t kShortStepCount = 7;
constexpr Seconds kPassStartTime = 4.8;

void vary_speed(SimulatedCluster& cluster, size_t machine) {
  cluster.workers[machine]->slowdown = 0.7 + 1.8 * std::pow(cluster.draw_number(), 4);
  cluster.schedule_event(cluster.draw_number(20), [&cluster, machine] { vary_speed(cluster, machine); });
}

// Starts another worker a second after this one has left the job.
void restart_when_drained(SimulatedCluster& cluster, size_t machine) {
  if (cluster.workers[machine]->get_participant() != nullptr) {
    return cluster.schedule_event(0.1, [&cluster, machine] { restart_when_drained(cluster, machine); });
  }
  cluster.crash_machine(machine, /*is_silent=*/false);
  cluster.schedule_event(1, [&cluster, machine] { cluster.start_machine(machine); });
}

}  // namespace

SimulationOptions create_guessed_job_options(size_t machine_count) {
  return {.machine_count = machine_count,
          .window_tile_count = 75,
          .job = {.row_count = 4'000'000'000,
                  .step_count = kShortStepCount + 1,
                  .min_tile_count = 1000,
                  .max_tile_count = 1000,
                  .group_count = 1000,
                  .row_group_width = 8,
                  .shard_setup_cost = 30,
                  .short_step_count = kShortStepCount},
          .tile_seconds = 0.02,
          .shards_per_machine = 4,
          .merge_seconds = 0.004,
          .table_seconds = 0.012};
}

void vary_speeds(SimulatedCluster& cluster) {
  for (size_t machine = 0; machine < cluster.workers.size(); ++machine) vary_speed(cluster, machine);
}

void schedule_rolling_restart(SimulatedCluster& cluster) {
  for (size_t machine = 0; machine < cluster.workers.size(); ++machine) {
    cluster.schedule_event(kPassStartTime + static_cast<double>(machine), [&cluster, machine] {
      cluster.workers[machine]->drain_worker();
      restart_when_drained(cluster, machine);
    });
  }
}

}  // namespace exactsplit
