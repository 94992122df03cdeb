#pragma once

#include "simulation/simulated_cluster.h"

namespace exactsplit {

// Returns the steps and costs of a guessed job at full size: seven steps of 0.3 s, and a pass of 30 s in row groups.
SimulationOptions create_guessed_job_options(size_t machine_count = 25);

// From now on, each machine's speed changes by up to 3.5x every few seconds.
void vary_speeds(SimulatedCluster& cluster);

// From the start of the pass, drains one worker each second, whether or not the earlier ones have returned.
void schedule_rolling_restart(SimulatedCluster& cluster);

}  // namespace exactsplit
