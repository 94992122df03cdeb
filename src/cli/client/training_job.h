#pragma once

#include "cli/client/cluster_client.h"
#include "model/policy.h"

// Finds the jobs that computed a policy in the store of a cluster. All functions throw as the client's requests do.
namespace exactsplit {

// Throws kRefused if `policy` contradicts the store's result with its counts, or its manifest in the store.
void check_policy_against_store(ClusterClient& client, const Policy& policy);

// Returns the status of the newest job whose result is `policy`. Prefers jobs that `verify` did not run, and then those
// whose input paths still exist. Throws kRefused if there is none.
nlohmann::json get_job_of_policy(ClusterClient& client, const Policy& policy);

// Compares the input of the finished job with this `status` with that of each job whose result is `policy`. Returns the
// "training_overlap": one of the three that end in "_files", or "unknown".
std::string compare_training_files(ClusterClient& client, const nlohmann::json& status, const Policy& policy);

}  // namespace exactsplit
