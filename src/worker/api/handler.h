#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "worker/api/request_memory.h"
#include "worker/api/routes.h"

namespace exactsplit {

using Handler = std::function<HttpResponse(ApiContext&, const HttpRequest&)>;

// Returns a route handler that calls `handler`, and responds to NotFoundError with 404 and to kForbidden with 403. It
// first reserves the memory of `body_copy_count` parsed copies of the request body. With std::nullopt, that is left to
// `handler`.
std::function<HttpResponse(const HttpRequest&)> bind_handler(
    ApiContext& context, Handler handler, std::optional<uint64_t> body_copy_count = kDefaultBodyCopyCount);

// Returns the response for `error`, without waiting for the destructor of `blocked_call`, which may block.
HttpResponse create_early_error_response(const Error& error, std::shared_ptr<void> blocked_call);
HttpResponse create_early_response(HttpResponse response, std::shared_ptr<void> blocked_call);

struct IntegerParameter {
  const char* name;
  uint64_t default_value;
  uint64_t minimum;
  uint64_t maximum;
};

// Throws kRefused if the query parameter is present and is no integer within the range.
uint64_t get_query_integer(const HttpRequest& request, const IntegerParameter& parameter);

// Throws kUnavailable if the worker is shutting down.
void check_serving(const ApiContext& context);

}  // namespace exactsplit
