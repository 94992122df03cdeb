#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "store/store.h"
#include "unit/temporary_directory.h"
#include "worker/relay/object_relay.h"

namespace exactsplit {

inline const Credentials& get_service_credentials() {
  static const Credentials credentials = generate_credentials();
  return credentials;
}

// A worker's store, HTTP server and relay. The server is not started.
struct RelayNode {
  explicit RelayNode(const std::filesystem::path& store_directory,
                     std::chrono::milliseconds timeout = std::chrono::seconds(30))
      : store(open_store(store_directory)), peer_client(get_service_credentials(), timeout) {}
  ~RelayNode() { server.stop(); }

  void start_serving() {
    relay.add_routes(server);
    server.start();
  }

  std::unique_ptr<Store> store;
  PeerClient peer_client;
  HttpServer server{"127.0.0.1:0", get_service_credentials()};
  ObjectRelay relay{*store, peer_client, uint64_t{16} << 20};
  WorkerIdentity identity{server.get_port(), fmt::format("127.0.0.1:{}", server.get_port()), "127.0.0.1:1"};
};

}  // namespace exactsplit
