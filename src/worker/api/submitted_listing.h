#pragma once

#include <functional>
#include <memory>

#include "common/error.h"
#include "common/task_runner.h"
#include "input/inventory/file_list_memory.h"
#include "model/job.h"
#include "worker/api/routes.h"
#include "worker/job_store/job_record.h"

namespace exactsplit {

// A system call of this worker on the job's paths is blocked. The destructor of `blocked_call` waits for it.
struct BlockedInputError : Error {
  BlockedInputError(const Error& error, std::shared_ptr<void> call) : Error(error), blocked_call(std::move(call)) {}

  std::shared_ptr<void> blocked_call;
};

// Calls `function` on another thread. Throws BlockedInputError if that blocks on a path of `input`, so `function` must
// own what it refers to.
void run_unless_blocked(ApiContext& context, const JobInput& input, std::function<void()> function);

// Sets record.listing if the job's inventory depends on plain paths: to the query parameter `listing` of `request`, or
// else to this worker's own listing. Either is then durable with the record. If this worker refuses to list the paths,
// it sets record.listing_refusal, which becomes the job's outcome.
void attach_listing(ApiContext& context, const HttpRequest& request, JobRecord& record);

// Sets record.table_commit if the job reads the current state of a table on S3. Throws kUnavailable
// during an outage of S3, after which the commit at the submission could not be found.
void attach_table_commit(ApiContext& context, JobRecord& record);

// Runs `attempt`, which builds an inventory for an HTTP request, with that request's memory and crash records.
void run_inventory_attempts(ApiContext& context, const nlohmann::json& job_document, FileListMemory& memory,
                            const std::function<void(TaskRunner&)>& attempt);

// Pins the job's inventory if record.listing is of a table, so that a queued job survives the removal of old metadata.
// The pin's key has `record_checksum`, so it has no effect unless `record` is stored, which also confirms it. Returns
// false if it pins nothing, also after an error: the job then resolves the listed commit. Throws BlockedInputError.
bool pin_table_snapshot(ApiContext& context, const JobRecord& record, uint64_t record_checksum);

}  // namespace exactsplit
