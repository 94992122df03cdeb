#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "net/credentials.h"
#include "net/http.h"

namespace exactsplit {

struct HttpRoute {
  std::string method;
  std::string pattern;  // A path in which a segment ":name" matches any segment. The first matching route is used.
  // Runs on the connection's own thread, so it may block. An exception becomes an error response.
  std::function<HttpResponse(const HttpRequest&)> handler;
  uint64_t max_body_size = uint64_t{16} << 20;
  bool requires_token = true;
};

struct HttpServerOptions {
  size_t max_connection_count = 2048;  // Further connections are closed at once.
  bool requires_tls = false;           // Demand TLS from loopback clients too.
};

// An HTTP/1.1 server with one thread for each open connection. One port serves mutual TLS to any client and plain HTTP
// to loopback clients. It checks "Authorization: Bearer TOKEN" (401), the route (404) and Content-Length (411, 413)
// before it reads a body, and answers those with create_error_response. Not thread-safe.
class HttpServer {
 public:
  // Binds `listen_address` (HOST:PORT; port 0 selects a free one). Throws kUnavailable if it cannot be bound.
  HttpServer(const std::string& listen_address, const Credentials& credentials, const HttpServerOptions& options = {});
  ~HttpServer();

  [[nodiscard]] uint16_t get_port() const;

  // Call it before start.
  void add_route(HttpRoute route);

  // Starts serving on a background thread. Clients that connected earlier wait for it.
  void start();

  // Closes the port and all connections, and waits for running handlers, so wake long polls first. Idempotent.
  void stop();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace exactsplit
