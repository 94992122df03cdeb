#include "worker/api/handler.h"

#include <charconv>

#include "common/canonical_json.h"
#include "worker/api/access_rules.h"
#include "worker/api/store_copy.h"
#include "worker/runtime/log.h"
#include "worker/runtime/not_found_error.h"

namespace exactsplit {

std::function<HttpResponse(const HttpRequest&)> bind_handler(ApiContext& context, Handler handler,
                                                             std::optional<uint64_t> body_copy_count) {
  return [&context, handler = std::move(handler), body_copy_count](const HttpRequest& request) {
    try {
      check_store_copy(context, request);
      const auto reservation =
          body_copy_count ? reserve_document_memory(context, request.body, *body_copy_count) : nullptr;
      return handler(context, request);
    } catch (const NotFoundError& error) {
      // Without a path parameter, the request body cited the missing object.
      return create_error_response(request.path_parameters.empty() ? 400 : 404, error.what());
    } catch (const Error& error) {
      if (error.get_cause() == ErrorCause::kForbidden)
        return deny_request(context, request, create_error_response(403, error.what()));
      if (error.get_kind() == ErrorKind::kInternal)
        log_error({}, "{} {}: {}", request.method, request.path, error.what());
      throw;
    }
  };
}

HttpResponse create_early_error_response(const Error& error, std::shared_ptr<void> blocked_call) {
  return create_early_response(create_error_response(get_error_status(error.get_kind()), error.what()),
                               std::move(blocked_call));
}

HttpResponse create_early_response(HttpResponse response, std::shared_ptr<void> blocked_call) {
  // The server destroys read_chunk on a handler thread, after the last chunk.
  response.read_chunk = [blocked_call = std::move(blocked_call),
                         body = std::optional(std::move(response.body))]() mutable {
    return std::exchange(body, std::nullopt);
  };
  return response;
}

uint64_t get_query_integer(const HttpRequest& request, const IntegerParameter& parameter) {
  const auto position = request.query.find(parameter.name);
  if (position == request.query.end()) return parameter.default_value;
  const std::string& text = position->second;
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc() || end != text.data() + text.size() || value < parameter.minimum ||
      value > parameter.maximum) {
    throw_refused("invalid query parameter {}={}: expected an integer from {} to {}", parameter.name, quote_text(text),
                  parameter.minimum, parameter.maximum);
  }
  return value;
}

void check_serving(const ApiContext& context) {
  if (context.state != WorkerState::kServing) {
    throw_unavailable("worker={} is shutting down; use another worker", context.options.identity.api_address);
  }
}

}  // namespace exactsplit
