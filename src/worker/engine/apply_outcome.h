#pragma once

#include <functional>
#include <string>

#include "worker/job_store/job_record.h"

namespace exactsplit {

class JobStore;
class Store;

// Returns the digest of an inventory of the current input of `job_document`.
using InventoryBuilder = std::function<std::string(const nlohmann::json& job_document)>;

// Returns the outcome to save instead of `outcome`. Call it before saving any outcome. They differ only if an apply job
// is about to end without success and already has a decision at its commit point: after a commit, this writes _SUCCESS
// and returns success. Blocks. Throws kUnavailable if the store, or after a commit the output, is unavailable.
// Calls `build_inventory` only to compare a job that has no pin with the _SUCCESS of an earlier release.
// Set `requires_output` if a restore may have removed the commit. An unavailable output then throws without one too.
Outcome resolve_outcome(Store& store, JobStore& job_store, const JobRecord& record, Outcome outcome,
                        const InventoryBuilder& build_inventory, bool requires_output = false);

}  // namespace exactsplit
