#pragma once

#include "simulation/simulated_cluster.h"

namespace exactsplit {

// Returns a job and a cluster of 1 to 64 machines.
SimulationOptions create_random_options(uint64_t seed);

// Runs the job under random faults, repairs them all, and runs it to its end. Returns whether it has an outcome and
// every worker has left it. Throws as SimulatedCluster::run_until does.
bool run_with_random_faults(const SimulationOptions& options, bool loses_plans = false);

struct SliceOutcome {
  bool has_outcome = false;
  size_t continued_tile_count = 0;  // As in SimulatedCluster.
};

// Runs a job whose few tiles outlast its epochs. Workers keep being killed, suspended, paused and cut off, and messages
// are duplicated, delayed and lost. Then the faults end.
SliceOutcome run_with_short_epochs(uint64_t seed);

struct DivergenceOutcome {
  bool has_outcome = false;
  bool has_divergent_histories = false;
};

// Runs a job with ModelJob::has_divergent_decisions. Repeatedly, the members lose their network and their leases, and
// continue their epoch while other workers take the job over. Then they meet again, or all machines restart.
DivergenceOutcome run_with_divergent_histories(uint64_t seed);

}  // namespace exactsplit
