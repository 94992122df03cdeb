
#include "common/io_task_runner.h"
#include "common/reading_scope.h"
#include "common/release.h"
#include "model/json_field.h"
#include "worker/api/access_rules.h"
#include "worker/api/handler.h"
#include "worker/api/replication_routes.h"
#include "worker/api/request_memory.h"
#include "worker/api/submitted_listing.h"
#include "worker/engine/crash_history.h"
#include "worker/engine/recovery_store.h"
#include "worker/inventory/inventory_service.h"
#include "worker/job_store/job_record.h"
#include "worker/membership/worker_directory.h"

namespace exactsplit {
namespace {

CrashingVersions load_crashing_versions(ApiContext& context, const std::string& crash_id) {
  std::vector<wire::CrashRecord> crashes = RecoveryStore(context.services.store, crash_id).load_crashes();
  std::erase_if(crashes, [](const wire::CrashRecord& crash) {
    const std::chrono::milliseconds age(get_unix_time_ms() - crash.crash_time_ms());
    return crash.file_version().empty() || std::chrono::abs(age) > kRequestCrashRetention;
  });
  if (crashes.size() < 2) return {};
  return find_crashing_versions(crashes, context.services.worker_directory.list_workers({}));
}

nlohmann::json build_inventory_summary(ApiContext& context, const nlohmann::json& job_document,
                                       uint64_t request_bytes) {
  FileListMemory memory = create_file_list_memory(context, request_bytes);
  const std::shared_ptr<const Inventory> inventory = build_requested_inventory(context, job_document, memory);
  return {{"digest", inventory->digest}, {"file_count", inventory->files.size()}, {"row_count", inventory->row_count}};
}

HttpResponse create_inventory(ApiContext& context, const HttpRequest& request) {
  check_serving(context);
  const nlohmann::json document = parse_strict_json(request.body, "request");
  const JsonField root(document, "request");
  root.check_keys({"job"});
  const auto job =
      std::make_shared<const nlohmann::json>(authorize_inventory(request, root.get_member("job").get_json()));
  const auto summary = std::make_shared<nlohmann::json>();
  try {
    run_unless_blocked(context, parse_job(*job).input,
                       [&context, job, summary, request_bytes = estimate_request_memory(request.body)] {
                         *summary = build_inventory_summary(context, *job, request_bytes);
                       });
  } catch (const BlockedInputError& error) {
    return create_early_error_response(error, error.blocked_call);
  }
  add_request_owner(context, request, "inventories/" + summary->at("digest").get<std::string>());
  return create_json_response(*summary);
}

HttpResponse store_listing(ApiContext& context, const HttpRequest& request) {
  check_serving(context);
  // The decoded listing, and the store's copy.
  RequestMemory memory(context, request.body.size());
  memory.add_bytes(2 * request.body.size());
  return create_json_response({{"digest", context.services.inventory_service.store_listing(request.body)}});
}

HttpResponse get_inventory(ApiContext& context, const HttpRequest& request) {
  const std::string& digest = request.path_parameters.at("digest");
  const std::shared_ptr<FileListMemory> memory(new FileListMemory(create_file_list_memory(context)));
  HttpResponse response{.reservation = memory};
  memory->run_attempts(kHttpMemoryTimeout, [&] {
    const auto inventory = context.services.inventory_service.load_inventory(digest, std::nullopt, *memory);
    memory->reserve_bytes(estimate_file_list_memory(inventory->files));
    response.body = encode_inventory(*inventory);
  });
  return response;
}

}  // namespace

void run_inventory_attempts(ApiContext& context, const nlohmann::json& job_document, FileListMemory& memory,
                            const std::function<void(TaskRunner&)>& attempt) {
  // The requests for the same paths share their crash records, as the attempts of one job do.
  const std::string crash_id =
      create_job_id(nlohmann::json::array({get_release(), parse_job(job_document).input.paths}).dump());
  const CrashingVersions crashing_versions = load_crashing_versions(context, crash_id);
  const ReadingScope scope(crash_id, {}, /*record_checksum=*/0, {}, &crashing_versions);
  IoTaskRunner task_runner(std::max<size_t>(IoTaskRunner::kDefaultThreadCount, context.options.thread_count));
  memory.run_attempts(kHttpMemoryTimeout, [&] { attempt(task_runner); });
}

std::shared_ptr<const Inventory> build_requested_inventory(ApiContext& context, const nlohmann::json& job_document,
                                                           FileListMemory& memory) {
  std::shared_ptr<const Inventory> inventory;
  run_inventory_attempts(context, job_document, memory, [&](TaskRunner& task_runner) {
    inventory = context.services.inventory_service.create_viewed_inventory(job_document, task_runner, memory);
  });
  return inventory;
}

void add_inventory_routes(HttpServer& server, ApiContext& context) {
  server.add_route({"POST", "/v1/listings", bind_handler(context, store_listing, /*body_copy_count=*/std::nullopt),
                    compute_max_request_bytes(context)});
  server.add_route({"POST", "/v1/inventories", bind_handler(context, create_inventory)});
  server.add_route({"GET", "/v1/inventories/:digest", bind_handler(context, get_inventory)});
}

}  // namespace exactsplit
