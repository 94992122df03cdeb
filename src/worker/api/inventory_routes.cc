#include <future>

#include "common/io_task_runner.h"
#include "model/json_field.h"
#include "worker/api/file_inspector.h"
#include "worker/api/handler.h"
#include "worker/api/inventory_service.h"
#include "worker/api/request_memory.h"

namespace exactsplit {
namespace {

constexpr std::chrono::milliseconds kBlockedInputCheckInterval{250};

HttpResponse build_inventory_response(ApiContext& context, const nlohmann::json& job_document) {
  IoTaskRunner task_runner(std::max<size_t>(IoTaskRunner::kDefaultThreadCount, context.options.thread_count));
  FileListMemory memory = create_file_list_memory(context);
  std::shared_ptr<const Inventory> inventory;
  memory.run_attempts(kHttpMemoryTimeout, [&] {
    inventory = context.services.inventory_service.create_inventory(job_document, task_runner, memory);
  });
  return create_json_response(
      {{"digest", inventory->digest}, {"file_count", inventory->files.size()}, {"row_count", inventory->row_count}});
}

HttpResponse create_inventory(ApiContext& context, const HttpRequest& request) {
  check_serving(context);
  const auto document = std::make_shared<const nlohmann::json>(parse_strict_json(request.body, "request"));
  const JsonField root(*document, "request");
  root.check_keys({"job"});
  const nlohmann::json& job_document = root.get_member("job").get_json();
  // The call is deferred at the process's thread limit.
  const auto result = std::make_shared<std::future<HttpResponse>>(
      std::async(std::launch::async | std::launch::deferred,
                 [&context, document] { return build_inventory_response(context, document->at("job")); }));
  while (result->wait_for(kBlockedInputCheckInterval) == std::future_status::timeout) {
    const auto error = context.services.inventory_service.get_file_inspector().find_blocked_job_error(job_document);
    if (!error) continue;
    HttpResponse response = create_error_response(get_error_status(error->get_kind()), error->what());
    // The destructor of `result` blocks. The server destroys read_chunk on a handler thread, after the last chunk.
    response.read_chunk = [result, body = std::optional(std::move(response.body))]() mutable {
      return std::exchange(body, std::nullopt);
    };
    return response;
  }
  return result->get();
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

void add_inventory_routes(HttpServer& server, ApiContext& context) {
  server.add_route({"POST", "/v1/inventories", bind_handler(context, create_inventory)});
  server.add_route({"GET", "/v1/inventories/:digest", bind_handler(context, get_inventory)});
}

}  // namespace exactsplit
