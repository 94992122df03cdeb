#pragma once

#include "worker/job_store/job_record.h"

namespace exactsplit {

class JobStore;
class Store;

// Returns the outcome to save instead of `outcome`. Call it before saving any outcome. They differ only if an apply job
// is about to end without success and already has a decision at its commit point: after a commit, this writes _SUCCESS
// and returns success. Blocks. Throws kUnavailable if the store, or after a commit the output, is unavailable.
Outcome resolve_outcome(Store& store, JobStore& job_store, const JobRecord& record, Outcome outcome);

}  // namespace exactsplit
