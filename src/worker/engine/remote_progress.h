#pragma once

#include <chrono>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "worker/engine/job_engine.h"

namespace exactsplit {

// Followed by a job id. The response is a JobProgress, or null if the worker does not run the job.
inline const std::string kProgressRoutePrefix = "/internal/progress/";

nlohmann::json encode_progress(const JobProgress& progress);

// Returns the job's progress on `worker`, which first waits up to `wait_time` for the job's end. Returns nothing if
// that worker neither plans nor runs the job. Throws as PeerClient does, and kUnavailable for a malformed response.
std::optional<JobProgress> fetch_job_progress(const PeerClient& peer_client, const WorkerIdentity& worker,
                                              const std::string& job_id, std::chrono::milliseconds wait_time = {});

}  // namespace exactsplit
