#include <unistd.h>

#include <future>

#include "common/release.h"
#include "input/cells/value_text.h"
#include "worker/api/access_rules.h"
#include "worker/api/handler.h"
#include "worker/api/store_copy.h"
#include "worker/job_store/store_check.h"
#include "worker/membership/data_directories.h"
#include "worker/membership/worker_directory.h"

namespace exactsplit {
namespace {

nlohmann::json describe_worker(const WorkerIdentity& identity) {
  return {{"address", identity.api_address},
          {"peer_address", identity.peer_address},
          {"incarnation", format_incarnation(identity.incarnation)}};
}

HttpResponse list_workers(ApiContext& context, const HttpRequest& request) {
  const std::chrono::milliseconds max_age(get_query_integer(request, {"max_age_ms", 0, 0, 60000}));
  // The call is deferred at the process's thread limit.
  std::future<std::string> store_copy;
  if (get_query_integer(request, {"with_store_copy", 0, 0, 1}) != 0)
    store_copy = std::async(std::launch::async | std::launch::deferred, fetch_store_copy, std::cref(context));
  nlohmann::json workers = nlohmann::json::array();
  for (const WorkerIdentity& identity : context.services.worker_directory.list_workers(max_age)) {
    workers.push_back(describe_worker(identity));
  }
  nlohmann::json response = {{"workers", workers}};
  if (store_copy.valid()) response[kStoreCopyParameter] = store_copy.get();
  return create_json_response(response);
}

HttpResponse describe_self(ApiContext& context, const HttpRequest& request) {
  nlohmann::json worker = describe_worker(context.options.identity);
  const std::string& data_directory = context.options.storage.data_directory.native();
  worker.update({{"pid", getpid()},
                 {"pool", context.pool_name},
                 {"release", get_release()},
                 {"thread_count", context.options.thread_count},
                 {"memory_limit", context.options.memory_limit},
                 {"data_directory", is_valid_utf8(data_directory) ? data_directory : ""},
                 {"has_stale_lease", context.services.worker_directory.has_stale_lease()},
                 {"active_job_count", context.engine.get_statistics().active_job_count}});
  if (!may_read_all(request)) worker.erase("active_job_count");
  return create_json_response(worker);
}

HttpResponse get_data_directories(ApiContext& context, const HttpRequest& /*request*/) {
  return create_json_response({{"data_directories", list_data_directories(context.services.store)}});
}

bool can_read_store(const ApiContext& context) {
  try {
    return is_cluster_registered(context.services.store, context.cluster_id);
  } catch (const Error&) {
    return false;
  }
}

HttpResponse check_health(ApiContext& context, const HttpRequest& request) {
  constexpr std::chrono::seconds kStoreLookupTimeout{5};
  // The route needs no token, so the messages name neither the worker nor the store.
  if (context.state != WorkerState::kServing) throw_unavailable("the worker is shutting down");
  const Error store_error(ErrorKind::kUnavailable, "the worker cannot use its store; its log has the cause");
  if (!context.services.worker_directory.has_fresh_lease()) throw Error(store_error);
  // An untrusted client must not cause store requests.
  if (request.is_trusted) {
    // The call is deferred at the process's thread limit.
    const auto lookup = std::make_shared<std::future<bool>>(
        std::async(std::launch::async | std::launch::deferred, can_read_store, std::cref(context)));
    if (lookup->wait_for(kStoreLookupTimeout) == std::future_status::timeout)
      return create_early_error_response(store_error, lookup);
    if (!lookup->get()) throw Error(store_error);
  }
  return create_json_response({{"status", "ok"}});
}

}  // namespace

void add_worker_routes(HttpServer& server, ApiContext& context) {
  server.add_route({"GET", "/v1/workers", bind_handler(context, list_workers)});
  server.add_route({"GET", "/v1/workers/self", bind_handler(context, describe_self)});
  server.add_route({"GET", "/v1/data-directories", bind_handler(context, get_data_directories)});
  server.add_route({"GET", "/healthz", bind_handler(context, check_health), /*max_body_size=*/0,
                    /*requires_token=*/false});
}

}  // namespace exactsplit
