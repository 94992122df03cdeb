#pragma once

#include <chrono>
#include <nlohmann/json.hpp>

#include "worker/api/routes.h"
#include "worker/job_store/job_record.h"

namespace exactsplit {

// Throws NotFoundError if `outcome` is a tombstone, as all functions below that show an outcome do.
void refuse_removed_job(const std::string& job_id, const Outcome* outcome);

// Returns the status document of docs/api.md without `progress`. `outcome` is null for an unfinished job.
nlohmann::json describe_job(const JobRecord& record, const Outcome* outcome);

// Returns the status document with `progress`, which is absent if no reachable worker runs the job.
nlohmann::json describe_unfinished_job(const JobRecord& record, const std::optional<JobProgress>& progress);

// Returns the status document without waiting.
nlohmann::json describe_current_state(ApiContext& context, const JobRecord& record);

// Returns the status document as soon as the job's outcome is durable, or with the job's progress after `timeout`.
// The timeout ends within a second of `is_client_closed`. A worker that does not run the job asks one that does.
nlohmann::json wait_for_status(ApiContext& context, const JobRecord& record, std::chrono::milliseconds timeout,
                               const std::function<bool()>& is_client_closed);

// Adds the internal route on which wait_for_status asks another worker.
void add_progress_route(HttpServer& server, ApiContext& context);

}  // namespace exactsplit
