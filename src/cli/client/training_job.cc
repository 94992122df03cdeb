#include "cli/client/training_job.h"

#include <algorithm>
#include <filesystem>
#include <set>
#include <tuple>

#include "cli/client/job_client.h"
#include "common/hash.h"
#include "model/manifest_encoding.h"
#include "scoring/policy/policy_check.h"

namespace exactsplit {
namespace {

using Json = nlohmann::json;

constexpr int kMaxListedJobCount = 10000;

struct StoreEvidence {
  std::vector<PolicyEntry> entries;
  bool has_manifest = false;
  bool has_hidden_manifest = false;  // The store has it, and the client may not read it.
};

HttpRequest create_policy_request(const Policy& policy, const std::string& digest) {
  return {
      .path = "/v1/policies",
      .query = {{"digest", digest}, {"counts_digest", compute_counts_digest(policy)}, {"manifest", policy.manifest}}};
}

StoreEvidence fetch_store_evidence(ClusterClient& client, const Policy& policy, const std::string& digest) {
  const Json response = Json::parse(client.send_long_request(create_policy_request(policy, digest)));
  StoreEvidence evidence{.has_manifest = response.at("has_manifest"),
                         .has_hidden_manifest = response.value("has_hidden_manifest", false)};
  for (const Json& result : response.at("results"))
    evidence.entries.push_back({result.at("result_digest"), result.at("job_id")});
  return evidence;
}

// Returns the jobs whose result is `policy`, the newest first. Those of earlier releases may lack an entry in the
// policy index, and are found among the newest kMaxListedJobCount jobs.
std::vector<Json> list_jobs_of_policy(ClusterClient& client, const Policy& policy) {
  const std::string digest = compute_sha256(encode_policy(policy));
  std::vector<Json> statuses =
      Json::parse(
          client.send_long_request({.path = "/v1/jobs", .query = {{"limit", std::to_string(kMaxListedJobCount)}}}))
          .at("jobs");
  std::vector<PolicyEntry> entries = fetch_store_evidence(client, policy, digest).entries;
  std::erase_if(entries, [&](const PolicyEntry& entry) { return entry.digest != digest; });
  if (std::ssize(statuses) == kMaxListedJobCount) {
    std::set<std::string> listed_ids;
    for (const Json& status : statuses) listed_ids.insert(status.at("id").get<std::string>());
    for (const PolicyEntry& entry : entries) {
      if (entry.job_id.empty() || listed_ids.contains(entry.job_id)) continue;
      try {
        statuses.push_back(client.request_json({.path = get_job_path(entry.job_id)}));
      } catch (const Error& error) {
        // As in the listing, a job that is unreadable or was lost in a restore has no result.
        if (error.get_kind() == ErrorKind::kUnavailable) throw;
      }
    }
  }
  std::erase_if(statuses, [&](const Json& status) { return status.value("result_digest", "") != digest; });
  std::ranges::stable_sort(statuses, std::greater(),
                           [](const Json& status) { return status.at("submission_time_ms").get<int64_t>(); });
  return statuses;
}

// `verify` cites an inventory and names its reader version, which few other jobs do. Up to release 0.4.1, nothing else
// marks its jobs.
bool is_rerun_input(const Json& input) { return input.contains("inventory") && input.contains("reader_version"); }

// A URI or a pattern does not count as deleted.
bool is_deleted_path(const std::string& path) {
  std::error_code error;
  return path.starts_with('/') && path.find_first_of("*?[") == std::string::npos &&
         std::filesystem::status(path, error).type() == std::filesystem::file_type::not_found;
}

}  // namespace

void check_policy_against_store(ClusterClient& client, const Policy& policy) {
  const StoreEvidence evidence = fetch_store_evidence(client, policy, compute_sha256(encode_policy(policy)));
  check_policy_origin(policy, evidence.entries, [&] {
    if (evidence.has_manifest)
      check_policy_edges(policy, decode_manifest(fetch_encoded_manifest(client, policy.manifest)));
    if (evidence.has_hidden_manifest && evidence.entries.empty()) {
      throw_refused(
          "cannot check the policy for edits: no job in the store computed it, and the token may not read its "
          "manifest={}; import that manifest with this token, or for a reader with the token of an analyst whose jobs "
          "it sees",
          policy.manifest);
    }
  });
}

Json get_job_of_policy(ClusterClient& client, const Policy& policy) {
  const std::vector<Json> statuses = list_jobs_of_policy(client, policy);
  if (statuses.empty()) {
    check_policy_against_store(client, policy);
    throw_refused("cannot find a job with policy digest={} in the store; give the --store or --cluster that ran it",
                  compute_sha256(encode_policy(policy)));
  }
  using Rank = std::tuple<bool, bool, bool>;
  std::vector<Rank> ranks;
  for (const Json& status : statuses) {
    const Json input = fetch_job_input(client, status);
    const std::vector<std::string> paths = input.value("paths", std::vector<std::string>());
    ranks.emplace_back(status.value("request_id", "").starts_with(kRerunRequestPrefix), is_rerun_input(input),
                       std::ranges::any_of(paths, is_deleted_path));
    if (ranks.back() == Rank()) break;
  }
  return statuses[std::ranges::min_element(ranks) - ranks.begin()];
}

std::string compare_training_files(ClusterClient& client, const Json& status, const Policy& policy) {
  HttpRequest request = create_policy_request(policy, compute_sha256(encode_policy(policy)));
  request.query["job"] = status.at("id");
  return Json::parse(client.send_long_request(request)).at("training_overlap");
}

}  // namespace exactsplit
