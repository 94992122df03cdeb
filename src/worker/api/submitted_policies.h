#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace exactsplit {

class SubmissionMemory;
class HttpServer;
struct ApiContext;
struct HttpRequest;

// Throws kRefused if a policy in a job's validated `parameters` contradicts its counts, or the store's result with
// those counts, or its manifest in the store. The manifest counts only if `request` may read it. Jobs that are already
// stored are not checked again.
void check_submitted_policies(ApiContext& context, const HttpRequest& request, const nlohmann::json& parameters,
                              SubmissionMemory& memory);

// Stores the policy entry that a "train" job of release 0.4.1 or earlier lacks. Does nothing for any other job.
void index_earlier_result(ApiContext& context, const std::string& job_id);

// Adds the route that gives a client the same evidence.
void add_policy_route(HttpServer& server, ApiContext& context);

}  // namespace exactsplit
