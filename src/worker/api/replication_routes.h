#pragma once

#include <memory>

#include "worker/api/routes.h"
#include "worker/replication/replicator.h"

namespace exactsplit {

// Adds POST /v1/replications and the routes between its workers. The result must outlive the serving of requests.
std::unique_ptr<Replicator> add_replication_routes(HttpServer& server, ApiContext& context, uint32_t reduction_radix);

// Builds and stores the inventory that POST /v1/inventories does.
std::shared_ptr<const Inventory> build_requested_inventory(ApiContext& context, const nlohmann::json& job_document,
                                                           FileListMemory& memory);

}  // namespace exactsplit
