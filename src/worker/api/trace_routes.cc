#include "worker/api/handler.h"
#include "worker/api/peer_responses.h"
#include "worker/api/request_memory.h"
#include "worker/job_store/job_store.h"
#include "worker/membership/worker_directory.h"
#include "worker/relay/peer_client.h"
#include "worker/runtime/not_found_error.h"
#include "worker/tasks/timeline.h"

namespace exactsplit {
namespace {

const std::string kEventsRoutePrefix = "/internal/trace/";
constexpr uint64_t kMaxEventCount = 400'000;
constexpr uint64_t kMaxWorkerEventCount = 20'000;
constexpr uint64_t kMaxEventBytes = 128;
// A trace takes at most this fraction of --memory-limit.
constexpr uint64_t kMemoryDivisor = 16;

HttpResponse get_own_events(ApiContext& context, const HttpRequest& request) {
  Timeline timeline = context.engine.get_timeline(request.path_parameters.at("job_id"),
                                                  get_query_integer(request, {"record_checksum", 0, 0, UINT64_MAX}));
  if (timeline.steps.empty()) return {};
  const auto origin_time = static_cast<double>(get_query_integer(request, {"origin_ms", 0, 0, INT64_MAX})) / 1000;
  return {.body = format_trace_events(
              std::move(timeline), get_query_integer(request, {"event_count", 0, 0, kMaxWorkerEventCount}), origin_time,
              get_query_integer(request, {"process_id", 1, 1, UINT32_MAX}), context.options.identity.api_address)};
}

HttpResponse get_trace(ApiContext& context, const HttpRequest& request) {
  const std::string& job_id = request.path_parameters.at("job_id");
  const auto record = context.services.job_store.load_or_restore_record(job_id, RecordContent::kWithoutDocuments);
  if (!record) throw NotFoundError(fmt::format("cannot find job_id={} in the store", job_id));
  // Workers outside the last plan may have been in an earlier one.
  std::vector<WorkerIdentity> workers = context.engine.load_members(*record);
  const uint64_t event_count = std::min(kMaxEventCount, context.options.memory_limit / kMemoryDivisor / kMaxEventBytes);
  for (const WorkerIdentity& worker : context.services.worker_directory.list_workers({})) {
    if (std::ranges::count(workers, worker.api_address, &WorkerIdentity::api_address) == 0) workers.push_back(worker);
  }
  const uint64_t worker_event_count = std::min(kMaxWorkerEventCount, event_count / std::max<size_t>(1, workers.size()));
  const uint64_t size_bytes = workers.size() * worker_event_count * kMaxEventBytes;
  HttpResponse response{.body = R"({"traceEvents":[)", .reservation = reserve_request_memory(context, size_bytes)};
  response.body.reserve(size_bytes);
  const auto fetch_events = [&](size_t index) {
    return context.peer_client.send_request(workers[index],
                                            {.path = kEventsRoutePrefix + job_id,
                                             .query = {{"origin_ms", std::to_string(record->submission_time_ms)},
                                                       {"record_checksum", std::to_string(record->checksum)},
                                                       {"event_count", std::to_string(worker_event_count)},
                                                       {"process_id", std::to_string(index + 1)}}});
  };
  nlohmann::json unreachable_workers = nlohmann::json::array();
  const auto append_events = [&](const Bytes& events) { response.body += events; };
  for (const size_t index :
       collect_responses(workers.size(), context.options.memory_limit, fetch_events, append_events))
    unreachable_workers.push_back(workers[index].api_address);
  if (response.body.ends_with(',')) response.body.pop_back();
  response.body +=
      fmt::format(R"(],"otherData":{}}})", nlohmann::json{{"job_id", job_id},
                                                          {"submission_time_ms", record->submission_time_ms},
                                                          {"unreachable_workers", unreachable_workers}}
                                               .dump());
  return response;
}

}  // namespace

void add_trace_routes(HttpServer& server, ApiContext& context) {
  server.add_route({"GET", "/v1/jobs/:job_id/trace", bind_handler(context, get_trace)});
  server.add_route({"GET", kEventsRoutePrefix + ":job_id", bind_handler(context, get_own_events)});
}

}  // namespace exactsplit
