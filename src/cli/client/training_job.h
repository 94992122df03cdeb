#pragma once

#include <optional>
#include <string>

#include "cli/client/cluster_client.h"

// Finds the job that trained a policy in the store of a cluster. All functions throw as the client's requests do.
namespace exactsplit {

// Returns the status of the newest job whose result has `policy_digest`, among the newest `job_count` jobs.
std::optional<nlohmann::json> find_job_of_policy(ClusterClient& client, const std::string& policy_digest,
                                                 int job_count);

// Searches further back, and throws kRefused if there is no such job.
nlohmann::json get_job_of_policy(ClusterClient& client, const std::string& policy_digest);

// Returns whether the policy's training job read an input file of the finished job with this `status`. Returns false
// if the training job is not among the store's recent jobs.
bool shares_training_file(ClusterClient& client, const nlohmann::json& status, const std::string& policy_digest);

}  // namespace exactsplit
