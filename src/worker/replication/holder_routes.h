#pragma once

#include "input/io/input_storage.h"
#include "worker/inventory/inspection_transport.h"

namespace exactsplit {

// Adds the routes of replication_requests.h, and the one from which a target downloads a file.
void add_holder_routes(HttpServer& server, const PeerClient& peer_client, const InputStorage& storage,
                       const FileListMemoryFactory& create_memory);

}  // namespace exactsplit
