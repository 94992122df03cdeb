#pragma once

#include "worker/engine/job_engine.h"
#include "worker/process/worker.h"

namespace exactsplit {

// Throws kRefused for an invalid value of an option that `cluster up` passes to its workers.
void check_resource_options(const WorkerOptions& options);

// Fills in the defaults of `options`, sets the process's disk reserve, and creates a new incarnation's identity from
// the bound ports. Throws kRefused for an invalid option.
EngineOptions resolve_options(const WorkerOptions& options, const std::string& cluster_id, Store& store,
                              uint16_t api_port, uint16_t peer_port);

}  // namespace exactsplit
