#pragma once

#include <vector>

#include "net/http_server.h"
#include "net/socket.h"
#include "net/tls_context.h"

namespace exactsplit {

// What all connections of one HttpServer share.
struct HttpServerState {
  HttpServerOptions options;
  std::string token;
  TlsContext tls_context;
  std::vector<HttpRoute> routes;
};

// Serves the requests of an accepted socket until it is idle, shut down or refused. Blocks, and leaves closing the
// socket to the caller. Throws if the connection cannot be set up.
void serve_http_connection(HttpServerState& state, TcpSocket& socket);

}  // namespace exactsplit
