#include "common/io_task_runner.h"
#include "model/json_field.h"
#include "worker/api/handler.h"
#include "worker/api/inventory_service.h"

namespace exactsplit {
namespace {

HttpResponse create_inventory(ApiContext& context, const HttpRequest& request) {
  check_serving(context);
  const nlohmann::json document = parse_strict_json(request.body, "request");
  const JsonField root(document, "request");
  root.check_keys({"job"});
  IoTaskRunner task_runner(std::max<size_t>(IoTaskRunner::kDefaultThreadCount, context.options.thread_count));
  const auto inventory =
      context.services.inventory_service.create_inventory(root.get_member("job").get_json(), task_runner);
  return create_json_response(
      {{"digest", inventory->digest}, {"file_count", inventory->files.size()}, {"row_count", inventory->row_count}});
}

HttpResponse get_inventory(ApiContext& context, const HttpRequest& request) {
  const std::string& digest = request.path_parameters.at("digest");
  return {.body = encode_inventory(*context.services.inventory_service.load_inventory(digest, std::nullopt))};
}

}  // namespace

void add_inventory_routes(HttpServer& server, ApiContext& context) {
  server.add_route({"POST", "/v1/inventories", bind_handler(context, create_inventory)});
  server.add_route({"GET", "/v1/inventories/:digest", bind_handler(context, get_inventory)});
}

}  // namespace exactsplit
