#include "worker/api/replication_routes.h"

#include "common/canonical_json.h"
#include "common/hash.h"
#include "model/job.h"
#include "model/json_field.h"
#include "worker/api/access_rules.h"
#include "worker/api/handler.h"
#include "worker/api/request_memory.h"
#include "worker/job_store/job_record.h"
#include "worker/replication/holder_routes.h"

namespace exactsplit {
namespace {

constexpr uint64_t kMaxCopyCount = 1000;
constexpr std::chrono::milliseconds kWaitTime{500};

// The request's token becomes an owner of the result, so it may cite only an inventory that it could use in a job.
void authorize_cited_inventory(ApiContext& context, const HttpRequest& request, nlohmann::json job_document) {
  if (!parse_job(job_document).input.inventory) return;
  job_document.erase("manifest");
  JobRecord record{.kind = "freeze", .job_document = std::move(job_document)};
  authorize_submission(context, request, record);
}

HttpResponse poll_replication(Replicator& replicator, ApiContext& context, const HttpRequest& request) {
  check_serving(context);
  const nlohmann::json document = parse_strict_json(request.body, "request");
  const JsonField root(document, "request");
  root.check_keys({"job", "copy_count", "request_id"});
  authorize_cited_inventory(context, request, root.get_member("job").get_json());
  const nlohmann::json status =
      replicator.poll_replication(authorize_inventory(request, root.get_member("job").get_json()),
                                  root.get_member("copy_count").get_integer(1, kMaxCopyCount),
                                  compute_sha256(root.get_member("request_id").get_string()), kWaitTime);
  if (status.contains("digest"))
    add_request_owner(context, request, "inventories/" + status.at("digest").get<std::string>());
  return create_json_response(status);
}

}  // namespace

std::unique_ptr<Replicator> add_replication_routes(HttpServer& server, ApiContext& context, uint32_t reduction_radix) {
  const auto create_memory = [&context] { return create_file_list_memory(context); };
  add_holder_routes(server, context.peer_client, context.options.storage, create_memory);
  auto replicator = std::make_unique<Replicator>(InspectionPool(context.services.worker_directory, context.peer_client),
                                                 context.services.inventory_service,
                                                 std::bind_front(build_requested_inventory, std::ref(context)),
                                                 create_memory, compute_max_request_bytes(context), reduction_radix);
  server.add_route(
      {"POST", "/v1/replications", bind_handler(context, std::bind_front(poll_replication, std::ref(*replicator)))});
  return replicator;
}

}  // namespace exactsplit
