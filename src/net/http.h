#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "common/bytes.h"

namespace exactsplit {

struct HttpRequest {
  std::string method = "GET";  // GET, POST, PUT or DELETE.
  std::string path;
  std::map<std::string, std::string> query;
  Bytes body;
  // Set by the server: the route "/v1/jobs/:job_id" yields the entry "job_id".
  std::map<std::string, std::string> path_parameters;
};

struct HttpResponse {
  int status = 200;
  Bytes body;
  std::string content_type = "application/json";
  // If a handler sets this, the server streams its results instead of `body`, until it returns nothing. An exception
  // aborts the connection, so the client cannot mistake a truncated body for a complete one.
  std::function<std::optional<Bytes>()> read_chunk;
};

}  // namespace exactsplit
