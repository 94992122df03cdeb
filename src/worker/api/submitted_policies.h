#pragma once

#include <nlohmann/json_fwd.hpp>

namespace exactsplit {

struct ApiContext;

// Throws kRefused if a policy in a job's validated `parameters` contradicts its counts, or its manifest if this worker
// can load that. Jobs that are already stored are not checked again.
void check_submitted_policies(ApiContext& context, const nlohmann::json& parameters);

}  // namespace exactsplit
