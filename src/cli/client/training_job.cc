#include "cli/client/training_job.h"

#include <algorithm>
#include <set>

#include "cli/client/job_client.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr int kFirstListedJobCount = 100;
constexpr int kRecentJobCount = 1000;
constexpr int kMaxListedJobCount = 10000;

// Returns an identity for each input file with rows. That of a stored file does not depend on its path.
std::set<Json> list_file_identities(ClusterClient& client, const Json& status) {
  const std::string digest = Json::parse(fetch_job_outcome(client, status)).at("inventory");
  const Json inventory = Json::parse(client.send_long_request({.path = "/v1/inventories/" + digest}));
  std::set<Json> identities;
  for (const Json& file : inventory.at("files")) {
    if (file.at("row_count") == 0) continue;
    identities.insert(Json::array({file.at("version"), file.at(file.at("size_bytes") == 0 ? "uri" : "size_bytes")}));
  }
  return identities;
}

}  // namespace

std::optional<Json> find_job_of_policy(ClusterClient& client, const std::string& policy_digest, int job_count) {
  for (const int limit : {kFirstListedJobCount, job_count}) {
    const Json jobs =
        Json::parse(client.send_long_request({.path = "/v1/jobs", .query = {{"limit", std::to_string(limit)}}}))
            .at("jobs");
    for (const Json& status : jobs) {
      if (status.value("result_digest", "") == policy_digest) return std::make_optional(status);
    }
    if (std::ssize(jobs) < limit) break;
  }
  return std::nullopt;
}

Json get_job_of_policy(ClusterClient& client, const std::string& policy_digest) {
  if (const auto status = find_job_of_policy(client, policy_digest, kMaxListedJobCount)) return *status;
  throw_refused(
      "cannot find a job with policy digest={} among the store's newest {} jobs; give the --store or --cluster that "
      "ran it",
      policy_digest, kMaxListedJobCount);
}

bool shares_training_file(ClusterClient& client, const Json& status, const std::string& policy_digest) {
  const std::optional<Json> training_status = find_job_of_policy(client, policy_digest, kRecentJobCount);
  if (!training_status) return false;
  const std::set<Json> training_files = list_file_identities(client, *training_status);
  return std::ranges::any_of(list_file_identities(client, status),
                             [&](const Json& identity) { return training_files.contains(identity); });
}

}  // namespace exactsplit
