#pragma once

#include <list>
#include <vector>

#include "net/http/http_handler_pool.h"
#include "net/http/http_server.h"
#include "net/http/http_stream.h"

namespace exactsplit {

struct HttpConnection {
  explicit HttpConnection(TcpSocket socket) : stream(std::move(socket)) {}

  HttpStream stream;
  ClientTrust trust = ClientTrust::kNone;
  Bytes input;                      // Received and not yet parsed.
  uint64_t reserved_body_size = 0;  // Of the current request.
};

// What all connections of one HttpServer share. Only the server's thread uses it.
struct HttpServerState {
  HttpServerState(const Credentials& credentials, const HttpServerOptions& server_options)
      : options(server_options), worker_tokens(credentials.list_accepted_tokens()), tls_context(credentials) {}

  HttpServerOptions options;
  std::vector<std::string> worker_tokens;
  HttpAuthorizer authorizer;
  TlsContext tls_context;
  HttpServerLimits limits;
  std::vector<HttpRoute> routes;
  HttpHandlerPool handler_pool;
  std::list<HttpConnection> connections;
  uint64_t reserved_body_size = 0;  // The sum over `connections`.
  size_t queued_upload_count = 0;   // Requests that wait for memory for their bodies.
};

// Serves the requests of `connection` until it is refused or the client asks to close it. Throws if it fails, times out
// or is closed.
asio::awaitable<void> serve_http_connection(HttpServerState& state, HttpConnection& connection);

// Suspends the calling coroutine.
asio::awaitable<void> sleep_async(std::chrono::milliseconds duration);

}  // namespace exactsplit
