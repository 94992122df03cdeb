#include "worker/api/submission_forwarding.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/error.h"
#include "common/io_task_runner.h"
#include "net/http/http_client.h"
#include "worker/api/access_rules.h"
#include "worker/api/store_copy.h"
#include "worker/membership/worker_directory.h"
#include "worker/relay/peer_client.h"
#include "worker/runtime/log.h"

namespace exactsplit {
namespace {

// Returns nothing if `worker` is unreachable, or if another incarnation has its address.
std::optional<uint64_t> fetch_memory_limit(const ApiContext& context, const WorkerIdentity& worker) {
  try {
    const auto document = nlohmann::json::parse(context.peer_client.send_request(worker, {.path = "/v1/workers/self"}));
    if (document.at("incarnation") == format_incarnation(worker.incarnation))
      return document.value("memory_limit", uint64_t{0});
  } catch (const std::exception& error) {
    log_debug({}, "cannot get the memory limit of worker={}: {}", worker.api_address, error.what());
  }
  return std::nullopt;
}

}  // namespace

std::optional<HttpResponse> forward_submission(const ApiContext& context, const HttpRequest& request) {
  std::vector<WorkerIdentity> workers = context.services.worker_directory.list_workers({});
  std::erase(workers, context.options.identity);
  if (workers.empty()) return std::nullopt;
  std::vector<std::optional<uint64_t>> memory_limits(workers.size());
  IoTaskRunner().run_parallel(
      workers.size(), [&](size_t index) { memory_limits[index] = fetch_memory_limit(context, workers[index]); });
  const auto [min_limit, max_limit] = std::ranges::minmax_element(memory_limits);
  if (*max_limit > context.options.memory_limit) {
    const auto user_token = request.token_holder ? std::optional(request.token_holder->secret) : std::nullopt;
    HttpRequest forwarded_request = request;
    forwarded_request.query[kStoreCopyParameter] = fetch_store_copy(context);
    return context.peer_client.forward_request(workers[max_limit - memory_limits.begin()], forwarded_request,
                                               HttpClient::kDefaultTimeout, user_token);
  }
  if (*min_limit) return std::nullopt;
  throw_unavailable(
      "cannot submit the job: it exceeds this worker's --memory-limit, and worker={}, which may have a greater one, is "
      "unreachable; retry later",
      workers[min_limit - memory_limits.begin()].api_address);
}

}  // namespace exactsplit
