#pragma once

#include <set>
#include <vector>

#include "protocol/wire.h"

namespace exactsplit {

// What the crashes of a job's readers show about its rows and its workers.
struct CrashHistory {
  // Crashed the readers of two machines, two concurrent readers of a pool's only machine, or any three.
  RangeSet refused_rows;
  // Crashed two other readers of one machine, which may be at fault itself.
  RangeSet crashing_rows;
  // The workers of such machines, or else, if the pool has no others, those at the crashed readers' addresses.
  std::set<Incarnation> suspected_readers;
};

// A machine is the host of a worker's address. Each record that names no address counts as another machine.
CrashHistory assess_crashes(const std::vector<wire::CrashRecord>& crashes, const std::vector<WorkerIdentity>& workers);

}  // namespace exactsplit
