#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "worker/api/routes.h"
#include "worker/job_store/job_record.h"

// Everything that a user's token allows (docs/users.md). The workers' credentials pass every check. The authorize
// functions throw kRefused with the cause kForbidden, and their errors do not depend on whether an object exists.
namespace exactsplit {

struct TokenHolder {
  std::string secret;
  std::shared_ptr<const UserToken> token;
};

// The server's HttpAuthorizer. Checks the token, its role, and the job, manifest or inventory that the path names.
std::optional<HttpResponse> authorize_request(ApiContext& context, HttpRequest& request,
                                              const std::string& bearer_token, const std::string& route_pattern);

// Sets the submitter and the prefixes of `record`, and checks all that the submission names.
void authorize_submission(ApiContext& context, const HttpRequest& request, JobRecord& record);

// Checks the job's input.paths, and returns it with the input.allowed_prefixes that confine their files.
nlohmann::json authorize_inventory(const HttpRequest& request, nlohmann::json job_document);

// For a job that the request's path does not name.
void authorize_job(const HttpRequest& request, const JobRecord& record);

// Writes the denial to the audit log, and returns the error response.
HttpResponse deny_request(ApiContext& context, const HttpRequest& request, HttpResponse response);

// Returns whether the request may see the objects of all users.
bool may_read_all(const HttpRequest& request);
bool may_read_job(ApiContext& context, const HttpRequest& request, const std::string& job_id);
bool may_read_manifest(ApiContext& context, const HttpRequest& request, const std::string& digest);

// Both require a token. The second returns the ids of the latest `limit` jobs of those owners, the latest first.
std::set<Owner> list_readable_owners(ApiContext& context, const HttpRequest& request);
std::vector<std::string> list_readable_jobs(ApiContext& context, const HttpRequest& request, size_t limit);

// Returns an owner without a name for the workers' credentials.
Owner get_request_owner(const HttpRequest& request);

// Durably makes the request's token an owner of the manifest or inventory at `key`, which it has supplied or built.
void add_request_owner(ApiContext& context, const HttpRequest& request, const std::string& key);

}  // namespace exactsplit
