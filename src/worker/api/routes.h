#pragma once

#include <atomic>
#include <future>
#include <map>
#include <mutex>

#include "net/http/http_server.h"
#include "worker/access/denial_quota.h"
#include "worker/access/token_registry.h"
#include "worker/engine/job_engine.h"

namespace exactsplit {

class PeerClient;

enum class WorkerState { kServing, kDraining, kStopping };

// What the handlers use. It and the referenced objects must outlive the serving of requests.
struct ApiContext {
  const EngineOptions& options;
  std::string cluster_id;
  std::string pool_name;
  std::string store_uri;
  EngineServices services;
  JobEngine& engine;
  const PeerClient& peer_client;
  std::atomic<WorkerState> state = WorkerState::kServing;
  std::atomic<uint64_t> accepted_job_count = 0;
  std::mutex policy_search_mutex;
  std::map<std::string, std::shared_future<void>> policy_searches;  // Those that are running, by their query.
  TokenRegistry token_registry{services.store, cluster_id};
  DenialQuota denial_quota;
};

// Each adds one group of the routes in docs/api.md.
void add_job_routes(HttpServer& server, ApiContext& context);
void add_trace_routes(HttpServer& server, ApiContext& context);
void add_manifest_routes(HttpServer& server, ApiContext& context);
void add_inventory_routes(HttpServer& server, ApiContext& context);
void add_prepared_routes(HttpServer& server, ApiContext& context);
void add_worker_routes(HttpServer& server, ApiContext& context);
void add_user_routes(HttpServer& server, ApiContext& context);  // Also sets the server's authorizer.
void add_gc_route(HttpServer& server, ApiContext& context);
void add_metrics_route(HttpServer& server, ApiContext& context);

// Stores a cancellation with the message `reason` unless the job has an outcome, and stops the job. The audit log names
// `token_name`.
void cancel_job(ApiContext& context, const std::string& job_id, const std::string& reason,
                const std::string& token_name = "");

}  // namespace exactsplit
