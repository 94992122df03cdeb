#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/task_runner.h"
#include "common/worker_identity.h"

namespace exactsplit {

struct Inventory;
struct Job;
struct JobRecord;

// Builds, stores and loads inventories. Thread-safe. Methods block on files, peers and the store. They throw kRefused
// for invalid input, and kUnavailable if a retry may succeed.
class InventoryService {
 public:
  // Returns the digest of the job's pinned inventory, which is durable. If the job has none, pins input.inventory or
  // else an inventory of input.paths. All callers for one job get the same digest.
  std::string pin_inventory(const JobRecord& record, const Job& job, TaskRunner& task_runner);

  // Returns a stored inventory, relayed from `upstream` if it is given. Throws kRefused if the store lacks it.
  std::shared_ptr<const Inventory> load_inventory(const std::string& digest,
                                                  const std::optional<WorkerIdentity>& upstream);
};

}  // namespace exactsplit
