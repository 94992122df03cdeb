#pragma once

#include <optional>

#include "worker/api/routes.h"

namespace exactsplit {

// Sends the submission `request` to the worker of the pool with the greatest --memory-limit, and returns its response.
// Returns nothing if no limit exceeds this worker's, so forwarding cannot loop. Throws kUnavailable instead if a leased
// worker does not report its limit.
std::optional<HttpResponse> forward_submission(const ApiContext& context, const HttpRequest& request);

}  // namespace exactsplit
