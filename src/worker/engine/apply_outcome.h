#pragma once

#include <functional>
#include <memory>
#include <string>

#include "input/io/input_storage.h"
#include "worker/job_store/job_record.h"

namespace exactsplit {

class JobStore;
class Store;

// Returns the digest of an inventory of the current input of `job_document`.
using InventoryBuilder = std::function<std::string(const nlohmann::json& job_document)>;
// Returns the job's record, with a reservation of its memory. It has the policy unless the worker cannot hold that.
using RecordLoader = std::function<std::shared_ptr<const JobRecord>()>;

// Returns the outcome to save instead of `outcome`. Call it before saving any outcome. They differ only if an apply job
// is about to end without success and already has a decision at its commit point: after a commit, this writes _SUCCESS
// and returns success. Blocks. Throws kUnavailable if the store, or after a commit the output, is unavailable.
// Calls `load_record` only to compare the job with the _SUCCESS of an earlier release, and `build_inventory` only if
// that job has no pin.
// Set `requires_output` if a restore may have removed the commit. An unavailable output then throws without one too.
Outcome resolve_outcome(Store& store, const InputStorage& storage, JobStore& job_store, const JobRecord& record,
                        Outcome outcome, const RecordLoader& load_record, const InventoryBuilder& build_inventory,
                        bool requires_output = false);

// Call it before pinning `inventory_digest`. Throws kUnavailable if `record` is an apply job of release 0.4.1 or
// earlier that may have completed its output on another inventory. With that pin, it would be refused beside its
// _SUCCESS. Blocks.
void check_legacy_inventory(Store& store, const InputStorage& storage, JobStore& job_store,
                            const std::shared_ptr<const JobRecord>& record, const std::string& inventory_digest);

}  // namespace exactsplit
