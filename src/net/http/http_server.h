#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "net/http/http.h"
#include "net/tls/credentials.h"

namespace exactsplit {

struct HttpRoute {
  std::string method;
  std::string pattern;  // A path in which a segment ":name" matches any segment. The first matching route is used.
  // Runs on a thread of its own, so it may block. An exception becomes an error response.
  std::function<HttpResponse(const HttpRequest&)> handler;
  uint64_t max_body_size = uint64_t{16} << 20;
  bool requires_token = true;  // Otherwise the route is also open to plain HTTP from any address.
};

// Decides on a request that lacks the workers' credentials, before its body is read. `bearer_token` and `route_pattern`
// are empty if the request has none. Returns a refusal, or else sets request.token_holder. Runs like a handler.
using HttpAuthorizer = std::function<std::optional<HttpResponse>(HttpRequest& request, const std::string& bearer_token,
                                                                 const std::string& route_pattern)>;

// Returns the response with status 401.
HttpResponse create_unauthenticated_response();

struct HttpServerOptions {
  bool requires_tls = false;  // Demand TLS from loopback clients too.
};

struct HttpServerLimits {
  // A further connection replaces the one that has waited longest for its client. Three quarters of the connections may
  // run a handler that requires the token, and an eighth may wait for memory. Further requests get status 503.
  size_t max_connection_count = 4096;
  // Of the request bodies over 16 KiB that are in memory at one time. A single body may exceed it.
  uint64_t max_total_body_size = uint64_t{256} << 20;
  // If set, such a body is read only once this returns a reservation that is not null. It must not block.
  std::function<std::shared_ptr<void>(uint64_t size_bytes)> try_reserve_memory;
};

// An HTTP/1.1 server in which no thread waits for a client. One port serves TLS to any client and plain HTTP
// to loopback clients. Over TLS, the workers' token counts only with their certificate. It checks "Authorization:
// Bearer TOKEN" (401), the route (404) and Content-Length (411, 413) before it reads a body, and answers those with
// create_error_response. Not thread-safe.
class HttpServer {
 public:
  // Binds `listen_address` (HOST:PORT; port 0 selects a free one). Throws kUnavailable if it cannot be bound.
  HttpServer(const std::string& listen_address, const Credentials& credentials, const HttpServerOptions& options = {});
  ~HttpServer();

  [[nodiscard]] uint16_t get_port() const;

  // Call these before start. Without an authorizer, only the workers' credentials are accepted.
  void add_route(HttpRoute route);
  void set_authorizer(HttpAuthorizer authorizer);

  // Starts serving on a background thread. Clients that connected earlier wait for it.
  void start(HttpServerLimits limits = {});

  // Closes the port and all connections, and waits for running handlers, so wake long polls first. Idempotent.
  void stop();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace exactsplit
