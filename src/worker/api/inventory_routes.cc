#include "common/io_task_runner.h"
#include "model/json_field.h"
#include "worker/api/handler.h"
#include "worker/api/inventory_service.h"
#include "worker/api/request_memory.h"

namespace exactsplit {
namespace {

HttpResponse create_inventory(ApiContext& context, const HttpRequest& request) {
  check_serving(context);
  const nlohmann::json document = parse_strict_json(request.body, "request");
  const JsonField root(document, "request");
  root.check_keys({"job"});
  IoTaskRunner task_runner(std::max<size_t>(IoTaskRunner::kDefaultThreadCount, context.options.thread_count));
  FileListMemory memory = create_file_list_memory(context);
  std::shared_ptr<const Inventory> inventory;
  memory.run_attempts(kHttpMemoryTimeout, [&] {
    inventory =
        context.services.inventory_service.create_inventory(root.get_member("job").get_json(), task_runner, memory);
  });
  return create_json_response(
      {{"digest", inventory->digest}, {"file_count", inventory->files.size()}, {"row_count", inventory->row_count}});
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
