#include "worker/api/unconfirmed_status.h"

#include <fmt/format.h>

#include <chrono>
#include <future>
#include <mutex>
#include <utility>
#include <vector>

#include "common/io_task_runner.h"
#include "worker/api/handler.h"
#include "worker/api/job_status.h"
#include "worker/membership/worker_directory.h"
#include "worker/relay/peer_client.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

using Clock = std::chrono::steady_clock;

const std::string kRoutePrefix = "/internal/status/";
// Together below the 3 s after which a client tries another worker.
constexpr std::chrono::milliseconds kStoreTimeout{1500};
constexpr std::chrono::milliseconds kPeerSearchTimeout{1000};

// Returns null unless this worker runs the job.
nlohmann::json find_local_status(ApiContext& context, const std::string& job_id) {
  const std::optional<JobProgress> progress = context.engine.get_progress(job_id);
  return progress && progress->record ? describe_unfinished_job(*progress->record, progress) : nlohmann::json();
}

// The job's plan is in the store, so any known worker may be a member.
nlohmann::json find_status(ApiContext& context, const std::string& job_id) {
  nlohmann::json status = find_local_status(context, job_id);
  if (!status.is_null() || !is_job_id(job_id)) return status;
  const std::vector<WorkerIdentity> peers = context.services.worker_directory.list_known_peers();
  const Clock::time_point deadline = Clock::now() + kPeerSearchTimeout;
  const PeerClient peer_client = context.peer_client.limit_timeout(kPeerSearchTimeout);
  std::mutex mutex;
  IoTaskRunner().run_parallel(peers.size(), [&](size_t index) {
    if (const std::scoped_lock lock(mutex); !status.is_null() || Clock::now() > deadline) return;
    try {
      auto reply = nlohmann::json::parse(peer_client.send_request(peers[index], {.path = kRoutePrefix + job_id}));
      if (const std::scoped_lock lock(mutex); status.is_null()) status = std::move(reply);
    } catch (const std::exception& error) {
      log_debug(job_id, "cannot get the status from worker={}: {}", peers[index].api_address, error.what());
    }
  });
  return status;
}

HttpResponse get_local_status(ApiContext& context, const HttpRequest& request) {
  return create_json_response(find_local_status(context, request.path_parameters.at("job_id")));
}

}  // namespace

HttpResponse create_status_response(ApiContext& context, const std::string& job_id,
                                    std::function<nlohmann::json()> load_status) {
  // The call is deferred at the process's thread limit.
  const auto stored_status = std::make_shared<std::future<nlohmann::json>>(
      std::async(std::launch::async | std::launch::deferred, std::move(load_status)));
  if (stored_status->wait_for(kStoreTimeout) == std::future_status::timeout) {
    if (nlohmann::json status = find_status(context, job_id); !status.is_null()) {
      status["store_error"] = fmt::format("the store has not answered for {} ms", kStoreTimeout.count());
      return create_early_response(create_json_response(status), stored_status);
    }
  }
  try {
    return create_json_response(stored_status->get());
  } catch (const Error& error) {
    if (error.get_kind() != ErrorKind::kUnavailable) throw;
    nlohmann::json status = find_status(context, job_id);
    if (status.is_null()) throw;
    status["store_error"] = error.what();
    return create_json_response(status);
  }
}

void add_unconfirmed_status_route(HttpServer& server, ApiContext& context) {
  server.add_route({"GET", kRoutePrefix + ":job_id", bind_handler(context, get_local_status)});
}

}  // namespace exactsplit
