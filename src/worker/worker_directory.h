#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "common/worker_identity.h"

namespace exactsplit {

class Store;

// Keeps this worker's lease in the store and lists the workers of its pool whose leases are fresh. A background thread
// renews the lease, through store outages too, and removes expired leases. Thread-safe.
class WorkerDirectory {
 public:
  // `store` must outlive the directory.
  WorkerDirectory(Store& store, const std::string& pool_id, WorkerIdentity identity);
  // Calls release_lease.
  ~WorkerDirectory();

  // Writes the lease and starts renewing it. Throws kUnavailable.
  void acquire_lease();

  // Stops renewing the lease and removes it, so that no new plan includes this worker.
  void release_lease();

  // Returns the live workers in order of api_address, from a listing that began at most `max_age` before the call.
  // Includes this worker while it holds its lease. Concurrent calls share a listing, which is expensive in a large
  // cluster: idle callers should scale `max_age` with get_worker_count(). Throws kUnavailable.
  std::vector<WorkerIdentity> list_workers(std::chrono::milliseconds max_age);

  // Returns the number of workers in the last listing, at least 1. Does not block.
  [[nodiscard]] size_t get_worker_count() const;

  // Excludes a terminated incarnation from all later results and removes its lease in the background. Does not block.
  void remove_lease(const WorkerIdentity& identity);
};

}  // namespace exactsplit
