#pragma once

#include "simulation/simulated_cluster.h"

namespace exactsplit {

// Returns a job and a cluster of 1 to 64 machines.
SimulationOptions create_random_options(uint64_t seed);

// Runs the job under random faults, repairs them all, and runs it to its end. Returns whether it has an outcome and
// every worker has left it. Throws as SimulatedCluster::run_until does.
bool run_with_random_faults(const SimulationOptions& options, bool loses_plans = false);

}  // namespace exactsplit
