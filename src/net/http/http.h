#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "common/bytes.h"

namespace exactsplit {

// The server closes a connection that has no request for this long.
constexpr std::chrono::seconds kHttpIdleTimeout{30};
// A request that finds no free memory retries at this interval, and gets status 503 after this timeout.
constexpr std::chrono::milliseconds kHttpMemoryRetryInterval{10};
constexpr std::chrono::seconds kHttpMemoryTimeout{5};

struct TokenHolder;

struct HttpRequest {
  std::string method = "GET";  // GET, POST, PUT or DELETE.
  std::string path;
  std::map<std::string, std::string> query;
  Bytes body;
  // Set by the server: the route "/v1/jobs/:job_id" yields the entry "job_id".
  std::map<std::string, std::string> path_parameters;
  bool is_trusted = false;  // Set by the server: the client has a certificate of the cluster, or is on loopback.
  // Set by the server's authorizer, unless the client has the workers' credentials.
  std::shared_ptr<const TokenHolder> token_holder;
  // Set by the server: returns whether the client has closed its side of the connection. Does not block.
  std::function<bool()> is_client_closed = [] { return false; };
};

struct HttpResponse {
  int status = 200;
  Bytes body;
  std::string content_type = "application/json";
  // If a handler sets this, the server streams its results instead of `body`, until it returns nothing. An exception
  // aborts the connection, so the client cannot mistake a truncated body for a complete one.
  std::function<std::optional<Bytes>()> read_chunk;
  std::shared_ptr<void> reservation;  // Of the memory of `body`. The server holds it until the response is sent.
};

HttpResponse create_json_response(const nlohmann::json& document, int status = 200);

// Returns 400 (kRefused), 409 (kMismatch), 503 (kUnavailable) or 500 (kInternal).
int get_error_status(ErrorKind kind);

// Returns a response with the body {"error": MESSAGE, "kind": KIND}. KIND follows from `status`: "mismatch" (409),
// "unavailable" (429, 502 to 504), "refused" (other 4xx) or "internal".
HttpResponse create_error_response(int status, const std::string& message);

// Unless the status is 2xx, throws the Error that `response` describes.
void check_response(const HttpResponse& response);

}  // namespace exactsplit
