#include "worker/engine/remote_progress.h"

#include <nlohmann/json.hpp>

#include "common/error_json.h"
#include "worker/relay/peer_client.h"

namespace exactsplit {

// Workers up to release 0.5.0 send neither queue_position nor seconds_left.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(JobProgress, state, phase, detail, cause, fraction, step_index,
                                                finished_tile_count, tile_count, activity_count, epoch, worker_count,
                                                row_count, queue_position, seconds_left)

nlohmann::json encode_progress(const JobProgress& progress) { return progress; }

std::optional<JobProgress> fetch_job_progress(const PeerClient& peer_client, const WorkerIdentity& worker,
                                              const std::string& job_id, std::chrono::milliseconds wait_time) {
  const Bytes body = peer_client.send_request(
      worker, {.path = kProgressRoutePrefix + job_id, .query = {{"wait_ms", std::to_string(wait_time.count())}}},
      wait_time);
  try {
    const auto document = nlohmann::json::parse(body);
    return document.is_null() ? std::nullopt : std::optional(document.get<JobProgress>());
  } catch (const nlohmann::json::exception& error) {
    throw_unavailable("cannot decode the progress from worker={}: {}", worker.api_address, error.what());
  }
}

}  // namespace exactsplit
